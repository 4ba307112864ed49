package share

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// While many of a group are unheard it is isolated. The allocator then shares out only the shares of those who are heard,
// and hands out no leftovers. A ramp still reads the fair share, so long as all relays' weights average one. At first they
// hold the weights that they had, and so the leftovers. At the first real change, each side makes its own average one.

const (
	// roomKept is how long the share does not rise after a member has fallen silent. It may be on its way to another relay.
	roomKept = 40 * time.Second
	// longestBlind is how long leftovers are held behind a fair queue, where they hide a link that has grown.
	longestBlind = time.Minute
	// Newcomers overload the link if they are more than one in surge.
	surge = 2
)

// partition is what an isolated group remembers.
type partition struct {
	// least is the fewest shares that the capacity has had, or zero if the group never knew its size.
	least float64
	// held is the share that the layers were given by, until the hold ends.
	held units.Bitrate
	// had is what this relay's members had then, with their part of what was spare, until the share grows.
	had units.Bitrate
	// In a blind hold light members stop at their edges. The leftovers are given back between these times.
	releaseAt, blindUntil units.Instant
	spoilt                int64 // a ramp that was planned before the cut, or before a blind hold ended
	vacated               int64 // the round in which a member last fell silent
	// shaken says that many members have lost a layer since a ramp was last believed.
	shaken bool
}

func (g *Group) holds() bool { return g.cut.held != 0 }
func (g *Group) blind() bool { return g.holds() && g.cut.blindUntil != 0 }

// uncounted reports whether the group is isolated, and has no idea how many it cannot hear.
func (g *Group) uncounted() bool { return g.isolated && g.cut.least == 0 }

// padsAlike reports whether the members must do without leftovers. Behind a fair queue the light
// ones would have to stop at their edges, and other relays would take that for room.
func (g *Group) padsAlike() bool {
	return g.isolated && !g.holds() && g.link.FIFO < 0 && !g.link.Policed
}

// isolate notes whether the group is, given the last sum of all. It stays so until every relay has had time to be heard again.
func (g *Group) isolate(now units.Instant, isolated bool, all *demand) {
	if isolated {
		g.isolatedUntil = g.round + expiry
	}
	switch isolated = g.round < g.isolatedUntil; {
	case isolated && !g.isolated:
		g.beginPartition(now, all)
	case !isolated:
		if g.uncounted() && !g.byRate { // its capacity was that of one share
			g.link = bottleneck{}
		}
		g.cut = partition{}
	}
	g.isolated = isolated
}

func (g *Group) beginPartition(now units.Instant, all *demand) {
	g.cut = partition{spoilt: g.round / rounds}
	if (g.link.Capacity.N > 0 || g.obeysOperator()) && (len(g.tallies) > 1 || g.link.Ramps > 0) && slices.Max(g.sizes[:]) > 1 {
		g.cut.least = g.shares()
	}
	untried := all.Trials.Steps - all.Rising // every relay calls these off, since it may not have heard of all
	for m := range g.each {
		m.trial = media.Base
	}
	if g.count(now); g.meanEdge == 0 || g.share.Least == 0 || all.leftovers().Steps <= untried {
		return
	}
	g.meanEdge = (all.Reserved - all.Trials.Rate.Times(float64(untried)/float64(max(all.Trials.Steps, 1)))) / units.Bitrate(max(all.Size, 1))
	if g.cut.held = g.link.Capacity.Rate.Times(1 / g.shares()); g.obeysOperator() {
		g.cut.held = g.share.Most
	}
	own := &g.tallies.of(g.self).Demand
	g.cut.had = own.Reserved + max(g.cut.held-g.meanEdge, 0)*units.Bitrate(own.Size)
	if g.capsLight() {
		most := 0
		for i := range g.tallies {
			most = max(most, g.tallies[i].Demand.leftovers().Steps)
		}
		g.cut.releaseAt = now.Add(longestBlind)
		g.cut.blindUntil = g.cut.releaseAt.Add(pace(all.Size)*time.Duration(most*len(g.tallies)) + movesTake)
	}
}

// resize records the size of the pool. Ramps that were read without the sums tell of one share, however many there
// were. So that is what stays, if the pool proves to be another size, or shrinks: the next ramps will tell the rest.
func (g *Group) resize() {
	was, size := float64(max(slices.Max(g.sizes[:]), 1)), g.total.Demand.Size
	if g.isolated {
		size = g.whole()
	}
	g.sizes[g.round%int64(len(g.sizes))] = size
	if g.isolated || g.unheard.returned { // nobody is between two relays and in no count
		for i := range g.sizes {
			g.sizes[i] = size
		}
	}
	returned, shares := g.unheard.returned, g.shares()
	if g.unheard.returned = false; g.perHead() || !returned && shares >= g.cut.least {
		return
	}
	if !returned {
		was = g.cut.least
	}
	if g.isolated {
		g.cut.least = shares
	}
	if !g.obeysOperator() {
		g.link.scale(shares / was)
	}
}

