package placement

import (
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Route returns origin, and then the first others of the camera's [Order], n in all. It does not sort the rest. No relay may be given twice.
func Route(camera string, origin session.Address, relays []session.Address, n int) []session.Address {
	route, scores := append(make([]session.Address, 0, n+1), origin), make([]uint64, 1, n+1)
	for _, relay := range relays {
		s, at := score(camera, relay), len(route)
		for at > 1 && s > scores[at-1] {
			at--
		}
		if at < n && relay != origin {
			kept := min(len(route)+1, n)
			route, scores = slices.Insert(route, at, relay)[:kept], slices.Insert(scores, at, s)[:kept]
		}
	}
	return route
}
