package camera

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

func TestASilentConnectionMakesWayOnlyOnceItsQueueHasHadItsChance(t *testing.T) {
	const s, never = time.Second, 0
	for _, tc := range []struct {
		rule             string
		outFrom, outTill time.Duration // no call reaches the host
		lasts, want      time.Duration
	}{
		{"calls are turned away", 0, 0, 0, 7 * s},
		{"after an outage, TCP may wait as long again", 0, 40 * s, 0, 81 * s},
		{"but not over two minutes", 0, 300 * s, 0, 421 * s},
		{"an outage undoes earlier answers", 6 * s, 20 * s, 0, 41 * s},
		{"calls are left waiting", 0, 0, 20 * s, 65 * s},
		{"a forwarder finds no host", 0, 0, 3 * s, 62 * s},
		{"nothing answers", 0, time.Hour, 0, never},
	} {
		var r refusals
		var got time.Duration
		for at := sourcePatience; at < recordedPatience && got == never; at += tc.lasts + s {
			call := failedCall{ended: takeOff.Add(at + tc.lasts)}
			if at < tc.outFrom || at >= tc.outTill {
				call.reached = takeOff.Add(at)
			}
			if r.inTheWay(call, takeOff) {
				got = at + tc.lasts
			}
		}
		if got != tc.want {
			t.Errorf("%s: it does after %v, want %v", tc.rule, got, tc.want)
		}
	}
}

// heldWhileCallsAreDropped returns for how long a silent connection is, if its camera answers a keepalive then.
func heldWhileCallsAreDropped(answers time.Duration) (at time.Duration) {
	var r refusals
	for at = sourcePatience; at < recordedPatience && !r.inTheWay(failedCall{takeOff.Add(at), takeOff.Add(at), true}, takeOff); {
		if at += time.Second; at >= answers {
			r.overhear(takeOff.Add(at), takeOff.Add(answers))
		}
	}
	return at
}

func TestCallsThatAreDroppedWithNoWordGetAMinute(t *testing.T) {
	if held := heldWhileCallsAreDropped(30 * time.Second); held != time.Minute {
		t.Errorf("it makes way after %v", held)
	}
}

// It does just what a forwarder whose far link is out does.
func TestAOneClientCameraThatSaysNothingAtAllIsRecordedAgainAfterAMinute(t *testing.T) {
	if testkit.KnownBug(t, `it makes way after 10m0s`) {
		return
	}
	if held := heldWhileCallsAreDropped(time.Hour); held != time.Minute {
		t.Errorf("it makes way after %v", held)
	}
}

func TestAQueueBehindAForwarderOutlastsAnOutageOfMinutes(t *testing.T) {
	if held := heldWhileCallsAreDropped(0); held < recordedPatience {
		t.Errorf("it is given up after %v", held)
	}
	if held := heldWhileCallsAreDropped(5 * time.Minute); held < 5*time.Minute+5*time.Second {
		t.Errorf("it is given up after %v, as its first bytes come", held)
	}
}

// It does just what a camera that serves one client does. The queue is lost if it takes the half-close for the end.
func TestAQueueBehindAForwarderOfBareTCPIsKeptThoughItDropsCalls(t *testing.T) {
	if testkit.KnownBug(t, `it makes way after 7s`) {
		return
	}
	var r refusals
	for at := sourcePatience; at < recordedPatience; at += time.Second {
		if r.inTheWay(failedCall{takeOff.Add(at), takeOff.Add(at), false}, takeOff) {
			t.Fatalf("it makes way after %v", at)
		}
	}
}

func TestARunFailsIfAConnectionThatMadeWayMayHaveHadAQueue(t *testing.T) {
	for _, tc := range []struct{ ends, goesOn, lost bool }{{true, false, true}, {false, false, false}, {true, true, false}} {
		c := &connection{replay: replay{waits: decoderQueue, start: 1}, ended: make(chan struct{})}
		c.stream = testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{}, io.NopCloser(strings.NewReader(""))))
		c.replay.add(datedUnit{Unit: ingest.Unit{Arrived: takeOff}}, false)
		var r refusals
		var logged error
		for at := takeOff.Add(sourcePatience); at.Sub(takeOff) < 10*time.Second; at = at.Add(time.Second) {
			logged = r.review(Source{Name: "tcp://camera:1", keeping: true}, c, failedCall{at, at, false})
		}
		if tc.goesOn {
			c.replay.add(datedUnit{Unit: ingest.Unit{Arrived: takeOff.Add(time.Minute)}}, false)
		}
		if tc.ends {
			close(c.ended)
		}
		if err := r.mayHaveLost(); logged == nil || (err != nil) != tc.lost {
			t.Errorf("%+v: it logs %v, and ends with %v", tc, logged, err)
		}
	}
}

func TestASilentSessionIsGivenUpIfItsCameraTurnsOtherCallsAway(t *testing.T) {
	t.Parallel()
	pictures := pictureByPicture(t, 40)
	for how, turnAway := range map[string]func(net.Listener){
		"it stops listening": func(camera net.Listener) { camera.Close() },
		"it drops them": func(camera net.Listener) {
			for call, err := camera.Accept(); err == nil; call, err = camera.Accept() {
				call.Close()
			}
		},
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			camera, kept := testkit.Must(net.Listen("tcp", freeAddress())), new(tally)
			defer camera.Close()
			r := prepare(t, Source{Name: "tcp://" + camera.Addr().String()}, client.H264)
			r.Ladder, r.Recorder = ladder[:1], kept
			r.start(func(client.Frame) {})
			session := testkit.Must(camera.Accept())
			defer session.Close()
			sent := playWithFault(t, r, session, pictures, func() {})
			go turnAway(camera)
			session.SetReadDeadline(time.Now().Add(40 * time.Second))
			if _, err := io.ReadAll(session); err != nil {
				t.Fatalf("it is still held: %v", err)
			}
			session.Write(pictures[sent])
			eventually(t, "what it sends after all is recorded", func() bool { units, _ := kept.got(); return len(units) == sent+1 })
		})
	}
}
