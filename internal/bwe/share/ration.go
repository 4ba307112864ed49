package share

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A stated capacity is for all the video at a site, and the pool is only those whom ramps have shown
// to be behind one queue. So the rest are counted against it too, and each who has a choice gets a ration.

// claims is what the pool's sums leave out. Its rates are as a demand's.
type claims struct {
	// Fixed is for the members who have no choice of layer, and Outside for the others who are not in the pool.
	Fixed   upgrades `json:"fixed,omitzero"`
	Outside upgrades `json:"outside,omitzero"`
	// Slow are those, in the pool or not, whose links carry less than an equal part.
	Slow upgrades `json:"slow,omitzero"`
	// Over is how many have more than their ration.
	Over int `json:"over,omitempty"`
}

func (c *claims) add(d claims) {
	c.Fixed.add(d.Fixed)
	c.Outside.add(d.Outside)
	c.Slow.add(d.Slow)
	c.Over += d.Over
}

// census is everybody at a site, in one round.
type census struct {
	claims
	pooled int
}

func (t *tally) census() census { return census{t.Claims, t.Demand.Size} }

func (c census) choosers() int { return c.pooled + c.Outside.Steps }
func (c census) heads() int    { return c.choosers() + c.Fixed.Steps }

func (c *census) add(d census) {
	c.claims.add(d.claims)
	c.pooled += d.pooled
}

// part returns so many of its heads, of each kind in proportion.
func (c census) part(heads int) census {
	of := func(u upgrades) upgrades {
		steps := u.Steps * max(heads, 0) / max(c.heads(), 1)
		return upgrades{steps, u.Rate.Times(float64(steps) / float64(max(u.Steps, 1)))}
	}
	p := census{claims: claims{Fixed: of(c.Fixed), Outside: of(c.Outside), Slow: of(c.Slow)}}
	p.pooled = max(heads, 0) - p.heads()
	return p
}

// rations is how a group divides a stated capacity.
type rations struct {
	past   [2 * rounds]census // of the last few rounds
	all    census
	relays func(now units.Instant) int
	// equal is the part of each who has a choice, and most is that with what the slow ones leave.
	equal, most units.Bitrate
}

// ration is what a member may have by a stated capacity, while its group allots it no layer.
type ration struct {
	rationed bool
	most     media.Layer
	// lowerAt is its turn to give up a layer above that, or zero.
	lowerAt units.Instant
	// ceiling holds though its group allots its layer: see setCeilings.
	ceiled  bool
	ceiling media.Layer
}

// takeCensus decides whom the capacity is for. A viewer between two relays is in no tally, so it goes by the fullest of the last rounds.
func (g *Group) takeCensus() {
	r := &g.rations
	copy(r.past[1:], r.past[:])
	r.past[0] = g.total.census()
	r.past[0].add(g.unheard.census)
	r.all = r.past[0]
	for _, c := range r.past {
		if c.heads() > r.all.heads() {
			r.all = c
		}
	}
	choosers := r.all.choosers() + g.unremembered()
	free := max(g.configured-r.all.Fixed.Rate, 0)
	r.equal = free / units.Bitrate(max(choosers, 1))
	r.most = max(r.equal, (free-r.all.Slow.Rate)/units.Bitrate(max(choosers-r.all.Slow.Steps, 1)))
}

// CountRelays tells the group how to find how many relays may be serving, this one included.
func (g *Group) CountRelays(relays func(now units.Instant) int) { g.rations.relays = relays }

