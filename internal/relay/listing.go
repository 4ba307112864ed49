package relay

import (
	"cmp"
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/cluster/presence"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Listing is one camera of the cluster.
type Listing struct {
	Name   string            `json:"name"`
	Relays []session.Address `json:"relays"` // to try in order; the first is where it publishes, unless it is hot in a cluster with zones
	media.Description
}

// Catalogue is the cameras of the whole cluster. It shares no memory with the
// relay, whose loop would stand still for tens of milliseconds if it put a
// fleet's relays in order for every camera.
type Catalogue []entry

type entry struct {
	name   string
	origin session.Address
	relays []session.Address
	video  media.Description
	fleet  placement.Fleet // those relays, if they have zones
	hot    bool
}

// Catalogue returns the cameras that the relay knows of.
func (r *Relay) Catalogue(now units.Instant) (c Catalogue) {
	usable, _ := r.cluster.Peers()
	relays := append(r.butStrangers(now, usable), r.config.Address)
	var fleet placement.Fleet
	if r.zoned() {
		fleet = r.fleet(now, relays)
	}
	for _, name := range r.cluster.Cameras() {
		if origin := r.origin(now, name); !r.lost(now, origin) {
			c = append(c, entry{name, origin, relays, r.description(now, name, origin), fleet, r.zoned() && r.hot(name)})
		}
	}
	return c
}

// Combine makes one Catalogue of those of siblings.
func Combine(parts []Catalogue) Catalogue {
	all := slices.Concat(parts...)
	slices.SortFunc(all, byName)
	return all
}

// Corrected returns the Catalogue with what some peers have just said in place of
// what was believed of them: which cameras publish to each.
func (c Catalogue) Corrected(self session.Address, said map[session.Address][]string) Catalogue {
	relays := append(without(slices.Sorted(maps.Keys(said)), self), self)
	var heard, rest Catalogue
	for _, relay := range relays {
		for _, name := range said[relay] {
			heard = append(heard, entry{name: name, origin: relay, relays: relays})
		}
	}
	for _, e := range c {
		if _, answered := said[e.origin]; !answered {
			rest = append(rest, e)
		}
	}
	return heard.With(rest)
}

// With returns the Catalogue with those cameras of another that it lacks.
func (c Catalogue) With(more Catalogue) Catalogue {
	all := slices.Concat(c, more)
	slices.SortStableFunc(all, byName)
	return slices.CompactFunc(all, func(a, b entry) bool { return a.name == b.name })
}

// Without returns the Catalogue less the cameras that publish to some relays.
func (c Catalogue) Without(relays []session.Address) Catalogue {
	return slices.DeleteFunc(slices.Clone(c), func(e entry) bool { return slices.Contains(relays, e.origin) })
}

func byName(a, b entry) int { return cmp.Compare(a.name, b.name) }

// List returns the cameras that are wanted, by name.
func (c Catalogue) List(wanted func(name string) bool) []Listing {
	listings := []Listing{}
	for _, e := range c {
		if wanted(e.name) {
			listings = append(listings, Listing{e.name, firstDistinct(routeLength, "", e.order()), e.video})
		}
	}
	return listings
}

func (e entry) order() []session.Address {
	if e.fleet == nil {
		return append([]session.Address{e.origin}, placement.Order(e.name, e.relays)...)
	}
	return e.fleet.Entrances(e.name, e.origin, e.relays[len(e.relays)-1], e.hot)
}

// Peers returns all the other relays that this one knows of, even those believed to be gone.
func (r *Relay) Peers() []session.Address {
	usable, rest := r.cluster.Peers()
	return append(usable, rest...)
}

// unreached returns the peers that do not answer, but for those that said goodbye and were not named at the start. They may be dead, or have
// cameras beyond a cut, which only a client can find out. Those that were last known to have some come first.
func (r *Relay) unreached(now units.Instant) (relays []session.Address) {
	unheard := r.cluster.Unheard(now)
	slices.SortStableFunc(unheard, func(a, b Load) int { return cmp.Compare(b.Cameras, a.Cameras) })
	for _, peer := range unheard {
		if (r.cluster.Standing(peer.Address) == presence.Member || slices.Contains(r.config.Peers, peer.Address)) && (r.outOfReach(now, peer.Address) || r.lost(now, peer.Address)) {
			relays = append(relays, peer.Address)
		}
	}
	return append(relays, slices.DeleteFunc(r.cluster.Members(), r.cluster.Knows)...)
}
