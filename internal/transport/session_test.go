package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/netip"
	"reflect"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
)

func TestBothEndsAgreeOnTheTerms(t *testing.T) {
	relay := startRelay(t)
	client := start(t, Config{Signal: relay.signal})
	for _, tc := range []struct {
		request session.Request
		streams int
	}{
		{session.Request{Role: session.Watch}, 1},
		{session.Request{Role: session.Pull}, 3},
		{session.Request{Role: session.Publish, Codec: media.H264, Layers: 2}, 2},
	} {
		client.dial(tc.request) // the earlier sessions stay open, between the same two endpoints
		theirs, ours := await(t, relay.opened).Terms, await(t, client.opened).Terms
		theirs.Remote, ours.Remote = netip.AddrPort{}, netip.AddrPort{}
		theirs.RoundTrip = 0 // like the address, it is found and not agreed, and only by the end that answers
		if !reflect.DeepEqual(theirs, ours) || len(ours.Streams) != tc.streams || ours.Extensions.TransportSeq == 0 {
			t.Errorf("%+v: the relay has %+v, the client %+v", tc.request, theirs, ours)
		}
	}
	if open := relay.Stats().Open; open != 3 {
		t.Errorf("%d sessions are open, want 3", open)
	}
}

func TestPacketsOfAnySizesArriveWholeAndInOrder(t *testing.T) {
	for _, workers := range []int{0, 2} {
		t.Run(fmt.Sprint(workers, " workers"), func(t *testing.T) {
			relay := start(t, Config{Listen: ":0", Workers: workers, Advertise: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:0")}})
			pairs := []pair{connect(t, relay, Config{}), connect(t, relay, newNAT(t, nil).config())}
			var sent [][]byte
			for _, size := range slices.Concat(slices.Repeat([]int{100}, link.MaxWrite), slices.Repeat([]int{1200}, 60), []int{1199, 1199, 1200, 12, 1400, 300, 300}) {
				sent = append(sent, video(uint16(65500+len(sent)), size))
			}
			sent = slices.Insert(sent, 3, receiverReport())
			relay.do(func(units.Instant) {
				relay.now = relay.now.Add(patience)
				relay.outbox.Spare(link.MaxWrite)
				for _, d := range sent {
					for _, s := range pairs {
						relay.Send(s.atRelay.id, d[:len(d)/2], d[len(d)/2:])
					}
				}
			})
			pairs[0].viewer.send(pairs[0].atViewer.id, sent...)
			for _, to := range []*probe{pairs[0].viewer, pairs[1].viewer, relay} {
				for i, want := range sent {
					if got := await(t, to.received).data; !slices.Equal(got, want) {
						t.Fatalf("datagram %d: got %d bytes, %.12x; want %d, %.12x", i, len(got), got, len(want), want)
					}
				}
			}
		})
	}
}

func TestAHandshakeSurvivesTheLossOfAnyOneDatagram(t *testing.T) {
	for _, direction := range []bool{true, false} {
		for lost := range 5 {
			t.Run(fmt.Sprint("outward=", direction, ",number=", lost), func(t *testing.T) {
				t.Parallel()
				seen := 0
				connect(t, startRelay(t), newNAT(t, func(outward bool, data []byte) bool {
					if outward != direction || !isSTUN(data) && !isDTLS(data) {
						return true
					}
					seen++
					return seen != lost+1
				}).config()).works(t, 1)
			})
		}
	}
}

func TestDTLSDoesNotWaitForICE(t *testing.T) {
	// Until the relay's first flight comes, nothing gets in, and nothing that is repeated gets out.
	var checks, hellos int
	var served bool
	relay := startRelay(t)
	config := newNAT(t, func(outward bool, data []byte) bool {
		switch {
		case served:
			return true
		case !outward:
			served = isDTLS(data)
			return served
		case isSTUN(data):
			checks++
			return checks <= 2
		}
		hellos++
		return hellos == 1
	}).config()
	config.Signal = relay.signal
	viewer := start(t, config)
	viewer.dial(session.Request{Role: session.Watch})
	pair{relay, viewer, await(t, relay.opened), await(t, viewer.opened)}.works(t, 1)
}

func TestAClientThatAnswersNoChecksStillConnects(t *testing.T) {
	const bindingSuccess = "\x01\x01"
	connect(t, startRelay(t), newNAT(t, func(outward bool, data []byte) bool {
		return !outward || string(data[:2]) != bindingSuccess
	}).config()).works(t, 1)
}

func TestACertificateMustMatchItsFingerprint(t *testing.T) {
	other := func(sdp string) string {
		return regexp.MustCompile(`sha-256 \S+`).ReplaceAllString(sdp, "sha-256 00"+strings.Repeat(":00", 31))
	}
	for _, liar := range []string{"offer", "answer"} {
		relay := startRelay(t)
		client := start(t, Config{Signal: func(ctx context.Context, to session.Address, r session.Request, offer string) (Answer, *session.Refusal) {
			if liar == "offer" {
				return relay.signal(ctx, to, r, other(offer))
			}
			answer, refusal := relay.signal(ctx, to, r, offer)
			return Answer{SDP: other(answer.SDP)}, refusal
		}})
		client.dial(session.Request{Role: session.Watch})
		checker := map[string]*probe{"offer": relay, "answer": client}[liar]
		if why := await(t, checker.closed); !strings.Contains(why.Detail, "fingerprint") || len(checker.opened) > 0 {
			t.Errorf("a false %s ended with %+v, after %d openings", liar, why, len(checker.opened))
		}
	}
}

func TestEitherEndLearnsThatTheOtherHasClosed(t *testing.T) {
	relay := startRelay(t)
	hungUp := make(chan bool, 1)
	s := connect(t, relay, Config{Signal: func(ctx context.Context, to session.Address, r session.Request, offer string) (Answer, *session.Refusal) {
		answer, refusal := relay.signal(ctx, to, r, offer)
		answer.Hangup = func(context.Context) { hungUp <- true }
		return answer, refusal
	}})
	relay.do(func(units.Instant) { relay.Close(s.atRelay.id) })
	await(t, s.viewer.closed)
	await(t, hungUp)

	s = connect(t, relay, Config{})
	s.viewer.stop()
	if why := await(t, relay.closed); why.Detail != "closed by the far end" {
		t.Errorf("the relay was told %+v", why)
	}
	relay.do(func(units.Instant) {
		if n := len(relay.peers) + len(relay.ufrags) + len(relay.routes) + len(relay.checks) + len(relay.closed); n > 0 {
			t.Errorf("%d things are left of two closed sessions", n)
		}
	})
}

func TestSilenceEndsASessionOnlyAfterALongOutage(t *testing.T) {
	s := connect(t, startRelay(t), Config{})
	after := func(silence time.Duration) int {
		s.relay.do(func(units.Instant) {
			s.relay.nextSweep = 0
			s.relay.tend(s.relay.peers[s.atRelay.id].heard.Add(silence))
		})
		return len(s.relay.closed)
	}
	if after(25*time.Second) != 0 || after(31*time.Second) != 1 {
		t.Error("a session must outlive 25 s of silence, and not 31 s")
	}
}

func TestWhatWasDecidedBeforeAStallIsNotSentAfterIt(t *testing.T) {
	s := connect(t, startRelay(t), Config{})
	s.relay.do(func(now units.Instant) {
		s.relay.now = now.Add(-time.Second) // as if paused between reading the clock and sending
		for i := range 3 * link.MaxWrite {
			s.relay.Send(s.atRelay.id, video(uint16(i), 1200), nil)
		}
	})
	if lag := await(t, s.relay.delayed); lag < time.Second {
		t.Errorf("the machine was told of a lag of %v", lag)
	}
	s.works(t, 1000) // and is the first to arrive
	if stale := s.relay.Stats().Dropped[Stale]; stale != 3*link.MaxWrite {
		t.Errorf("%d datagrams were counted as stale, want %d", stale, 3*link.MaxWrite)
	}
}

func TestArrivalIsWhenTheNetworkDeliveredNotWhenTheLoopLooked(t *testing.T) {
	s := connect(t, startRelay(t), Config{})
	var resumed units.Instant
	s.relay.do(func(units.Instant) {
		s.viewer.send(s.atViewer.id, receiverReport())
		busyUntil := Now().Add(50 * time.Millisecond)
		eventually(t, "the loop has been busy", func() bool { return Now() > busyUntil })
		resumed = Now()
	})
	if got := await(t, s.relay.received); got.arrived >= resumed || got.now < resumed {
		t.Errorf("arrived %v and handled %v after the loop resumed", got.arrived.Sub(resumed), got.now.Sub(resumed))
	}
}

func TestForwardingAllocatesNothing(t *testing.T) {
	build, _ := debug.ReadBuildInfo()
	if slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) || runtime.GOOS != "linux" {
		t.Skip("the race detector empties pools, and the portable socket allocates")
	}
	s := connect(t, startRelay(t), Config{})
	s.viewer.do(func(units.Instant) { s.viewer.machine = deaf{s.viewer} })
	packet, sequence := video(0, 1200), uint16(0)
	s.relay.do(func(units.Instant) {
		allocations := testing.AllocsPerRun(200, func() {
			for range 12 {
				sequence++
				binary.BigEndian.PutUint16(packet[2:], sequence)
				s.relay.Send(s.atRelay.id, packet[:12], packet[12:])
			}
			s.relay.outbox.Flush()
			s.relay.tick()
		})
		if allocations > 0 { // at either end, since it counts the whole process's
			t.Errorf("a frame took %v allocations", allocations)
		}
	})
}

type deaf struct{ *probe }

func (deaf) Receive(_, _ units.Instant, _ session.ID, _ []byte) {}
