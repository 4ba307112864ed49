package ingest

import (
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// sendPackets returns once a flight, cut into more packets than any of the library's queues holds, has been acknowledged.
func sendPackets(t *testing.T, drone srt.Conn, flight []byte) {
	var sent uint64
	for some := range slices.Chunk(flight, 100*tsPacket) {
		for datagram := range slices.Chunk(some, tsPacket) {
			drone.Write(datagram)
			sent++
		}
		eventually(t, "all is acknowledged", func() bool {
			var stats srt.Statistics
			drone.Stats(&stats)
			return stats.Accumulated.PktSentUnique == sent && stats.Instantaneous.PktSendBuf == 0
		})
	}
}

func longFlight(t *testing.T) []byte {
	flight := encoded(x264 + " -vf noise=alls=40:allf=t -qp 22 -omit_video_pes_length 0 -f mpegts")
	if n := len(flight) / tsPacket; n < 2500 || n > 4000 {
		t.Fatalf("the flight has %d packets", n)
	}
	return flight
}

func wantPictures(t *testing.T, s *Stream, want int) {
	t.Helper()
	for n := range want {
		if u, err := s.Read(); err != nil || u.Lost {
			t.Fatalf("after %d of %d units: %v, lost %v", n, want, err, u.Lost)
		}
	}
}

func TestWhatSRTHasAcknowledgedWaitsForItsReader(t *testing.T) {
	flight := longFlight(t)
	for _, opensLate := range []bool{false, true} {
		t.Run(fmt.Sprint("its stream opens late: ", opensLate), func(t *testing.T) {
			t.Parallel()
			config := Config{URL: url.URL{Scheme: "srt", Host: freeAddress()}, Listen: true, Port: NewPort(t.Context())}
			testkit.Must(config.Port.listen(config, usualSRT()))
			drone := callSRT(t, config.URL.Host, "?latency=2000000")
			var s *Stream
			if !opensLate {
				s = testkit.Must(Open(t.Context(), config))
			}
			sendPackets(t, drone, flight)
			if drone.Close(); opensLate {
				s = testkit.Must(Open(t.Context(), config))
			}
			eventually(t, "its end is heard", func() bool { return opensLate || s.draining.Load() })
			call := config.Port.events.call(drone.PeerSocketId())
			if call != nil {
				<-call.closed
			}
			wantPictures(t, s, pictures)
		})
	}
}

func TestNoSRTConnectionHasTheLibrarysTracerOfDrift(t *testing.T) {
	gateways, _ := gatewaySRT(nil)
	if gateways.DriftTracer || testkit.Must(SRTConfig("")).DriftTracer {
		t.Error("it would take a queue for drift")
	}
}

func TestOnlyDriftThatNoQueueExplainsMovesSRTsClock(t *testing.T) {
	const trip, lasts = 50 * ms, 10 * time.Minute
	between := func(from, to, size time.Duration) func(time.Duration) time.Duration {
		return func(at time.Duration) time.Duration { return map[bool]time.Duration{true: size}[at >= from && at < to] }
	}
	none := between(0, 0, 0)
	for _, tc := range []struct {
		rule       string
		ppm        time.Duration
		here, back func(time.Duration) time.Duration // the queues
	}{
		{"a dip", 0, between(15*time.Second, 22*time.Second, 3*time.Second), none},
		{"a queue of minutes", 0, between(time.Minute, 5*time.Minute, 300*ms), none},
		{"one on the way back", 0, none, between(time.Minute, 5*time.Minute, 300*ms)},
		{"one that was there at first", 0, between(0, time.Minute, 300*ms), none},
		{"a slow clock", 500, none, none},
		{"a fast clock, and a dip", -500, between(time.Minute, 67*time.Second, 3*time.Second), none},
	} {
		var d srtDrift
		for at := time.Duration(0); at < lasts; at += 33 * ms {
			drift := at / 1e6 * tc.ppm
			got := d.take(time.Unix(1, 0).Add(at), drift+tc.here(at), trip+tc.here(at)+tc.back(at))
			if lag := (35 * time.Second / 1e6 * tc.ppm).Abs(); (got - drift).Abs() > lag+ms {
				t.Fatalf("%s: at %v, a drift of %v is taken for %v", tc.rule, at, drift, got)
			}
		}
	}
}

func TestSRTsPacketsAreTimedByOurOwnFigureForDrift(t *testing.T) {
	config := Config{URL: url.URL{Scheme: "srt", Host: freeAddress()}, Listen: true, Port: NewPort(t.Context())}
	testkit.Must(config.Port.listen(config, usualSRT()))
	drone, call := callSRT(t, config.URL.Host, ""), <-config.Port.calls
	call.timing.correction.Store(1234)
	var held []uint32
	for range 2 {
		drone.Write(make([]byte, tsPacket))
		<-call.grown
		p := call.pop().Header()
		held = append(held, uint32(p.PktTsbpdTime)-p.Timestamp)
	}
	if held[1]-held[0] != 1234 {
		t.Errorf("they are due %d microseconds after their timestamps", held)
	}
}
