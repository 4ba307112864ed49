package feed

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// GiveUpProbe ends the padding that is under way, and reports whether there was any.
// Nothing is concluded of the link from it. One who has yet to reach the best layer goes on, unless evenIfClimbing. Call Advance after it.
func (f *Feed) GiveUpProbe(now units.Instant, evenIfClimbing bool) bool {
	if f.decision.Train.ID == 0 || f.decision.Why != control.Best && !evenIfClimbing {
		return false
	}
	f.policy.Interrupt(now-1, now)
	f.decision.Next = now
	return true
}