// setCeilings is for a relay that never had a census. Those who come to it from another have left others behind, or
// on a third, and it cannot tell how many. So they keep to what they brought, or else to this relay's part of the capacity.
func (g *Group) setCeilings(now units.Instant) {
	relays := 0
	if g.uncounted() && g.rations.relays != nil {
		relays = g.rations.relays(now)
	}
	for m := range g.each {
		if m.ceiled = relays > 1 && m.moved && m.sharing.resumed; m.ceiled {
			m.ceiling = max(m.brought, m.layer, m.affords(g.configured/units.Bitrate(relays*len(g.members))))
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

// leftForPool returns what the others leave of a stated capacity. It is never zero, which would say that it is unknown.
func (g *Group) leftForPool() units.Bitrate {
	c := &g.rations.all
	free := g.configured - c.Fixed.Rate
	if c.Outside.Steps > 0 {
		counted := g.shares() / float64(max(c.pooled, 1))
		if !g.perHead() { // shares go on counting, for a while, those who have just left the pool
			counted = max(counted, 1)
		}
		free = min(free, (free - c.Outside.Rate).Times(counted))
	}
	if g.perHead() { // the pool's size is not known
		free = min(free, g.rations.most.Times(g.shares()))
	}
	return max(free, min(units.Kbps.Times(g.shares()), g.configured))
}

// giveRations sets every member's. One who has more keeps it until others need the room, and then they take turns.
func (g *Group) giveRations(now units.Instant) {
	g.count(now)
	g.takeCensus()
	g.setCeilings(now)
	r, c := &g.rations, &g.total.Claims
	pool := max(g.total.Demand.Reserved, r.equal*units.Bitrate(r.all.pooled))
	needed := pool+r.all.Fixed.Rate+max(c.Outside.Rate, r.all.Outside.Rate) > g.configured.Times(highWater)
	place := g.tallies.before(g.self).sum().Claims.Over
	for m := range g.each {
		if m.rationed, m.most = true, m.affords(r.of(m)); g.isolated { // the slow ones may have stopped being so
			m.most = min(m.most, max(m.layer, m.affords(r.equal)))
		}
		switch {
		case !r.exceeded(m) || !needed || m.allotted():
			m.most, m.lowerAt = max(m.most, m.layer), 0
		case m.lowerAt == 0:
			m.lowerAt = now.Add(pace(r.all.heads()) * time.Duration(place))
			fallthrough
		default:
			place++
		}
	}
}

// of returns the part that a member may climb by.
func (r *rations) of(m *Member) units.Bitrate {
	if r.slow(m) {
		return r.equal
	}
	return r.most
}

func (r *rations) slow(m *Member) bool { return m.limited() && m.level.Rate < r.equal }

func (r *rations) exceeded(m *Member) bool {
	return m.layer > m.affords(r.of(m).Times(highWater))
}

// cost returns what a layer takes of a stated capacity. Its edge is more if its keyframes must go fast, but that is the link's affair.
func (m *Member) cost(l media.Layer) units.Bitrate { return m.needs[l].Wire.Times(1 / selector.Share) }

// affords returns the highest layer that a part of it pays for.
func (m *Member) affords(part units.Bitrate) media.Layer {
	l := max(m.needs.Highest(media.Base), media.Base)
	for up := m.needs.Above(l); up != media.NoLayer && up <= m.cap && m.cost(up) <= part; up = m.needs.Above(up) {
		l = up
	}
	return l
}

// limited reports whether ramps have found where the member's link ends. Beside TCP they cannot.
func (m *Member) limited() bool { return m.level.Full && !m.download.running && !m.last.Standing }

// count adds one member. Room is kept for the layer that it may climb to.
func (c *claims) count(m *Member, r *rations) {
	if !m.hasChoice() {
		c.Fixed.add(upgrades{1, m.cost(m.layer)})
		return
	}
	part := r.of(m)
	if m.limited() {
		part = min(part, m.level.Rate)
	}
	claim := upgrades{1, m.cost(max(m.layer, m.affords(part)))}
	if r.slow(m) {
		c.Slow.add(claim)
	}
	if !m.pooled() {
		c.Outside.add(claim)
	}
	if !m.allotted() && r.exceeded(m) {
		c.Over++
	}
}

// AtStatedSite reports whether the operator has stated the capacity of the member's site.
func (m *Member) AtStatedSite() bool { return m.group != nil && m.group.configured != 0 }

// keepToRation returns the highest layer that a stated capacity allows the member, and plans for none above it.
func (m *Member) keepToRation(now units.Instant) media.Layer {
	if !m.rationed || m.allotted() {
		return media.MaxLayers - 1
	}
	most := m.most
	if m.lowerAt == 0 || now < m.lowerAt {
		most = max(most, m.layer)
	} else {
		m.passedOverUntil = now.Add(passedOver)
	}
	m.fair, m.next = min(m.fair, most), min(m.next, most)
	return most
}
