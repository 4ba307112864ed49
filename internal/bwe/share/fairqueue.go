package share

import (
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
)

// Behind a fair queue, a rate group with leftovers finds its link full by its heavy members alone. Whoever pads slower is
// spared until they have stopped, and then reads a far higher level. Such neighbours would form a second group, and keep the top layer.
// What they have in common with the heavy members is the rate at which each one's own flow was held back.
// See journal/a-restart-in-an-overfilled-crowd.md.

// heaviest returns the weight of those who pad for the highest layer, or one unless it is a rate group behind a fair queue.
func (g *Group) heaviest() float64 {
	fair := g.link.FIFO < 0 && !g.link.Policed
	weighted := !g.link.Outrun && !g.padsAlike()
	if !g.byRate || !fair || !weighted {
		return 1
	}
	mean := g.unevenMean()
	for _, layer := range slices.Backward(g.total.Demand.Padding[:]) {
		if layer.Steps > 0 && mean != 0 {
			return max(1, float64(layer.Rate/units.Bitrate(layer.Steps))/float64(mean))
		}
	}
	return 1
}

// readAsHeavyMember reports whether a reading found the link full in the same ramp as a group's heavy members, and at their rate.
func (m *Member) readAsHeavyMember(g *Group, read *part) bool {
	if g.found.weight <= 1 || read.number != g.found.number {
		return false
	}
	return Crowd{g, g.total.Near, g.total.Far}.asFarAs(m) && ramp.Same(read.Level.Times(read.weight), g.found.Level.Times(g.found.weight))
}
