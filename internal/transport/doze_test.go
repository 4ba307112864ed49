package transport

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
)

// sweep does the loop's sweep now, and reports whether the session's DTLS is then dozing.
func (s pair) sweep() (dozing bool) {
	s.relay.do(func(now units.Instant) {
		s.relay.nextSweep = 0
		s.relay.tend(now)
		dozing = s.relay.peers[s.atRelay.id].rouse != nil
	})
	return dozing
}

func TestDTLSDozesOnlyOnceTheFarEndHasItsKeys(t *testing.T) {
	s := connect(t, startRelay(t), Config{})
	if s.sweep() {
		t.Error("it dozed off while its last flight might yet be asked for again")
	}
	if s.works(t, 1); !s.sweep() {
		t.Error("it stayed awake")
	}
	eventually(t, "only the viewer's DTLS has a goroutine", func() bool { return count(").converse(") == 1 })
	s.works(t, 2)
}

func TestADozingSessionStillSaysAndHearsGoodbye(t *testing.T) {
	forged := append([]byte{21, 0xfe, 0xfd, 0, 1, 0, 0, 0, 0, 0, 9, 0, 26}, make([]byte, 26)...) // an alert of epoch 1
	for rule, part := range map[string]func(*testing.T, pair){
		"it says it": func(t *testing.T, s pair) {
			s.relay.do(func(units.Instant) { s.relay.Close(s.atRelay.id) })
			if why := await(t, s.viewer.closed); why.Detail != "closed by the far end" {
				t.Errorf("the viewer was told %+v", why)
			}
		},
		"it hears it": func(t *testing.T, s pair) {
			s.viewer.stop()
			if why := await(t, s.relay.closed); why.Detail != "closed by the far end" {
				t.Errorf("the relay was told %+v", why)
			}
		},
		"but not a forged one": func(t *testing.T, s pair) {
			s.relay.do(func(now units.Instant) { s.relay.receive(s.relay.peers[s.atRelay.id].Route, forged, now) })
			eventually(t, "DTLS is awake again", func() bool { return count(").converse(") == 2 })
			s.works(t, 2)
		},
	} {
		t.Run(rule, func(t *testing.T) {
			s := connect(t, startRelay(t), Config{})
			if s.works(t, 1); !s.sweep() {
				t.Fatal("it stayed awake")
			}
			eventually(t, "it has dozed off", func() bool { return count(").converse(") == 1 })
			part(t, s)
		})
	}
}
