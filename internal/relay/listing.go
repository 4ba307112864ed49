package relay

import (
	"cmp"
	"slices"

	"github.com/steadycast/steadycast/internal/placement"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// Listing is one camera of the cluster.
type Listing struct {
	Name   string            `json:"name"`
	Relays []session.Address `json:"relays"` // to try in order; the first is where it publishes
}

// Catalogue is the cameras of the whole cluster. It shares no memory with the
// relay, whose loop would stand still for tens of milliseconds if it put a
// fleet's relays in order for every camera.
type Catalogue []entry

type entry struct {
	name   string
	origin session.Address
	relays []session.Address
}

// Catalogue returns the cameras that the relay knows of.
func (r *Relay) Catalogue(now units.Instant) (c Catalogue) {
	usable, _ := r.cluster.Peers()
	relays := append(usable, r.config.Address)
	for _, name := range r.cluster.Cameras() {
		c = append(c, entry{name, r.origin(now, name), relays})
	}
	return c
}

// Combine makes one Catalogue of those of siblings.
func Combine(parts []Catalogue) Catalogue {
	all := slices.Concat(parts...)
	slices.SortFunc(all, func(a, b entry) int { return cmp.Compare(a.name, b.name) })
	return all
}

// List returns the cameras that are wanted, by name.
func (c Catalogue) List(wanted func(name string) bool) []Listing {
	listings := []Listing{}
	for _, e := range c {
		if wanted(e.name) {
			order := append([]session.Address{e.origin}, placement.Order(e.name, e.relays)...)
			listings = append(listings, Listing{e.name, firstDistinct(routeLength, "", order)})
		}
	}
	return listings
}
