package share

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
)

const (
	// roomKept is how long the share does not rise after many members have fallen silent. Nothing says that they are not on their way to another relay.
	roomKept = 40 * time.Second
	// guessedOverload is overload, where it rests on a guess at other relays' newcomers.
	guessedOverload = 1.25
)

// isolation is what a group keeps while its relay cannot hear the others. It then makes its own members'
// weights average one, as a rate group does, so ramps read the fair share whatever layers anybody has.
type isolation struct {
	hold
	portion  portion
	turnover turnover
	// shaken says that many members have lost a layer since a ramp was last believed.
	shaken bool
	// whole is the group's size when the Bus went, and own is how many had then begun on this relay.
	whole, own int
	// resized says that they are of some later time, since it was only some relays that fell silent.
	resized bool
	// most is how many members the relay has lately had, and mostAt when it last had about so many.
	most   int
	mostAt units.Instant
	// left says that some have said goodbye. The weights of the rest then did not average one in a hold, up to the ramp called skewed.
	left   bool
	skewed int64
}

// cutOff takes note of how the group stood when the Bus went.
func (g *Group) cutOff(now units.Instant) {
	begun, own := g.among(now, (*Member).begunHere), g.among(now, (*Member).added)
	g.cut = isolation{hold: g.beginHold(now), portion: g.takePortion(begun), whole: int(g.lastSize), own: own}
	g.cut.turnover.least = g.lastSize
	for m := range g.each {
		m.sized = m.counted
	}
}

// padsAlike reports whether the members must do without leftovers. Behind a fair queue the light
// ones would have to stop at their edges, and other relays would take that for room.
func (g *Group) padsAlike() bool {
	return g.isolated && !g.holds() && g.link.FIFO < 0 && !g.link.Policed
}

// among returns how many of this relay's pool are of a kind.
func (g *Group) among(now units.Instant, is func(*Member) bool) (n int) {
	for m := range g.pool(now) {
		if is(m) {
			n++
		}
	}
	return n
}

func (m *Member) begunHere() bool { return !m.sharing.resumed }

// unseen reports whether the member is a newcomer whom no ramp has yet found room for.
func (m *Member) unseen() bool { return m.begunHere() && !m.established() && !m.agreed }

// countNewcomers adds this relay's to the group's size. They may fill the link before a ramp can tell of them.
func (g *Group) countNewcomers(now units.Instant) {
	if c := &g.cut; c.whole > 1 {
		if size := c.turnover.pool.size(c.whole, c.own, g.among(now, (*Member).added)); g.apart() {
			g.resizeApart(size)
		} else {
			g.lastSize = float64(size)
		}
	}
}

// resize takes the group's size from relays that can still hear each other.
func (g *Group) resize(now units.Instant) {
	if g.cut.whole > 1 {
		g.cut.whole, g.cut.own, g.cut.resized = slices.Max(g.sizes[:]), g.among(now, (*Member).added), true
		g.cut.turnover.pool = departures{}
	}
}

// isolatedShare returns the fair share, given the one that ramps have read without the Bus.
func (g *Group) isolatedShare(now units.Instant, read ramp.Span) ramp.Span {
	kept := read
	if was := g.share; was.Least != 0 { // as others give way the level rises, but the fair share does not
		kept = ramp.Span{Least: min(read.Least, max(was.Least, was.Most.Times(1/ramp.Margin))), Most: min(read.Most, was.Most)}
	}
	if 4*g.among(now, func(m *Member) bool { return m.demoted }) > g.total.Demand.Size {
		g.cut.shaken = true
	}
	if g.holds() {
		g.cut.skewed = g.judged
	}
	blind := g.holds() && g.cut.blind()
	if g.reviewHold(now, read, kept); g.thinned(now) || g.holds() || blind {
		return kept
	}
	if g.cut.left && g.judged <= g.cut.skewed {
		read.Least = kept.Least
	}
	return read
}

// farewell notes that a member has left while it was still heard. No room is kept for it.
func (c *isolation) farewell() { c.most, c.left = max(c.most-1, 0), true }

// thinned reports whether over a quarter of the relay's members have lately fallen silent.
func (g *Group) thinned(now units.Instant) bool {
	c, size := &g.cut, g.total.Demand.Size
	if now.Sub(c.mostAt) > roomKept {
		c.most = size
	}
	if 4*size < 3*c.most {
		return true
	}
	c.most, c.mostAt = max(c.most, size), now
	return false
}

// isolatedLimits returns what this relay's members may keep between them, given their
// part of the capacity, and what they may be sent before there is no time to take turns.
func (g *Group) isolatedLimits(now units.Instant, room ramp.Span) (most, urgent units.Bitrate) {
	d := &g.total.Demand
	if most = room.Most; g.cut.shaken { // that and one low reading are two witnesses
		most = room.Least
	}
	urgent = most.Times(overload)
	if unseen := g.among(now, (*Member).unseen); unseen > 0 { // every relay may have as many, so they must fit in what the others had
		most = most.Times(float64(d.Size-unseen) / float64(d.Size))
		urgent = min(urgent, most.Times(guessedOverload))
	}
	if !g.cut.shaken && !g.holds() {
		urgent = urgent.Times(g.cut.portion.excuses(d, g.share.Most))
	}
	most = g.cut.portion.fits(most, g.share.Most, g.among(now, (*Member).begunHere))
	if g.padsAlike() {
		most = min(most, (d.Reserved - d.leftovers().Rate).Times(1/highWater))
	}
	return most, urgent
}

// isolatedMoment is moment, for a relay that knows only its own list. It makes
// its part of the moves that the crowd may make, and not in step with the rest.
func (g *Group) isolatedMoment(now units.Instant, m *Member, place int) units.Instant {
	here := max(g.total.Demand.Size, 1)
	whole := max(g.cut.whole, here)
	each := float64(pace(whole)) * float64(whole) / float64(here)
	return now.Add(time.Duration(each * (float64(place) + float64(m.jitter)/float64(stagger))))
}

// second has a low reading believed if the last was low too, though they are not
// alike. An isolated group reads every other ramp, so a third would come too late.
func (b *bottleneck) second(carried units.Bitrate) {
	c := &b.Capacity
	if fell := carried < c.Rate && c.Outlier != 0 && c.Outlier < c.Rate; fell && !ramp.Near(carried, c.Rate) && !ramp.Near(carried, c.Outlier) {
		c.Outlier = carried
	}
}
