package ingest

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

const ms = time.Millisecond

func callSRT(t *testing.T, address, options string) (drone srt.Conn) {
	eventually(t, "it is let in", func() bool {
		var err error
		drone, err = srt.Dial("srt", address, testkit.Must(SRTConfig(options)))
		return err == nil
	})
	t.Cleanup(func() { drone.Close() })
	return drone
}

func srtPair(t *testing.T, address, ours, theirs string) (*Stream, srt.Conn) {
	opened := make(chan *Stream)
	go func() {
		opened <- testkit.Must(Open(t.Context(), Config{URL: url.URL{Scheme: "srt", Host: address}, Access: tap.Access{Rest: ours}, Listen: true}))
	}()
	drone := callSRT(t, address, theirs)
	s := <-opened
	eventually(t, "the latency is known", func() bool { return s.Link.Heard().Latency > 0 })
	return s, drone
}

func TestSRTsLatencyIsTheLargerOfTheTwoWishes(t *testing.T) {
	for _, tc := range []struct {
		rule, source, ours string
		want               time.Duration
	}{
		{"the source's", "?peerlatency=500000", "", 500 * ms},
		{"or ours", "?latency=20000", "", 120 * ms},
		{"the other direction's is nothing to us", "?rcvlatency=900000&peerlatency=20000", "?rcvlatency=20000&peerlatency=900000", 20 * ms},
	} {
		if s, _ := srtPair(t, freeAddress(), tc.ours, tc.source); s.Link.Heard().Latency != tc.want {
			t.Errorf("%s: got %v", tc.rule, s.Link.Heard().Latency)
		}
	}
}

func TestVersion4OfSRTSaysItsLatencyAfterTheHandshake(t *testing.T) {
	address := freeAddress()
	opened := listening(t, "srt://"+address)
	drone := testkit.Must(net.Dial("udp", address))
	defer drone.Close()
	var answer [16]uint32
	ask := func(words ...uint32) bool {
		binary.Write(drone, binary.BigEndian, words)
		drone.SetReadDeadline(time.Now().Add(time.Second))
		return binary.Read(drone, binary.BigEndian, &answer) == nil
	}
	const handshake, induction, conclusion, request, socket, cookie = 0x8000_0000, 1, 0xffff_ffff, 0xffff_0001, 10, 11
	for _, kind := range []uint32{induction, conclusion} {
		eventually(t, "it answers", func() bool {
			return ask(handshake, 0, 0, 0, 4, 2, 1, 1500, 8192, kind, 7, answer[cookie], 0x0100_007f, 0, 0, 0)
		})
	}
	s := opened()
	binary.Write(drone, binary.BigEndian, []uint32{request, 0, 0, answer[socket], 0x01_0203, 0x2d, 300})
	eventually(t, "it is counted", func() bool { return s.Link.Heard().Latency == 300*ms })
}

func TestAFirstSRTPacketThatMetAQueueDelaysEveryPacket(t *testing.T) {
	const oneWay, queue, latency = 20 * ms, 150 * ms, 120 * ms
	var timing srtTiming
	var held time.Duration
	for now := oneWay + queue; now < time.Second; now += 10 * ms { // one is sent every 10 ms, and the queue is gone at once
		at := time.Unix(1, 0).Add(now)
		held = timing.arrived(at, uint64((now-oneWay)/(10*ms))+1)
		if sent := now - oneWay - queue - latency; sent >= 0 {
			timing.delivered(at, uint32(sent.Microseconds()))
		}
	}
	if held != latency+queue {
		t.Errorf("they are held for %v", held)
	}
}

func TestAStrangerCannotTakeOverAnSRTConnection(t *testing.T) {
	address := freeAddress()
	s, drone := srtPair(t, address, "?latency=40000", "?latency=40000")
	if stranger, err := srt.Dial("srt", address, testkit.Must(SRTConfig("?latency=5000000"))); err == nil {
		stranger.Close()
		t.Error("a second caller was let in")
	}
	if rival, err := srt.Listen("srt", address, srt.DefaultConfig()); err == nil {
		rival.Close()
		t.Error("a second listener was given the port")
	}
	for datagram := range slices.Chunk(encoded(x264+" -frames:v 3 -f mpegts"), 7*tsPacket) {
		drone.Write(datagram)
	}
	if u, err := s.Read(); err != nil || !u.Key || s.Link.Heard().Latency != 40*ms {
		t.Errorf("got %v, with %+v", err, s.Link.Heard())
	}
}