// reviewHold returns the fair share, given the one that ramps have read. It ends the hold if they have moved, or many members have lost a layer.
func (g *Group) reviewHold(now units.Instant, read ramp.Span) ramp.Span {
	c, kept := &g.cut, read
	if was := g.share; was.Least != 0 { // as others give way the level rises, but the fair share does not
		kept = ramp.Span{Least: min(read.Least, max(was.Least, was.Most.Times(1/ramp.Margin))), Most: min(read.Most, was.Most)}
	}
	if read.Least > g.share.Most.Times(ramp.WideMargin) {
		c.had = 0
	}
	c.shaken = c.shaken || 4*g.among(now, func(m *Member) bool { return m.demoted }) > g.total.Demand.Size
	moved := read.Least > c.held.Times(ramp.WideMargin) && !g.obeysOperator() || read.Most.Times(ramp.WideMargin) < c.held
	keptLow := g.among(now, func(m *Member) bool { return m.within(read.Least) > max(m.within(kept.Least), m.next) }) > 0
	blind := g.blind()
	if c.shaken || keptLow && g.obeysOperator() || !blind && (moved || keptLow) || blind && now > c.blindUntil {
		g.endHold()
	}
	if g.holds() || blind || c.vacated != 0 && time.Duration(g.round-c.vacated)*round < roomKept {
		return kept
	}
	return read
}

// noticeFall ends the hold if a ramp has found the link full far too soon, whether or not that is believed.
func (g *Group) noticeFall(f *finding) {
	if f.full() && f.Level.Times(ramp.WideMargin*ramp.WideMargin) < g.cut.held {
		g.endHold()
	}
}

func (g *Group) endHold() {
	if c := &g.link.Capacity; g.blind() && g.share.Most != 0 { // its ramps took the light members' restraint for room
		c.Rate = min(c.Rate, g.share.Most.Times(g.shares()))
		c.Unsettle()
		g.link.Newest = g.share.Least.Times(g.shares()) // so nobody climbs before the next ramp
		c.Outlier, g.link.Missed, g.cut.spoilt = 0, 0, g.round/rounds
	}
	g.cut.held = 0
}

// isolatedLimits returns what the members who are heard may keep between them, given their
// part of the capacity, and whether they are so far over it that there is no time to take turns.
func (g *Group) isolatedLimits(now units.Instant, room ramp.Span) (most units.Bitrate, urgent bool) {
	d := &g.total.Demand
	if most = room.Most; g.cut.shaken { // that and one low reading are two witnesses
		most = room.Least
	}
	// Leftovers lie unevenly on the relays, so to have more than a share each here proves no overload.
	urgent = g.cut.shaken && d.Sending > most.Times(overload)
	if unseen := g.among(now, (*Member).unseen); unseen > 0 { // every relay may have as many, so they must fit in what the others had
		most = most.Times(float64(d.Size-unseen) / float64(d.Size))
		urgent = urgent || surge*unseen*len(g.tallies) > g.whole()
		for m := range g.pool(now) {
			if urgent && m.next < m.fair {
				m.moveAt = min(m.moveAt, now.Add(m.jitter))
			}
		}
		if g.cut.had != 0 { // the unheard may still hold more than a share each
			most = min(most, d.Reserved-g.tallies.of(g.self).Demand.Reserved+g.cut.had)
		}
	}
	if g.padsAlike() || g.blind() && now >= g.cut.releaseAt {
		most = min(most, (d.Reserved - d.leftovers().Rate).Times(1/highWater))
	}
	return most, urgent
}

// turn returns how long after the start of this round a change with a place in the list is to be made. Relays
// that cannot hear each other's lists take turns by the clock, in the order of the tallies that they all have.
func (g *Group) turn(place int) time.Duration {
	each := pace(g.whole())
	cycle, own := each*time.Duration(len(g.tallies)), each*time.Duration(len(g.tallies.before(g.self)))
	return (own+cycle-time.Duration(g.round)*round%cycle)%cycle + cycle*time.Duration(place)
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

// unseen reports whether the member is a newcomer whom no ramp has yet found room for.
func (m *Member) unseen() bool { return !m.sharing.resumed && !m.established() && !m.agreed }
