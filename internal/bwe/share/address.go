package share

// A common address is a hint that viewers share a bottleneck, and no more: a carrier's
// NAT puts strangers behind one, each on a link of its own.

// populous is how many viewers an address must have to be taken for a carrier's. Fewer are most likely a household.
const populous = 8

// introduce has the first members take each other for neighbours, until they know better.
func (g *Group) introduce() {
	if !g.introduced && !g.byRate && (g.named || g.tallies.sum().Members > 1 && !g.mayBeItself()) {
		g.introduced = true
		for m := range g.each {
			m.sharing.introduce()
		}
	}
}

// mayBeItself reports whether the only neighbour of a viewer who has just failed over may be that
// very viewer, still counted where it was. One that brought a Proof goes by that instead.
func (g *Group) mayBeItself() bool {
	return len(g.members) == 1 && g.members[0].moved && g.members[0].new() && g.tallies.sum().Members == 2
}

// withdraw takes the introduction back from a member who is left alone before a ramp has borne
// it out. The other may have been the same viewer, on a relay that it had just left.
func (g *Group) withdraw(members int) {
	if !g.introduced || g.named || g.isolated || members != 1 {
		g.accompanied = g.round
	}
	if g.round-g.accompanied < rounds { // a newcomer is not counted until it has a picture
		return
	}
	g.introduced = false
	for m := range g.each {
		if !m.established() && !m.sharing.resumed {
			m.sharing.doubt(0)
		}
	}
}

func (g *Group) populous() bool { return !g.named && !g.byRate && g.total.Members >= populous }

// unproven reports whether the address may yet be a carrier's, since most of its viewers have not
// read a ramp alike. The first few may do so by chance. Until then each goes by its own readings.
func (g *Group) unproven() bool { return g.populous() && !g.link.Quorate }

// carrier reports whether most viewers at the address have found their links to be their own. It
// then says nothing of a newcomer, and the few whose links happen to be alike are no majority.
func (g *Group) carrier() bool { return g.populous() && 2*g.total.Alone > g.total.Members }

// addressed reports whether other viewers have the member's address.
func (s *membership) addressed() bool { return s.group != nil && s.group.introduced }
