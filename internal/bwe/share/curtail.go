package share

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
)

// Curtail ends the member's ramp as soon as that has checked the highest layer. It is for a relay that has run out of time.
//
// To empty a policer's bucket, a ramp goes on to three times that rate. A relay that is a third full cannot send so much to
// all at once. It would fall behind, which spoils the readings, and so the next ramp would have to go as far again.
func (m *Member) Curtail(now units.Instant, noise time.Duration) {
	if s := &m.sweep; s.Open && now >= s.PadFrom && !m.policer.Found() {
		wanted := m.edge(m.cap)
		if g := m.group; g != nil && m.pooled() { // whose members all climb by the one reading
			wanted = max(wanted, g.total.Demand.Highest)
		}
		const unread = 2 * ramp.Step // the last frame's padding is in no step
		checked := s.Ramp.Reaches(wanted).Add(ramp.Builds(shallow+ramp.Deviations*noise) + unread)
		s.Until = min(s.Until, max(now, checked))
	}
}
