package share

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Ramps find a link's end without the Bus, but never a stated capacity that is less. Only counting does.
// So a relay that is apart from the rest keeps the site's last census up to date with what it sees for itself.

// turnover is what has happened at a site with a stated capacity, since the Bus went.
type turnover struct {
	// all and pool are those who have hung up on this relay. One who only falls silent may be on another.
	all, pool departures
	// filled says that a ramp has found the link full. Other relays' members have then found so too, and give way.
	filled bool
	// least is the smallest that the pool has been. The link carried so many, so those who came later take nothing off its capacity when they go.
	least float64
}

// departures is so many members, of whom some had begun here.
type departures struct{ heads, begun int }

func (d *departures) add(m *Member) {
	if d.heads++; m.added() {
		d.begun++
	}
}

// size returns how many there are of a whole, given how many had begun here then, and have now.
func (d departures) size(whole, begunThen, begun int) int {
	return whole + max(begun+d.begun-begunThen, 0) - d.heads
}

// apart reports whether the group has a stated capacity to keep, and no sums to keep it by.
func (g *Group) apart() bool { return g.isolated && g.configured != 0 }

// CountRelays tells the group how to find how many relays may be serving, this one included.
func (g *Group) CountRelays(relays func(now units.Instant) int) { g.rations.relays = relays }

// HangsUp says that a member is about to Leave, and not for another relay.
func (g *Group) HangsUp(now units.Instant, m *Member) {
	if !g.apart() || !m.present(now) && now.Sub(m.heard) <= absent { // one that has had no picture was never counted
		return
	}
	g.cut.turnover.all.add(m)
	if !m.pooled() || g.cut.whole <= 1 || g.cut.resized || g.lastSize <= 1 {
		return
	}
	g.cut.turnover.pool.add(m)
	if t := &g.cut.turnover; !g.obeysOperator() && g.lastSize-1 < t.least { // it is for ramps to say what the link now has for each
		g.link.scale((g.lastSize - 1) / g.lastSize)
		t.least = g.lastSize - 1
	}
	g.lastSize--
}

// resizeApart takes a new size of the pool. Those who have only come back into it were on the link all along, so they make no share smaller.
func (g *Group) resizeApart(size int) {
	was, back := g.lastSize, 0
	for m := range g.each {
		if m.counted && !m.sized && m.ramps > settlingRamps {
			back++
		}
		m.sized = m.counted
	}
	g.lastSize = float64(max(size, g.tallies.of(g.self).Demand.Size, 1)) // some may have begun elsewhere since, and moved here
	if grown := min(float64(back), g.lastSize-was); grown > 0 {
		g.link.scale((was + grown) / was)
		g.cut.turnover.least += grown
	}
}

// scale has what ramps have read of one share be that of more or fewer shares.
func (b *bottleneck) scale(factor float64) {
	b.Capacity.Scale(factor)
	b.Newest, b.Onset = min(b.Newest.Times(factor), ramp.Unlimited), b.Onset.Times(factor)
}

// added reports whether the member made its group larger by coming. At a site with a stated capacity so
// did one who brought a Proof from its last camera, since it was taken off when it hung up on that.
func (m *Member) added() bool {
	if m.group.configured != 0 {
		return !m.moved
	}
	return m.begunHere()
}

// here returns how many of the members that this relay counts began on it, and how many have come from others.
func (g *Group) here(now units.Instant) (begun, moved int) {
	for m := range g.each {
		if m.present(now) && m.added() {
			begun++
		} else if m.present(now) {
			moved++
		}
	}
	return begun, moved
}

// updated returns the last census with this relay's members as they are now. Those who are elsewhere are taken to be as they were.
func (g *Group) updated(now units.Instant, last, own census) census {
	r, t := &g.rations, &g.cut.turnover
	begun, _ := g.here(now)
	elsewhere := max(t.all.size(last.heads(), r.begun, begun)-own.heads(), 0)
	like := last.without(r.own)
	if like.heads() < elsewhere { // some of this relay's have joined them
		like = last
	}
	rest := like.part(min(elsewhere, like.heads()))
	if t.filled = t.filled || g.link.Capacity.Limited(); t.filled {
		rest.Outside.Rate = min(rest.Outside.Rate, r.equal*units.Bitrate(rest.Outside.Steps))
	}
	if own.Slow.Steps >= r.own.Slow.Steps { // a crowd that has grown elsewhere makes everybody seem slow
		own.Slow = r.own.Slow
	}
	own.add(rest.claims)
	own.pooled += rest.pooled
	return own
}

func (c census) without(d census) census {
	less := func(a, b upgrades) upgrades {
		if a.Steps <= b.Steps {
			return upgrades{}
		}
		return upgrades{a.Steps - b.Steps, max(a.Rate-b.Rate, 0)}
	}
	return census{claims{Fixed: less(c.Fixed, d.Fixed), Outside: less(c.Outside, d.Outside), Slow: less(c.Slow, d.Slow)}, max(c.pooled-d.pooled, 0)}
}

// part returns so many of its heads, of each kind in proportion.
func (c census) part(heads int) census {
	of := func(u upgrades) upgrades {
		if u.Steps == 0 {
			return upgrades{}
		}
		steps := u.Steps * heads / max(c.heads(), 1)
		return upgrades{steps, u.Rate.Times(float64(steps) / float64(u.Steps))}
	}
	p := census{claims: claims{Fixed: of(c.Fixed), Outside: of(c.Outside), Slow: of(c.Slow)}}
	p.pooled = heads - p.heads()
	return p
}

// setCeilings is for a relay that never had a census. Those who come to it from another have left others behind, or
// on a third, and it cannot tell how many. So they keep to what they brought, with the room of those who hang
// up, or else to this relay's part of the capacity.
func (g *Group) setCeilings(now units.Instant) {
	r, gone := &g.rations, g.cut.turnover.all
	blind := g.apart() && !g.cut.resized && r.past[0].heads() == 0 && r.relays != nil
	var moved, relays int
	if blind {
		_, moved = g.here(now)
		relays = r.relays(now)
	}
	for m := range g.each {
		if m.ceiled = blind && relays > 1 && m.moved && m.sharing.resumed; m.ceiled {
			part := m.cost(m.brought).Times(1 + float64(gone.heads-gone.begun)/float64(max(moved, 1)))
			m.ceiling = max(m.brought, m.layer, m.affords(max(part, g.configured/units.Bitrate(relays*len(g.members)))))
		}
	}
}

// keepToCeiling returns the member's, and plans for no layer above it.
func (m *Member) keepToCeiling() media.Layer {
	if !m.ceiled {
		return media.MaxLayers - 1
	}
	m.fair, m.next = min(m.fair, m.ceiling), min(m.next, m.ceiling)
	return m.ceiling
}
