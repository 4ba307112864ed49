package feed

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send/scavenge"
)

// Spare returns what the viewer's link has to spare.
func (f *Feed) Spare(now units.Instant) scavenge.Room {
	l := scavenge.Link{Proved: f.capacity(), Backlog: f.stream.backlog(now), Occupied: f.demand.Urgent}
	if layer := max(f.stream.layer, f.decision.Layer); layer != media.NoLayer {
		l.Video = selector.Wire(f.view.Ladder[layer]) + f.protection.rate
	}
	if f.decision.Tight {
		l.Limit = min(l.Proved, f.decision.Pace) // which on a shared link is this viewer's share
	}
	return f.Leftover(now, l)
}
