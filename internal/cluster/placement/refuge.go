package placement

import (
	"cmp"
	"slices"
)

// Crowds reports whether the viewers of one zone's region would take over half of the free seats of another's.
func (f Fleet) Crowds(from, to Zone) bool {
	viewers, free := 0, 0
	for _, r := range f.Near(from) {
		viewers += r.Weight - r.Free
	}
	for _, r := range f.Near(to) {
		free += max(r.Free, 0)
	}
	return 2*viewers > free
}

// PlannedRefuge returns where some of a relay's viewers go if its whole region fails. It is the zero Relay unless they would crowd
// the next region, since the hash is otherwise better: it brings a camera to the relay that has its viewers there.
// f is in their camera's order,
// whose first other region with a seat takes them. among says where they are among the relay's viewers, from 0 to 1.
//
// The region's viewers are laid along one line, relay by relay, and the other region's free seats along another of the same
// length. Each viewer goes to the seat opposite. All relays work that out alike, so each refuge is sent the same share of its
// free seats. By the hash, a few large cameras would overfill some while others stood empty.
func (f Fleet) PlannedRefuge(primary Relay, among float64) Relay {
	abroad := f.Where(func(r Relay) bool { return hasSeat(r) && !r.Zone.Near(primary.Zone) })
	if len(abroad) == 0 || !f.Crowds(primary.Zone, abroad[0].Zone) {
		return Relay{}
	}
	viewersOf := func(r Relay) float64 { return float64(max(r.Weight-r.Free, 1)) }
	place, viewers := among*viewersOf(primary), viewersOf(primary)
	for _, r := range f.Near(primary.Zone) {
		if r.Address < primary.Address {
			place += viewersOf(r)
		}
		if r.Address != primary.Address {
			viewers += viewersOf(r)
		}
	}
	abroad, seats := abroad.Near(abroad[0].Zone), 0
	slices.SortFunc(abroad, func(a, b Relay) int { return cmp.Compare(a.Address, b.Address) })
	for _, r := range abroad {
		seats += r.Free
	}
	seat := place / viewers * float64(seats)
	for _, r := range abroad {
		if seat -= float64(r.Free); seat < 0 {
			return r
		}
	}
	return abroad[len(abroad)-1]
}
