package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Relay is what placement by zone knows of one.
type Relay struct {
	Address session.Address
	Zone    Zone
	Weight  int  // its seats
	Open    bool // clients may be sent there
	Short   bool // of CPU, so that its free seats are only for those who already stand by there
	// Free is how many more viewers it can carry, and Room how many it can while keeping seats for the worst zone.
	Free, Room int
}

// Fleet is some relays, best first.
type Fleet []Relay

// Rank puts relays in a camera's order: region by region as listed, with any other region last, and within each
// by the hash, so that each relay comes first for cameras in proportion to its Weight (Schindelhauer and Schomaker, 2005).
// Among equal relays that is the order of [Order], which is all that a client can work out.
func Rank(camera string, relays Fleet, regions []string) Fleet {
	return Best(camera, relays, regions, len(relays))
}

// Best returns the first n of Rank, and does not sort the rest.
func Best(camera string, relays Fleet, regions []string, n int) Fleet {
	type scored struct {
		*Relay
		region int
		wait   float64 // exponential, at the rate of Weight
	}
	compare := func(a, b scored) int {
		return cmp.Or(a.region-b.region, cmp.Compare(a.wait, b.wait), cmp.Compare(a.Address, b.Address))
	}
	ranks := make([]scored, 0, n+1)
	for i, r := range relays {
		region := slices.Index(regions, r.Zone.Region())
		if region < 0 {
			region = len(regions)
		}
		uniform := (float64(score(camera, r.Address)>>12) + 0.5) / (1 << 52)
		s := scored{&relays[i], region, -math.Log(uniform) / float64(max(r.Weight, 1))}
		if len(ranks) < n || compare(s, ranks[n-1]) < 0 {
			at, _ := slices.BinarySearchFunc(ranks, s, compare)
			ranks = slices.Insert(ranks, at, s)[:min(len(ranks)+1, n)]
		}
	}
	order := make(Fleet, len(ranks))
	for i, rank := range ranks {
		order[i] = *rank.Relay
	}
	return order
}

// Addresses returns those of the relays, in order.
func (f Fleet) Addresses() []session.Address {
	addresses := make([]session.Address, len(f))
	for i, r := range f {
		addresses[i] = r.Address
	}
	return addresses
}

// First returns the first relay that passes the first test, or failing that the next test, or else the zero Relay.
func (f Fleet) First(tests ...func(Relay) bool) Relay {
	for _, test := range tests {
		if i := slices.IndexFunc(f, test); i >= 0 {
			return f[i]
		}
	}
	return Relay{}
}

// Where returns the relays that pass a test, in order.
func (f Fleet) Where(test func(Relay) bool) Fleet {
	var places [256]int // on the stack for most fleets, so that the one copy is of just the size needed
	passing := places[:0]
	for i := range f {
		if test(f[i]) {
			passing = append(passing, i)
		}
	}
	passed := make(Fleet, len(passing))
	for i, place := range passing {
		passed[i] = f[place]
	}
	return passed
}

// Near returns the open relays of a zone's region.
func (f Fleet) Near(zone Zone) Fleet {
	return f.Where(func(r Relay) bool { return r.Open && r.Zone.Near(zone) })
}

// Has reports whether a relay is among them.
func (f Fleet) Has(relay session.Address) bool { return f.index(relay) >= 0 }

func (f Fleet) index(relay session.Address) int {
	return slices.IndexFunc(f, func(r Relay) bool { return r.Address == relay })
}

func hasRoom(r Relay) bool { return r.Open && r.Room > 0 }
func hasSeat(r Relay) bool { return r.Open && r.Free > 0 && !r.Short }
func isOpen(r Relay) bool  { return r.Open }
