package share

// Each loop of each relay is a party to a group, and in a large fleet nearly all have somebody in every rate group.
// A party's work must then not grow with the square of their number. See journal/bugs/cluster/a-collapse-at-159-relays.md.

// manyParties is the most for which a group adds up all tallies at each that it hears.
const manyParties = 32

func (g *Group) large() bool { return len(g.tallies) > manyParties }

// revise brings a large group's sums up to date with one party's new tally. Counts and rates stay exact.
// A flag, a least or a most can only be widened, until the next round adds everything up again.
func (g *Group) revise(old, t *tally) {
	g.heads += t.heads() - old.heads()
	if !old.stale() {
		g.total.addCounts(old, -1)
	}
	g.total.add(t)
}
