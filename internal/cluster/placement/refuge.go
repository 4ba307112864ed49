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

// Refuges is where a relay's viewers go if its whole region fails, and they would crowd the next. The hash is
// otherwise better: it brings a camera to the relay that has its viewers there.
//
// The region's viewers are laid along one line, relay by relay, and the other region's free seats along another of the same
// length. Each viewer goes to the seat opposite. All relays work that out alike, so each refuge is sent the same share of its
// free seats. By the hash, a few large cameras would overfill some while others stood empty.
type Refuges struct {
	from, length float64          // the relay's stretch of its region's line, which is from 0 to 1
	lines        map[string]*line // of each other region that has a seat
}

// line is a region's free seats. It has none if the region would not be crowded.
type line struct {
	relays Fleet // by address
	seats  []int // of each relay, with those before it
}

// Refuges returns those of one relay.
func (f Fleet) Refuges(primary Relay) Refuges {
	viewersOf := func(r Relay) float64 { return float64(max(r.Weight-r.Free, 1)) }
	before, viewers := 0.0, viewersOf(primary)
	for _, r := range f.Near(primary.Zone) {
		if r.Address < primary.Address {
			before += viewersOf(r)
		}
		if r.Address != primary.Address {
			viewers += viewersOf(r)
		}
	}
	plan := Refuges{before / viewers, viewersOf(primary) / viewers, map[string]*line{}}
	abroad := f.Where(func(r Relay) bool { return hasSeat(r) && !r.Zone.Near(primary.Zone) })
	slices.SortFunc(abroad, func(a, b Relay) int { return cmp.Compare(a.Address, b.Address) })
	for _, first := range abroad {
		if plan.lines[first.Zone.Region()] != nil {
			continue
		}
		l, seats := new(line), 0
		if f.Crowds(primary.Zone, first.Zone) {
			l.relays = abroad.Near(first.Zone)
		}
		for _, r := range l.relays {
			seats += r.Free
			l.seats = append(l.seats, seats)
		}
		plan.lines[first.Zone.Region()] = l
	}
	return plan
}

// Any reports whether some region would be crowded.
func (p Refuges) Any() bool {
	for _, l := range p.lines {
		if len(l.relays) > 0 {
			return true
		}
	}
	return false
}

// Planned returns the refuge of some viewers, or the zero Relay. regions is their camera's order, whose first other
// region with a seat takes them. among says where they are among the relay's viewers, from 0 to 1.
func (p Refuges) Planned(regions []string, among float64) Relay {
	next := slices.IndexFunc(regions, func(region string) bool { return p.lines[region] != nil })
	if next < 0 || len(p.lines[regions[next]].relays) == 0 {
		return Relay{}
	}
	l := p.lines[regions[next]]
	last := len(l.seats) - 1
	at, _ := slices.BinarySearch(l.seats, 1+int((p.from+among*p.length)*float64(l.seats[last])))
	return l.relays[min(at, last)]
}
