package feed

import (
	"math/rand/v2"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/share"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// Policy chooses one viewer's layers. bwe.Policy is the one that ships; the lab
// has others to compare it with.
type Policy interface {
	// Report takes the news in one report, which the gauge has already taken.
	Report(now units.Instant, samples []path.Sample, g *path.Gauge)
	// Decide is called after each report, and at the last Decision's Next.
	Decide(now units.Instant, v *bwe.View) bwe.Decision
	// Stalled says that the relay did not run for a span.
	Stalled(from, until units.Instant)
	// Interrupt says that what was sent in a span cannot be timed, which spoils a probe: its
	// reports are unread, it went to an address that the viewer has left, or TCP holds it.
	Interrupt(from, until units.Instant)
	// Save returns what was learnt of the link, and Resume takes it up on
	// another relay.
	Save() []byte
	Resume(now units.Instant, saved []byte)
	// Describe fills in the estimator's part of a Status.
	Describe(*control.Status)
}

// NewPolicy makes the Policy for one feed.
type NewPolicy func(*rand.Rand) Policy

// Member returns the viewer's part in sharing a bottleneck, or nil if its policy has none.
func (f *Feed) Member() *share.Member {
	if p, ok := f.link.policy.(*bwe.Policy); ok {
		return p.Member()
	}
	return nil
}
