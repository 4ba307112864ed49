package camera

import (
	"io"
	"net"
	"testing"
	"time"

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

func TestASilentSessionIsGivenUpIfItsCameraTurnsOtherCallsAway(t *testing.T) {
	t.Parallel()
	pictures := pictureByPicture(t, 1)
	for _, stopsListening := range []bool{false, true} {
		camera, sessions := testkit.Must(net.Listen("tcp", "127.0.0.1:0")), make(chan net.Conn, 1)
		defer camera.Close()
		go func() {
			session := testkit.Must(camera.Accept())
			for _, p := range pictures[:10] {
				session.Write(p)
			}
			sessions <- session
			for call, err := camera.Accept(); err == nil; call, err = camera.Accept() {
				call.Close()
			}
		}()
		l := new(line)
		source := Source{Name: "tcp://" + camera.Addr().String(), line: l, keeping: true}
		old, session := testkit.Must(l.connect(t.Context(), source)), <-sessions
		defer session.Close()
		if stopsListening {
			camera.Close()
		}
		eventually(t, "all has come", func() bool { return old.replay.newest().nth == 10 })
		for range 3 { // each after another wait
			old.replay.mu.Lock()
			last := &old.replay.units[len(old.replay.units)-1]
			last.Arrived, l.refusals.since = last.Arrived.Add(-10*time.Second), l.refusals.since.Add(-10*time.Second)
			old.replay.mu.Unlock()
			l.review(source, errSilent, false)
			if _, err := l.connect(t.Context(), source); err == nil {
				t.Fatal("a call is served")
			}
		}
		session.SetReadDeadline(time.Now().Add(connectPatience))
		if _, err := io.ReadAll(session); err != nil {
			t.Fatalf("it is still held after 3 calls: %v", err)
		}
		session.Write(pictures[10])
		eventually(t, "what it sends after all is read", func() bool { return old.replay.newest().nth == 11 })
		old.stream.MakeWay(true)
		eventually(t, "one that goes on sending can be hung up on", old.over)
	}
}
