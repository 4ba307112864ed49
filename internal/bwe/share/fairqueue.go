package share

import (
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
)

// Behind a fair queue, a rate group with leftovers finds its link full by its heavy members alone. Whoever pads slower is
// spared until they have stopped, and then reads a far higher level. Such neighbours would form a second group, and keep the top layer.
// What they have in common with the heavy members is the rate at which each one's own flow was held back.
// See journal/bugs/shared-links/a-restart-in-an-overfilled-crowd.md.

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

// KeepStep tells a member of the crowds that there are now. It may be behind the fair queue of one that is as far away, and never be delayed.
func (m *Member) KeepStep(crowds []Crowd) {
	m.stepEdge = 0
	for _, crowd := range crowds {
		if crowd.group.heaviest() > 1 && crowd.asFarAs(m) {
			m.stepEdge = crowd.group.unevenMean()
			return
		}
	}
}

// inStep brings the check of a viewer's layer forward, to when that crowd's members pass their edges.
// The crowd then reads the room that is left beside this viewer's edge, and not beside its video alone.
// One that has shown its link to be its own is no neighbour.
func (m *Member) inStep(now units.Instant, r ramp.Ramp, from units.Bitrate) ramp.Ramp {
	edge := m.edge(m.layer)
	if m.stepEdge == 0 || edge <= m.stepEdge || m.sharing.limit != 0 {
		return r
	}
	if sooner := r.Times(float64(edge) / float64(m.stepEdge)); now <= sooner.Reaches(from) {
		return sooner
	}
	return r
}
