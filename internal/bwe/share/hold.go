package share

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
)

// longestBlind is how long leftovers are kept without the Bus behind a fair queue.
const longestBlind = time.Minute

// hold keeps the leftovers where they are when the Bus goes away. They are spread unevenly over the relays, so each
// relay's members go on padding against the whole group's mean edge. But the weights' mean is then one only while
// nothing changes: members who lose a layer pad less, and a link that has shrunk reads as roomy as before.
// So the hold ends at the first real change.
type hold struct {
	// held is the fair share that the layers were given by, until the hold ends. Then it is zero.
	held units.Bitrate
	// A hold in which light members stop at their edges is blind: they can learn of no change, and would squeeze the
	// heavy ones if they tried. So this relay's give back their leftovers from releaseAt, and all relays' have by blindUntil.
	releaseAt, blindUntil units.Instant
	pace                  time.Duration
	spoilt                int64 // the ramp in which it ended
	// grown is the share that the heavy members read until seenUntil, when the first give way, if that is far more.
	grown     units.Bitrate
	seenUntil units.Instant
}

func (h *hold) blind() bool { return h.blindUntil != 0 }

func (g *Group) holds() bool { return g.cut.held != 0 }

// beginHold works from the last tallies that the relays had in common.
func (g *Group) beginHold(now units.Instant) hold {
	all := &g.total.Demand
	if g.meanEdge == 0 || g.share.Least == 0 || all.leftovers().Steps == 0 {
		return hold{}
	}
	h := hold{held: g.link.Capacity.Rate.Times(1 / max(g.lastSize, 1))}
	if g.obeysOperator() {
		h.held = g.share.Most
	}
	if g.capsLight() {
		earlier := g.tallies.before(g.self).sum().Demand
		h.pace, h.seenUntil = pace(all.Size), now.Add(longestBlind)
		h.releaseAt = now.Add(longestBlind + h.pace*time.Duration(earlier.leftovers().Steps))
		h.blindUntil = now.Add(longestBlind + h.pace*time.Duration(all.leftovers().Steps) + movesTake)
	}
	return h
}

// reviewHold ends the hold if many members have lost a layer, or ramps read another share than the one that it has kept.
func (g *Group) reviewHold(now units.Instant, read, kept ramp.Span) {
	moved := read.Least > g.cut.held.Times(ramp.WideMargin) || read.Most.Times(ramp.WideMargin) < g.cut.held
	keptLow := g.among(now, func(m *Member) bool { return m.within(read.Least) > max(m.within(kept.Least), m.next) })
	if h := &g.cut.hold; now < h.seenUntil {
		if h.grown = 0; read.Least > h.held.Times(ramp.WideMargin*ramp.WideMargin) {
			h.grown = read.Least
		}
	}
	freed := g.cut.turnover.pool.heads > 0 && g.obeysOperator() // by a count, so no ramp is needed to see it
	if freed && keptLow == 0 && read.Least > g.cut.held {       // too little for another layer is not worth the leftovers
		moved = false
	}
	if g.cut.shaken || freed && keptLow > 0 || !g.cut.blind() && (moved || keptLow > 0) {
		g.endHold()
	}
}

// noticeFall ends it if a ramp has found the link full far too soon, whether or not that is believed.
func (g *Group) noticeFall(f *finding) {
	if f.full() && f.Level.Times(ramp.WideMargin*ramp.WideMargin) < g.cut.held {
		g.endHold()
	}
}

// release ends a blind hold that has lasted too long, a few members at a time.
func (g *Group) release(now units.Instant) {
	h := &g.cut.hold
	if !g.holds() || !h.blind() || now.Add(round) < h.releaseAt {
		return
	}
	share := max(g.share.Most, h.grown)
	for m := range g.pool(now) {
		if _, ok := m.surplus(share); ok {
			m.next, m.moveAt = m.within(share), max(now, h.releaseAt)
			h.releaseAt = m.moveAt.Add(h.pace)
		}
	}
	if now > h.blindUntil {
		g.endHold()
	}
}

func (g *Group) endHold() {
	if c := &g.link.Capacity; g.holds() && g.cut.blind() && g.share.Most != 0 { // its ramps took the light members' restraint for room
		c.Rate = min(c.Rate, max(g.share.Most, g.cut.grown).Times(g.shares()))
		c.Unsettle()
		g.link.Newest = g.share.Least.Times(g.shares()) // so nobody climbs before the next ramp
		c.Outlier, g.link.Missed, g.cut.spoilt = 0, 0, g.round/rounds
	}
	if g.holds() {
		g.cut.portion.renew()
	}
	g.cut.held = 0
}
