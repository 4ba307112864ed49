package share

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A tally carries its age. While it is fresh, all of it goes into the sums. Once it is stale, its relay may be dead, or
// may be serving on beyond a cut, and only its viewers can tell which, by coming to a relay that is heard. Until they
// do, they keep their shares. That is the same whether one relay is unheard or all are.

const (
	// A tally is stale after expiry rounds.
	expiry = 2
	// longestUnheard is how long a stale one is kept by a relay that hears others.
	longestUnheard = 5 * time.Minute
	// A plain player whose relay has died begins afresh on another within redialTakes. Later ones are newcomers.
	redialTakes = 40 * time.Second
	// fewMissing is the part of a group, one in so many, whose absence from the sums is within their error.
	fewMissing = 20
)

// vintage is what a relay notes of a tally that it has heard.
type vintage struct {
	age  int           // in rounds
	then headcount     // as it stood at that moment
	back units.Instant // when its relay was first heard again, with no tally
}

func (v *vintage) stale() bool           { return v.age > expiry }
func (v *vintage) lasted() time.Duration { return time.Duration(v.age) * round }

// headcount is the viewers in all tallies, of any age, and the sum of all moves that tallies have told of.
type headcount struct{ heads, moved int }

// absentees is what a group makes of its stale tallies.
type absentees struct {
	// census is their viewers who have not been seen since.
	census
	moved    int
	redialed int  // of them, may have begun afresh
	witness  bool // it has had a stale tally, and so need not go by others' word
	returned bool // in this round, a relay has been heard again
	lastBeat func(now units.Instant, relay session.Address) units.Instant
}

// Heed tells the group how to find when a relay was last heard, about anything.
func (g *Group) Heed(lastBeat func(now units.Instant, relay session.Address) units.Instant) {
	g.unheard.lastBeat = lastBeat
}

// HangsUp says that a member is about to Leave, and not for another relay.
func (g *Group) HangsUp(_ units.Instant, m *Member) {
	if m.seat == vacated {
		g.moves(1)
	}
	m.seat = unseated
}

// seat is whether a member has been receiving from this relay.
type seat uint8

const (
	unseated seat = iota
	seated
	vacated // it has fallen silent, and is taken to be on another
)

// track counts a member's move to or from another relay, given whether it is on this one.
func (g *Group) track(m *Member, here bool) {
	counts := m.pooled() || g.configured != 0
	switch {
	case m.group != g, here == (m.seat == seated):
	case here:
		if m.seat == vacated || counts && m.moved && m.ramps <= 2 {
			g.moves(1)
		}
		m.seat = seated
	case counts:
		g.moves(-1)
		m.seat, g.cut.vacated = vacated, g.round
	default:
		m.seat = unseated
	}
}

func (g *Group) moves(n int) {
	g.tallies.of(g.self).Moved += n
	g.unheard.moved += n
}

// file puts another relay's tally in place of its last, and reports whether it had a fresh one.
func (g *Group) file(t *tally) (followed bool) {
	u, before := &g.unheard, len(g.tallies)
	last := g.tallies.of(t.Relay)
	if followed = len(g.tallies) == before && !last.stale(); len(g.tallies) > before {
		last.Moved = t.Moved - min(max(t.Moved, 0), t.heads())
	}
	u.moved += min(max(t.Moved-last.Moved, -mostMembers), mostMembers)
	u.returned = u.returned || !followed && t.Whole > 0 && u.witness
	if g.large() {
		g.revise(last, t)
		*last = *t
	} else {
		*last = *t
		g.addUp()
	}
	last.then = headcount{g.heads, u.moved}
	return followed
}

// ageTallies begins a round, and works out who is unheard. A relay that is cut off from all the others gives none of them up.
func (g *Group) ageTallies(now units.Instant, cutOff bool) {
	var oldest *tally
	u, stale, told := &g.unheard, census{}, 0
	g.tallies = slices.DeleteFunc(g.tallies, func(t tally) bool { return t.back != 0 && u.lastBeat(now, t.Relay).Sub(t.back) > handover })
	for i := range g.tallies {
		t := &g.tallies[i]
		if t.Relay == g.self {
			continue
		}
		if t.age++; cutOff && t.age > 1 { // its viewers have no cause to redial
			t.age = int(redialTakes/round) + 1
		}
		if !t.stale() {
			told = max(told, t.Whole)
			continue
		}
		if stale.add(census{t.Claims, t.Demand.Size + t.Coming}); oldest == nil || t.age > oldest.age {
			oldest = t
		}
		if u.lastBeat != nil && t.back == 0 && now.Sub(u.lastBeat(now, t.Relay)) < round { // if no tally follows, its goodbye was lost
			t.back = u.lastBeat(now, t.Relay)
		}
	}
	if u.census = (census{}); oldest != nil {
		g.count(now)
		u.census, u.witness = stale.part(stale.heads()-g.seenSince(oldest)), true
		accounted := !g.manyUnheard() && u.heads() == u.pooled && g.total.Coming == 0
		if !cutOff && (accounted || oldest.lasted() > longestUnheard) {
			g.tallies, u.census = slices.DeleteFunc(g.tallies, func(t tally) bool { return t.stale() }), census{}
		}
	} else if told > 0 && !u.witness {
		u.pooled = max(told-g.total.Demand.Size, 0)
	}
}

// seenSince returns how many viewers have come from unheard relays since a tally, less those who may have gone to them.
func (g *Group) seenSince(t *tally) int {
	now := headcount{g.tallies.heads(), g.unheard.moved}
	moved := now.moved - t.then.moved
	if t.lasted() < redialTakes {
		g.unheard.redialed = max(now.heads-t.then.heads-moved, 0)
	} else if !g.isolated {
		g.unheard.redialed = 0
	}
	return moved + g.unheard.redialed
}

// whole returns the size of the pool, heard or not.
func (g *Group) whole() int { return g.total.Demand.Size + g.total.Coming + g.unheard.pooled }

func (g *Group) manyUnheard() bool { return fewMissing*g.unheard.pooled > g.whole() }
