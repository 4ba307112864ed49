package camera

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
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

// heldWhileCallsAreDropped returns for how long a silent connection is.
func heldWhileCallsAreDropped() (at time.Duration) {
	var r refusals
	for at = sourcePatience; at < recordedPatience && !r.inTheWay(failedCall{takeOff.Add(at), takeOff.Add(at), true}, takeOff); {
		at += time.Second
	}
	return at
}

func TestCallsThatAreDroppedWithNoWordGetAMinute(t *testing.T) {
	if held := heldWhileCallsAreDropped(); held != time.Minute {
		t.Errorf("it makes way after %v", held)
	}
}

func TestAQueueBehindAForwarderOutlastsAnOutageOfMinutes(t *testing.T) {
	if testkit.KnownBug(t, `it is given up after 1m0s`) {
		return
	}
	if held := heldWhileCallsAreDropped(); held < recordedPatience {
		t.Errorf("it is given up after %v", held)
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