func TestAnSRTOptionThatMakesNoSenseIsNamed(t *testing.T) {
	for options, want := range map[string]string{"?latency=40ms": "latency=", "?passphrase=short": "10 to 80", "?pbkeylen=7": "16, 24, or 32"} {
		if _, err := SRTConfig(options); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", options, err)
		}
	}
}

const flightFrames = 20

// flyAndClose hangs up as soon as a short flight has arrived.
func flyAndClose(t *testing.T, drone srt.Conn) {
	fly(t, drone)
	drone.Close()
}

// fly returns once a short flight has been acknowledged.
func fly(t *testing.T, drone srt.Conn) {
	var packets uint64
	for datagram := range slices.Chunk(encoded(fmt.Sprint(x264, " -frames:v ", flightFrames, " -omit_video_pes_length 0 -f mpegts")), 7*tsPacket) {
		drone.Write(datagram)
		packets++
	}
	eventually(t, "all is acknowledged", func() bool {
		var stats srt.Statistics
		drone.Stats(&stats)
		return stats.Accumulated.PktSentUnique == packets && stats.Instantaneous.PktSendBuf == 0
	})
}

func wantFlight(t *testing.T, s *Stream) {
	for n := range flightFrames {
		if u, err := s.Read(); err != nil || u.Lost {
			t.Fatalf("after %d of %d units: %v", n, flightFrames, err)
		}
	}
}

func TestWhatSRTHoldsWhenItsSenderClosesIsRead(t *testing.T) {
	s, drone := srtPair(t, freeAddress(), "", "?latency=1500000")
	flyAndClose(t, drone)
	wantFlight(t, s)
}

func TestWhatSRTHoldsWhenWeStopIsRead(t *testing.T) {
	t.Parallel()
	ctx, stop := context.WithCancel(t.Context())
	address, opened := freeAddress(), make(chan *Stream)
	go func() {
		opened <- testkit.Must(Open(ctx, Config{URL: url.URL{Scheme: "srt", Host: address}, Listen: true}))
	}()
	drone := callSRT(t, address, "?latency=20000000") // so long that all is still held, on any machine
	fly(t, drone)
	s := <-opened
	go func() { testkit.Must(0, s.Finish()); stop() }()
	if _, err := drone.Read(make([]byte, 1)); err == nil || s.lastAt.Load() != nil {
		t.Error("the sender was not told at once, so it sent more to be lost")
	}
	wantFlight(t, s)
}

func TestAnSRTFlightMayBeginWhileTheLastOnesEndIsHeld(t *testing.T) {
	var observed atomic.Int32
	config := Config{URL: url.URL{Scheme: "srt", Host: freeAddress()}, Listen: true, Port: NewPort(t.Context()), Observe: func(Unit) { observed.Add(1) }}
	opened := make(chan *Stream)
	go func() { opened <- testkit.Must(Open(t.Context(), config)) }()
	flyAndClose(t, callSRT(t, config.URL.Host, "?latency=1500000"))
	first := <-opened
	eventually(t, "its end is heard", first.draining.Load)
	first.Close(nil) // as a gateway does when its pilot calls again
	drone := testkit.Must(srt.Dial("srt", config.URL.Host, srt.DefaultConfig()))
	second := testkit.Must(Open(t.Context(), config))
	flyAndClose(t, drone)
	wantFlight(t, second)
	eventually(t, "both are whole", func() bool { return observed.Load() == 2*flightFrames })
}

