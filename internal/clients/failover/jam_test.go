package failover

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// headStart is a world whose dials make a step at once, even while it is held. So does one
// whose SYN a paused relay's kernel answers, and a browser's when it has its offer ready.
type headStart struct{ *world }

func (w headStart) Stalled(id session.ID) time.Duration {
	first := min(w.dials[id-1].at.Add(ms), w.now)
	if w.now < w.heldTill {
		return w.now.Sub(first)
	}
	return w.now.Sub(max(first, w.heldTill)) % w.rtt
}

func withHeadStart(seed uint64) *world {
	w := newWorld(40 * ms)
	w.Lines = New(session.Request{Camera: "cam"}, relays, headStart{w}, rand.New(rand.NewPCG(seed, 1)))
	return w
}

func TestOneLongWaitIsNoJam(t *testing.T) {
	for seed := range uint64(20) {
		w := withHeadStart(seed)
		w.heldTill = w.now.Add(7 * time.Second)
		if w.run(7*time.Second + standbyAfter + standbySpread + 14*w.rtt); w.Active == nil || w.Standby() == nil {
			t.Errorf("seed %d: after an outage, the standby is later than after a join", seed)
		}
	}
}

func TestADialThatSatOutAPauseDoesNotCountAgainstItsRelay(t *testing.T) {
	w := withHeadStart(1).run(5 * time.Second)
	w.heldTill, w.dead[relays[0]] = w.now.Add(7*time.Second), true
	w.run(10*time.Second).has(t, relays[1], relays[2])
}

func TestNoDialIsSparedUntilItTimesOut(t *testing.T) {
	const timeout = 10 * time.Second // of every shell, after which the relay would be shunned
	w := withHeadStart(1)
	w.heldTill = w.now.Add(time.Minute)
	if !w.run(timeout).dials[0].closed {
		t.Error("the first dial is still open")
	}
}
