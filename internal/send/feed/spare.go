package feed

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send/scavenge"
)

// Spare returns what the viewer's link has to spare.
func (f *Feed) Spare(now units.Instant) scavenge.Room {
	l := scavenge.Link{Proved: f.link.capacity(), Backlog: f.track.stream.backlog(now), Occupied: f.demand.Urgent}
	if layer := max(f.track.stream.layer, f.plan.decision.Layer); layer != media.NoLayer {
		l.Video = selector.Wire(f.plan.view.Ladder[layer]) + f.track.protection.rate
	}
	if f.plan.decision.Tight {
		l.Limit = min(l.Proved, f.plan.decision.Pace) // which on a shared link is this viewer's share
	}
	return f.link.Leftover(now, l)
}
