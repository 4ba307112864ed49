package share

import (
	"cmp"
	"slices"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// Leftovers are handed out up to fill of the capacity, and taken back over brim,
	// which is still under the 85% line. Errors, comings and goings fit between.
	fill, brim = 0.97, 1.01
	// In one turn at most one member in so many is moved. Relays whose sums differ may each take the turn for theirs.
	moveOneIn = 50
	// A member may go uncounted for so many turns: a failover, and another if it meets a second fault.
	undercounted = 7
	// unlimited is more than any link has.
	unlimited = 1000 * units.Gbps
	// So many ramps measure a policer.
	enoughDrains = 4
)

// hindsight is what a group has taken in its last few turns. Tallies name nobody, so a viewer
// between two relays is in neither's. Room is given only once it has outlasted that.
type hindsight struct {
	taken [undercounted]units.Bitrate
	n     int
}

func (h *hindsight) note(taken units.Bitrate) { h.taken[h.n%undercounted], h.n = taken, h.n+1 }

func (h *hindsight) room(limit units.Bitrate) units.Bitrate {
	if h.n < undercounted {
		return 0
	}
	return limit - slices.Max(h.taken[:])
}

// allocate works out the fair share, and tells the members.
func (g *Group) allocate(now units.Instant, deaf bool) {
	g.count(now)
	total := g.tallies.sum(0)
	// Readings outvote an operator's word only if they are lower.
	least, most := g.policer.bounds()
	capacity, ceiling := g.capacity.rate.Times(least), g.capacity.rate.Times(most)
	if g.capacity.n < 2 {
		ceiling = ceiling.Times(alike * alike)
	}
	told := g.told != 0 && (!g.capacity.full || g.told < ceiling)
	if told {
		capacity, ceiling = g.told, g.told
	}
	g.fair = total.fairShare(capacity)
	// One ramp's word that the link has grown is enough to let the members see for themselves in the next.
	hoped := g.fair
	if !told && !g.policer.found() && g.capacity.odd > capacity {
		hoped, ceiling = total.fairShare(g.capacity.odd), g.capacity.odd
	}
	// A ramp that went far past a capacity that is known would find nothing new, and might empty a policer's bucket.
	headroom := 0.0
	if told || g.policer.found() && g.capacity.n >= enoughDrains {
		headroom = float64(capacity) / float64(max(total.Taken, 1))
	}
	for _, m := range g.members {
		s := &m.seat
		s.edge, s.lagging = total.Edge, total.Lagging && !deaf
		s.doubt, s.holders, s.policed = total.Doubt, total.Holders > 0, g.policer.found()
		if s.headroom, s.least, s.most = 0, 0, 0; told || g.capacity.full && (s.bound() || s.policed || m.last == part{}) {
			s.headroom, s.least, s.most = headroom, hoped, total.fairShare(ceiling)
		}
		if s.most != 0 && deaf {
			s.most = unlimited // the sums are stale
		}
	}
	if deaf {
		g.past = hindsight{}
	} else if g.past.note(total.Taken); g.capacity.n > 0 {
		g.settle(now, &total, capacity, told)
		g.count(now)
	}
}

// settle hands out what the fair shares leave, or takes it back, if it is this relay's turn.
func (g *Group) settle(now units.Instant, total *tally, capacity units.Bitrate, told bool) {
	moves, room := max(1, total.Members/moveOneIn), g.past.room(min(capacity, g.capacity.least()).Times(fill))
	wants := func(t tally) bool { return t.Step != 0 && t.Step <= room }
	switch next := g.played/turns + 1; {
	case total.Taken > capacity.Times(brim):
		if g.tallies.whose(g.played, func(t tally) bool { return t.Holders > 0 }) == g.self {
			g.takeBack(now, total.Taken-capacity.Times(fill), moves)
		}
	case total.Queue == fairQueue, total.Lagging:
	case !told && (!g.capacity.sure() || g.policer.found()): // too uncertain to hand out to the last
	case !told && total.Queue == unknownQueue:
		if g.played%turns == turns-1 && next%2 == 0 && g.tallies.whose(next/2, wants) == g.self {
			g.members[next/2%int64(len(g.members))].seat.witness = next
		}
	case g.tallies.whose(g.played, wants) == g.self:
		g.handOut(now, room, moves)
	}
}

// count brings this relay's own tally up to date.
func (g *Group) count(now units.Instant) {
	t := g.tallies.of(g.self)
	t.Members, t.Doubt, t.Taken, t.Hungry, t.Content, t.Holders, t.Step, t.Edge = 0, false, 0, 0, 0, 0, 0, 0
	t.Lagging = slices.ContainsFunc(g.members, func(m *Member) bool { return m.lag.holds(now) })
	for _, m := range g.members {
		if now < m.seat.counted || now.Sub(m.heard) > absent || m.needs[m.layer].Wire == 0 {
			continue
		}
		// One who has just come is about to take its fair share, and room is made for that now.
		l, demand := m.fair, m.edge(m.cap)
		if limited := !m.seat.shared && m.level.full && m.level.n >= settledAfter; limited {
			demand = min(demand, m.level.rate)
		} else {
			l = max(l, m.within(g.fair))
		}
		if m.seat.shared {
			t.Edge = max(t.Edge, m.edge(l))
		}
		if m.seat.holds() {
			l = max(l, m.seat.extra)
			t.Holders++
		}
		t.Members, t.Taken = t.Members+1, t.Taken+m.edge(l)
		t.Doubt = t.Doubt || m.seat.shared && m.unsure() || m.seat.holds() && !m.seat.confirmed || m.company.known() && m.last == part{}
		if demand > g.fair {
			t.Hungry++
		} else {
			t.Content += demand
		}
		if _, more := m.step(now); more != 0 && (t.Step == 0 || more < t.Step) {
			t.Step = more
		}
	}
}

// step returns the layer above a member's fair one and how much more it takes, or zero if
// leftovers are not for this member now.
func (m *Member) step(now units.Instant) (media.Layer, units.Bitrate) {
	l := m.needs.Above(m.fair)
	if l == media.NoLayer || l > m.cap || !m.seat.shared || m.seat.extra != media.Base || now < m.seat.spareAfter {
		return media.NoLayer, 0
	}
	return l, m.edge(l) - m.edge(m.fair)
}

// handOut lifts those who have least.
func (g *Group) handOut(now units.Instant, room units.Bitrate, moves int) {
	g.rank()
	for _, m := range g.members {
		if l, more := m.step(now); more > 0 && more <= room && moves > 0 {
			m.seat.grant(now, l)
			room, moves = room-more, moves-1
		}
	}
}

// takeBack lowers those who have most, and of them those who got it last.
func (g *Group) takeBack(now units.Instant, excess units.Bitrate, moves int) {
	g.rank()
	for _, m := range slices.Backward(g.members) {
		if m.seat.holds() && excess > 0 && moves > 0 {
			m.seat.yield(now)
			excess, moves = excess-(m.edge(m.seat.extra)-m.edge(m.fair)), moves-1
		}
	}
}

func (g *Group) rank() {
	slices.SortStableFunc(g.members, func(m, n *Member) int {
		return cmp.Or(cmp.Compare(m.fair, n.fair), cmp.Compare(m.seat.since, n.seat.since))
	})
}
