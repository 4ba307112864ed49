package relay

import (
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
type Catalogue struct {
	names   []string
	origins []session.Address
	relays  []session.Address
}

// Catalogue returns the cameras that the relay knows of.
func (r *Relay) Catalogue(now units.Instant) Catalogue {
	usable, _ := r.cluster.Peers()
	c := Catalogue{names: r.cluster.Cameras(), relays: append(usable, r.config.Address)}
	for _, name := range c.names {
		c.origins = append(c.origins, r.origin(now, name))
	}
	return c
}

// List returns the cameras that are wanted, by name.
func (c Catalogue) List(wanted func(name string) bool) []Listing {
	listings := []Listing{}
	for i, name := range c.names {
		if wanted(name) {
			order := append([]session.Address{c.origins[i]}, placement.Order(name, c.relays)...)
			listings = append(listings, Listing{name, firstDistinct(routeLength, "", order)})
		}
	}
	return listings
}
