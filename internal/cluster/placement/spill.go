package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Spill returns the relays that a camera's viewers fill in turn, given its order: its own, and then the rest of that region.
func (f Fleet) Spill(origin Relay) Fleet {
	return append(Fleet{origin}, f.Near(origin.Zone).Where(func(r Relay) bool { return r.Address != origin.Address })...)
}

// Door returns the first relay of a Spill that has room, and of whose seats the camera has less than one part in so many.
// When it has that much on all of them, each takes another part. If none has room it is the first.
func (f Fleet) Door(parts int, viewersAt func(session.Address) int) Relay {
	for taken := 1; taken <= parts; taken++ {
		if r := f.First(func(r Relay) bool { return hasRoom(r) && viewersAt(r.Address) < max(1, taken*r.Weight/parts) }); r.Open {
			return r
		}
	}
	return f[0]
}

// Doors returns at most n relays of a Spill that have room, from the door on.
func (f Fleet) Doors(door session.Address, n int) Fleet {
	at := max(0, f.index(door))
	doors := slices.Concat(f[at:], f[:at]).Where(hasRoom)
	return doors[:min(len(doors), max(n, 1))]
}

// Shuffled returns the relays in a random order, in which each comes first in proportion to its free seats.
func (f Fleet) Shuffled(random *rand.Rand) Fleet {
	waits, places := make([]float64, len(f)), make([]int, len(f))
	for i, r := range f {
		waits[i], places[i] = random.ExpFloat64()/float64(max(r.Free, 1)), i
	}
	slices.SortFunc(places, func(a, b int) int { return cmp.Compare(waits[a], waits[b]) })
	shuffled := make(Fleet, len(f))
	for i, place := range places {
		shuffled[i] = f[place]
	}
	return shuffled
}

// Seats returns the relays that have room, and then all that have a seat.
func (f Fleet) Seats() Fleet { return append(f.Where(hasRoom), f.Where(hasSeat)...) }

// Seat returns where a viewer goes when no relay of a Spill has room. A seat that is kept for a failure is better
// used than the viewer sent to another region, where each frame would cross the distance twice.
// Nor does it go there for want of CPU, since the pull would cost its camera's relay more than the viewer.
func (f Fleet) Seat(rest Fleet) Relay {
	if slices.ContainsFunc(f, func(r Relay) bool { return r.Open && r.Short && r.Free > 0 }) {
		return f.First(hasSeat)
	}
	return slices.Concat(f, rest.Seats()).First(hasSeat)
}
