// Package placement gives each camera its own order of relays, by rendezvous
// hashing (Thaler and Ravishankar, 1998).
//
// Anyone who knows the relays finds the same order without asking. Removing a
// relay changes no other's place in any order, and sends its cameras evenly to
// all the rest.
package placement

import (
	"cmp"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Order returns the relays from the camera's first choice to its last, each once.
func Order(camera string, relays []session.Address) []session.Address {
	type scored struct {
		relay session.Address
		score uint64
	}
	ranks := make([]scored, len(relays))
	for i, relay := range relays {
		ranks[i] = scored{relay, score(camera, relay)}
	}
	slices.SortFunc(ranks, func(a, b scored) int {
		return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(a.relay, b.relay))
	})
	order := make([]session.Address, len(ranks))
	for i, rank := range ranks {
		order[i] = rank.relay
	}
	return slices.Compact(order)
}

// Loop returns which of a relay's loops carries a camera, from zero. It is the
// same on every relay, and says nothing of the camera's order of relays.
func Loop(camera string, loops int) int { return int(score(camera, "") % uint64(loops)) }

// score is FNV-1a of both names, and then SplitMix64's finaliser. FNV alone
// would leave names that differ in their last digit in much the same order.
func score(camera string, relay session.Address) uint64 {
	h := uint64(14695981039346656037)
	for _, part := range [...]string{camera, "\x00", string(relay)} {
		for i := range len(part) {
			h = (h ^ uint64(part[i])) * 1099511628211
		}
	}
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}
