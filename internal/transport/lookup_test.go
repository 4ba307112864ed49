package transport

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/steadycast/steadycast/internal/transport/link"
)

func TestTheCacheOfRoutesAlwaysAgreesWithTheirMap(t *testing.T) {
	e, r := offline(Now(), nil), rand.New(rand.NewPCG(1, 1))
	links := []link.Link{new(trainLog), new(trainLog)}
	for range 10_000 {
		route := link.Route{Link: links[r.IntN(2)], Addr: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(r.IntN(8)))}
		switch r.IntN(6) {
		case 0:
			e.setRoute(route, nil)
		case 1:
			e.setRoute(route, &path{Route: route})
		default:
			if got, want := e.route(route), e.routes[route]; got != want {
				t.Fatalf("%v is taken for %p, not %p", route.Addr, got, want)
			}
		}
	}
}
