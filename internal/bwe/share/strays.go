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
	switch c := &m.company; {
	case g == nil, g.met, !c.odd && !c.suspected():
		return ""
	case c.known() && m.level.Full:
	case c.odd:
		level = m.last.Level
	case g.strays:
		level = 0
	default:
		return ""
	}
	if g.strays && m.governed() {
		level = g.share.most
	}
	if !g.strays || level != 0 && m.arriving() {
		return octave(level)
	}
	// A share at the edge of two octaves must not move its group to and fro.
	if name := g.subject[len(Subject):]; level == 0 || level >= unlimited/2 || name == octave(level.Times(alike)) || name == octave(level.Times(1/alike)) {
		return name
	}
	return octave(level)
}

// arriving reports whether the member is among strays whose share has yet to settle. Those who took a
// layer alone are then still being found, and the crowd is spread over several groups. So it goes by its own readings.
func (m *Member) arriving() bool {
	return m.seat.group != nil && m.seat.group.strays && !m.settled && !m.company.resumed
}

// admit lets in the suspects who have read a ramp as most did. Like links
// of their own would read alike too, so between them they need as many signs of company as one viewer would.
func (g *Group) admit(number int64, found *poll, signs int) {
	for _, m := range g.members {
		if p := &m.last; m.read(number) {
			if m.seat.alike = 0; p.Full && found.full() && found.carried() && same(p.Level, found.Level) {
				m.seat.alike = found.Agreed
			}
			switch {
			case m.seat.alike < leastStrays, m.seat.bound(), m.company.limit != 0:
			case signs >= known:
				m.agree(true, false, true)
			case !m.company.known():
				m.company.tries = tries
			}
		}
	}
}

func octave(rate units.Bitrate) string {
	return "share." + strconv.Itoa(int(math.Log2(float64(max(rate, lowest))/float64(lowest))))
}
