package failover

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// aliased is a world in which every address leads to one relay.
type aliased struct{ *world }

func (w aliased) Dial(relay session.Address, _ session.Request) session.ID {
	w.dials = append(w.dials, dial{relay: relay, at: w.now})
	id := session.ID(len(w.dials))
	w.reply(id, 6*w.rtt, func() { w.Opened(w.now, id, session.Terms{Name: "own"}) })
	return id
}

func TestAnotherNameForTheActiveRelayIsNoStandby(t *testing.T) {
	w := newWorld(40 * ms)
	w.Lines = New(session.Request{Camera: "cam"}, []session.Address{"alias", "balancer"}, aliased{w}, rand.New(rand.NewPCG(1, 1)))
	if w.run(2 * time.Minute); w.Active == nil || w.Standby() != nil {
		t.Errorf("it is on %+v, and stands by on %+v", w.Active, w.Standby())
	}
	if len(w.dials) > 7 {
		t.Errorf("it dialled %d times, and so no slower for finding the same relay", len(w.dials))
	}
}
