package share

import (
	"math"
	"strconv"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// Strays are viewers who know that they have neighbours, but share an address with none of them.
// All that they have in common is the fair share that they read, so that names their group.
//
// It need not be all who are behind the bottleneck, since each group pads as if its members had
// the fair share. And if it has two crowds in it, its first ramp with leftovers tells them apart.

// leastStrays is how many must read a ramp alike for that not to be chance.
const leastStrays = 3

// NewStrays starts listening for the other strays of a name that Stray has returned.
func NewStrays(name string, self session.Address, bus session.Bus) *Group {
	g := NewGroup(name, false, 0, self, bus)
	g.strays, g.partial = true, true
	return g
}

// Stray returns the name of the strays that the member belongs with, or "" if it belongs with those of its address.
func (m *Member) Stray() string {
	g, level := m.seat.group, m.policer.bounds(m.level.Rate).least
	if g == nil || !m.company.known() || !g.strays && (g.met || !m.level.Full || !m.company.likely()) {
		return ""
	}
	if g.strays && m.governed() {
		level = g.share.most
	}
	if g.strays && (level == 0 || level >= unlimited/2 || g.subject == Subject+octave(level.Times(alike)) || g.subject == Subject+octave(level.Times(1/alike))) {
		return g.subject[len(Subject):]
	}
	return octave(level)
}

func octave(rate units.Bitrate) string {
	return "share." + strconv.Itoa(int(math.Log2(float64(max(rate, lowest))/float64(lowest))))
}
