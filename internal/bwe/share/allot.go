package share

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// Leftovers are handed out up to fill of the capacity, and taken back over brim, which is still
	// under the 85% line. Errors, comings and goings fit between. Over flood there is no time to take turns.
	fill, brim, flood = 0.99, 1.02, 1.1
	// A policer is measured less well, and its bucket must fill again after each ramp.
	policedFill = 0.95
	// A tenth of the members, or two, may change layer in a second. They are given
	// so long for it, since each waits up to another second for a keyframe.
	movesTake = 2 * time.Second
	// unlimited is more than any link has.
	unlimited = 1000 * units.Gbps
)

// count brings this relay's census up to date, and the sum of all.
func (g *Group) count(now units.Instant) {
	t := g.tallies.of(g.self)
	c := census{}
	t.Members, t.Alone, t.Lagging = 0, 0, slices.ContainsFunc(g.members, func(m *Member) bool { return m.lag.holds(now) })
	t.Doubt = g.link.Capacity.met() && !g.link.Capacity.sure() && !g.obeysTold() || g.link.Missed > 0 || g.link.Unread
	for _, m := range g.members {
		if !m.present(now) {
			continue
		}
		if !m.company.known() {
			t.Alone++
		}
		if t.Members++; !m.pooled() {
			continue
		}
		t.Doubt = t.Doubt || m.last == part{} || m.seat.trial != media.Base || m.seat.waits
		c.Heads, c.Sending, c.Taken = c.Heads+1, c.Sending+m.edge(m.layer), c.Taken+m.edge(m.planned(g.share.least))
		l := m.padsFor(g.share.least)
		c.Padding[l].add(claim{1, m.edge(l)})
		c.Late, c.Highest = max(c.Late, media.Deadline-m.spare), max(c.Highest, m.needs[m.needs.Highest(m.cap)].Wire.Times(1/selector.Share))
		if m.next > max(m.fair, m.within(g.share.least)) {
			c.Rising++
		} else if m.next < m.fair {
			c.Falling++
		}
		if step, ok := m.tries(g.share.least); ok {
			c.Trials.add(step)
		} else if step, ok := m.holds(g.share.most); ok {
			c.Surplus[m.next].add(step)
		}
		if step, ok := m.wants(now, g.share.least); ok {
			c.Wants[m.needs.Above(m.next)].add(step)
		}
	}
	if t.Census, t.Link = c, g.link; g.deaf { // its capacity may be of a part of the group, which would mislead the rest
		t.Link = bottleneck{}
	}
	g.total = g.tallies.sum()
}

// span is a rate that is known to lie between two.
type span struct{ least, most units.Bitrate }

// obeysTold reports whether an operator's word is the capacity. Readings outvote it only if they are lower.
func (g *Group) obeysTold() bool {
	c := &g.link.Capacity
	return g.told != 0 && (!g.partial || g.whole > 1) && (!c.Full || g.told < c.Rate.Times(brim))
}

// room returns the capacity that there is to share out.
func (g *Group) room() span {
	c := &g.link.Capacity
	s := span{c.Rate, c.Rate}
	switch {
	case g.obeysTold():
		s = span{g.told, g.told}
	case !c.Full:
		s.most = unlimited
	case c.N < 2 && !g.link.Quorate:
		s.most = s.most.Times(apart)
	}
	if g.link.Newest.Times(apart) < s.least {
		s.least = g.link.Newest
	}
	return s
}

// shares returns how many the capacity is shared by.
func (g *Group) shares() float64 {
	if g.partial {
		return max(g.whole, 1)
	}
	// Tallies name nobody, so a viewer between two relays is in neither's. Its share is not given away at once.
	return float64(max(g.total.Census.Heads, slices.Max(g.heads[:]), 1))
}

// divide works out the fair share, and returns the capacity that this is a share of.
func (g *Group) divide(now units.Instant) span {
	g.count(now)
	room := g.room()
	was, whole := g.share, g.shares()
	g.share = span{room.least.Times(1 / whole), room.most.Times(1 / whole)}
	if g.deaf && g.unit != 0 && was.least != 0 { // as others give way the level rises, but the fair share does not
		g.share = span{min(g.share.least, max(was.least, was.most.Times(1/apart))), min(g.share.most, was.most)}
	}
	if g.count(now); g.partial {
		return span{room.least.Times(g.weight() / whole), room.most.Times(g.weight() / whole)}
	}
	return room
}

// pool returns the members who are counted as behind the bottleneck.
func (g *Group) pool(now units.Instant) iter.Seq2[int, *Member] {
	return func(yield func(int, *Member) bool) {
		for i, m := range g.members {
			if m.present(now) && m.pooled() && !yield(i, m) {
				return
			}
		}
	}
}

