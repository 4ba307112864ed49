package share

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// A common address is a hint that viewers share a bottleneck, and no more: a carrier's
// NAT puts strangers behind one, each on a link of its own.

const (
	// populous is how many viewers an address must have to be taken for a carrier's. Fewer are most likely a household.
	populous = 8
	// A session that has sent no report for so long may be that of a page which has been loaded again.
	quiet = 400 * time.Millisecond
	// A thumbnail has said what it is within so long of joining.
	wishTakes = time.Second
	// So many changes of wish are announced at once in a round. The rest wait for its tally.
	mostWishes = 16
)

// passive reports whether the member competes with nobody: it is a thumbnail, or it has fallen silent.
func (m *Member) passive(now units.Instant) bool {
	return m.thumbnail || m.heard != 0 && now.Sub(m.heard) > quiet && m.ramps > 0 && !m.established()
}

// company returns how many at the address may compete for a link, and how many more sessions it has.
func (g *Group) company(now units.Instant) (active, passive int) {
	for t := range g.tallies.fresh {
		if t.Relay != g.self {
			active, passive = active+t.Members-t.Thumbnails, passive+t.Thumbnails
		}
	}
	for _, m := range g.members {
		if m.passive(now) {
			passive++
		} else if active++; active > 2 {
			break
		}
	}
	return active, passive
}

// introduce has the first members take each other for neighbours, until they know better.
// One picture among thumbnails has none: to it they are like other constant traffic.
func (g *Group) introduce(now units.Instant) {
	if g.byRate || g.introduced && (g.named || g.large()) {
		return
	}
	switch active, passive := g.company(now); {
	case !g.introduced && (g.named || active > 1 && !g.mayBeItself(active)):
		g.introduced, g.introducedAt = true, now
		for m := range g.each {
			m.sharing.introduce()
		}
	case g.introduced && !g.isolated && active == 1 && (passive > 0 || len(g.tallies) == 1) && !g.link.Capacity.Full:
		g.estrange()
	}
}

// noticeWish tells all of the group at once if the member has become a thumbnail, or ceased to be one.
func (m *Member) noticeWish(now units.Instant, thumbnail bool) {
	g, changed := m.group, thumbnail != m.thumbnail
	if m.thumbnail = thumbnail; g == nil || g.named || g.byRate {
		return
	}
	if own := g.tallies.of(g.self); changed && g.wishes < mostWishes {
		g.wishes++
		own.Members, own.Thumbnails = len(g.members), 0
		for _, n := range g.members {
			if n.thumbnail {
				own.Thumbnails++
			}
		}
		g.publish()
	}
	if changed || g.introduced && m.ramps <= 2 {
		g.introduce(now)
	}
}

// tentative reports whether the member's only neighbour has just come, and may yet prove to be a thumbnail.
func (m *Member) tentative(now units.Instant) bool {
	if !m.addressed() || m.group.named || now.Sub(m.group.introducedAt) > wishTakes {
		return false
	}
	active, _ := m.group.company(now)
	return active <= 2
}

// mayBeItself reports whether the only neighbour of a viewer who has just failed over may be that
// very viewer, still counted where it was. One that brought a Proof goes by that instead.
func (g *Group) mayBeItself(company int) bool {
	return len(g.members) == 1 && g.members[0].moved && g.members[0].new() && company == 2
}

// withdraw takes the introduction back from a member who is left alone before a ramp has borne
// it out. The other may have been the same viewer, on a relay that it had just left.
func (g *Group) withdraw(members int) {
	if !g.introduced || g.named || g.isolated || members != 1 {
		g.accompanied = g.round
	}
	if g.round-g.accompanied >= rounds { // a newcomer is not counted until it has a picture
		g.estrange()
	}
}

func (g *Group) estrange() {
	g.introduced = false
	for m := range g.each {
		if !m.established() && !m.sharing.resumed {
			m.sharing.doubt(0)
		}
	}
}

func (g *Group) populous() bool { return !g.named && !g.byRate && g.total.Members >= populous }

// unproven reports whether the address may yet be a carrier's, since most of its viewers have not read a ramp
// alike. The first few may do so by chance. Until then each goes by its own readings. A pair is trusted until it differs.
func (g *Group) unproven() bool {
	return !g.named && !g.byRate && !g.link.Quorate && (g.total.Members-g.total.Thumbnails > 2 || g.link.Disputed)
}

// undecided reports whether that is so of a few. Not even those who have read alike are then allotted layers.
func (g *Group) undecided() bool { return g.unproven() && !g.populous() }

// trusted reports whether the member is taken to be behind its group's link. Others pad at the ramp's own
// rate: in proportion to their layers they would read alike on links of their own, or stop short of any limit.
// Many who have read alike outweigh one dissent. Behind a fair queue, one who padded otherwise would never read as they do.
func (m *Member) trusted() bool {
	g := m.group
	return m.established() || !g.unproven() && (g.named || g.populous() || m.dissents == 0) && (!g.byRate || m.sharing.resumed)
}

// carrier reports whether most viewers at the address have found their links to be their own. It
// then says nothing of a newcomer, and the few whose links happen to be alike are no majority.
func (g *Group) carrier() bool { return g.populous() && 2*g.total.Alone > g.total.Members }

// addressed reports whether other viewers have the member's address.
func (s *membership) addressed() bool { return s.group != nil && s.group.introduced }