func TestSRTsRoundTripIsNotReadLowWhileItsAverageRises(t *testing.T) {
	for _, truth := range []time.Duration{10 * ms, 260 * ms, 720 * ms} {
		var r srtRoundTrip
		average := srtGuess
		for n := range 60 {
			if average += (truth - average) / 8; n%3 == 1 { // two samples may come between two looks
				continue
			}
			if r.take(average); r.least < truth-ms {
				t.Fatalf("%v is read as %v after %d samples", truth, r.least, n+1)
			}
		}
		if r.least > truth+ms {
			t.Errorf("%v is read as %v", truth, r.least)
		}
	}
}

func TestOnlyTrueDriftMovesSRTsClockUncounted(t *testing.T) {
	const latency, moved = 200 * ms, -150 * ms
	for drift, want := range map[time.Duration]time.Duration{0: moved, moved: 0} {
		var timing srtTiming
		for n := range time.Duration(600) {
			sent, early, correction := n*100*ms, time.Duration(0), time.Duration(0)
			if sent > 40*time.Second {
				early, correction = drift, moved
			}
			at := time.Unix(1, 0).Add(sent)
			timing.arrived(at.Add(early), uint64(n+1))
			timing.due(uint32((latency + correction).Microseconds()))
			timing.delivered(at.Add(latency+correction), uint32(sent.Microseconds()))
		}
		if got := timing.shift(); got != want {
			t.Errorf("with a drift of %v, the latency has changed by %v", drift, got)
		}
	}
}

func TestASharedSRTPortHasTheUsualLatencyUnlessItsCallerNamesOne(t *testing.T) {
	listener, streams := testkit.Must(ListenSRT("127.0.0.1:0", nil)), make(chan *Stream, 1)
	go listener.Serve(t.Context(), func(c *Call) { streams <- testkit.Must(c.Answer(t.Context(), nil)) })
	for options, want := range map[string]time.Duration{"?peerlatency=0": 120 * ms, "?latency=40000": 40 * ms} {
		callSRT(t, listener.Addr().String(), options)
		s := <-streams
		eventually(t, "the latency is known", func() bool { return s.Link.Heard().Latency > 0 })
		if got := s.Link.Heard().Latency; got != want {
			t.Errorf("%s: got %v", options, got)
		}
	}
}

func TestAUnitSaysHowLongSRTHeldItAndWhenItsConnectionEnds(t *testing.T) {
	s, drone := srtPair(t, freeAddress(), "", "?latency=500000")
	flyAndClose(t, drone)
	u := testkit.Must(s.Read())
	if u.Held != 500*ms {
		t.Errorf("it was held for %v", u.Held)
	}
	s.Close(nil)
	<-u.Ended
}

func TestFLVBySRTIsReadThroughANewHeaderAndALoss(t *testing.T) {
	first, second := encoded(x264+" -f flv"), encoded(x264 + " -s 96x64 -coder 1 -output_ts_offset 2 -f flv")[flvHeaderSize:]
	stream := slices.Concat(first, second)
	sent, datagrams := unitsOfFLV(stream, len(stream)), slices.Collect(slices.Chunk(stream, 1316))
	for lost := len(first) / 2 / 1316; lost < len(first)/1316; lost++ {
		n := -1
		s := testkit.Must(open(t.Context(), Config{}, func(s *Stream) (func() error, error) {
			return func() error {
				return s.readPlain(func() (piece, error) {
					if n++; n == lost {
						n++
					}
					if n == len(datagrams) {
						return piece{}, io.EOF
					}
					return piece{data: datagrams[n], lost: n == lost+1}, nil
				}, true)
			}, nil
		}))
		next, losses := 0, 0
		for u, err := s.Read(); err == nil; u, err = s.Read() {
			at := slices.IndexFunc(sent, func(whole Unit) bool { return sameUnit(u, whole) })
			if at < next || at > next != u.Lost {
				t.Fatalf("without datagram %d, unit %d comes for %d, and follows a loss: %v", lost, at, next, u.Lost)
			}
			next, losses = at+1, losses+min(at-next, 1)
		}
		if next != 2*pictures || losses != 1 {
			t.Fatalf("without datagram %d, it ends after unit %d and %d losses", lost, next, losses)
		}
	}
}