// allot gives every member the fair layer, and some the next one.
//
// Each relay works out the same list of changes from the same tallies, with the
// relays in order of address, and makes those that fall to it.
func (g *Group) allot(now units.Instant, afterRamp bool) {
	room, c := g.divide(now), &g.total.Census
	if c.Heads == 0 && !g.strays {
		g.link = bottleneck{Ramps: g.link.Ramps, Common: g.link.Common}
	}
	if !g.deaf {
		g.heads[g.played%int64(len(g.heads))] = c.Heads
	}
	earlier := g.tallies.before(g.self).sum().Census
	if room.least == 0 {
		return
	}
	crowded := c.Taken > room.most.Times(brim) && c.leftovers().Steps > 0
	switch {
	case crowded:
		// Other relays' sums are a turn old, and too high if they were made with fewer to share.
		if urgent := c.Sending > room.most.Times(flood); urgent || g.partial || !g.grewIn(1) {
			g.takeBack(now, c.Taken-room.most.Times((fill+brim)/2), &earlier, urgent)
		}
	case afterRamp && c.Trials.Steps > c.Rising:
		if g.judged == g.played/turns-1 {
			g.confirm(now, earlier.Trials.Steps)
		}
	case afterRamp && c.Trials.Steps == 0 && g.link.Capacity.Odd == 0 && !g.deaf && !g.total.Lagging && !(g.strays && g.grewIn(turns)):
		most := fill
		if g.link.Policed && !g.obeysTold() {
			most = policedFill
		}
		g.handOut(now, g.share.least.Times(most*g.weight())-c.Taken, &earlier)
	}
	for _, m := range g.pool(now) {
		if l := m.within(g.share.least); m.seat.fresh && l > m.next && !crowded && (c.Falling == 0 || g.deaf) {
			m.next, m.moveAt = l, now.Add(m.seat.jitter)
		}
	}
	g.count(now)
}

// grewIn reports whether over a tenth of the members have come in the last so many turns.
func (g *Group) grewIn(turns int64) bool {
	return 10*g.heads[(g.played-turns)%int64(len(g.heads))] < 9*g.total.Census.Heads
}

// moment returns when the member with a place in a list of changes is to make its own.
func (g *Group) moment(now units.Instant, m *Member, place int) units.Instant {
	if m.settling() {
		return now.Add(m.seat.jitter)
	}
	return now.Add(movesTake * time.Duration(place) / time.Duration(max(2, g.total.Census.Heads/10)))
}

// takeBack ends trials, and then lowers those who have most, and of them those who got it last.
func (g *Group) takeBack(now units.Instant, excess units.Bitrate, earlier *census, urgent bool) {
	c := &g.total.Census
	slices.SortStableFunc(g.members, func(m, n *Member) int { return cmp.Compare(n.seat.since, m.seat.since) })
	left := excess - earlier.Trials.Rate
	for _, m := range g.pool(now) {
		if step, ok := m.tries(g.share.least); ok && left > 0 {
			m.seat.trial, m.next, left = media.Base, m.fair, left-step.Rate
		}
	}
	excess -= c.Trials.Rate
	place := c.Falling
	for l := media.Layer(media.MaxLayers - 1); l > media.Base; l-- {
		left, at := excess-earlier.Surplus[l].Rate, place+earlier.Surplus[l].Steps
		for _, m := range g.pool(now) {
			if step, ok := m.holds(g.share.most); ok && m.next == l && left > 0 {
				m.next, m.moveAt, m.seat.restUntil = m.needs.Highest(l-1), g.moment(now, m, at), now.Add(passedOver)
				if left, at = left-step.Rate, at+1; urgent {
					m.moveAt = now.Add(m.seat.jitter)
				}
				if g.deaf {
					g.link.Capacity.unsettle()
				}
			}
		}
		excess, place = excess-c.Surplus[l].Rate, place+c.Surplus[l].Steps
	}
}

// handOut puts those who have least on trial for the next layer.
func (g *Group) handOut(now units.Instant, spare units.Bitrate, earlier *census) {
	for l := media.Base + 1; l < media.MaxLayers; l++ {
		left := spare - earlier.Wants[l].Rate
		for _, m := range g.pool(now) {
			if step, ok := m.wants(now, g.share.least); ok && m.needs.Above(m.next) == l && step.Rate <= left {
				m.seat.trial, left = l, left-step.Rate
			}
		}
		spare -= g.total.Census.Wants[l].Rate
	}
}

// confirm gives their layer to those whom the last ramp found room for, on their own links too.
func (g *Group) confirm(now units.Instant, place int) {
	for _, m := range g.pool(now) {
		s := &m.seat
		switch {
		case s.trial == media.Base:
			continue
		case m.last.number != g.played/turns-1 || m.last.layer != s.trial:
		case s.fresh && (!m.last.Full || m.fitsIn(s.trial, m.last.Level.Times(m.last.weight*1.04))):
			m.next, m.moveAt, s.since = s.trial, g.moment(now, m, place), now
		default:
			s.restUntil = now.Add(passedOver)
		}
		s.trial, place = media.Base, place+1
	}
}
