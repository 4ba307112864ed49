package relay

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Listing is one camera of the cluster.
type Listing struct {
	Name   string            `json:"name"`
	Relays []session.Address `json:"relays"` // to try in order; the first is where it publishes, unless it is hot or in another region
	media.Description
	// ContestedUnknown says that a silent relay or edge may have a second publisher, or that there lately was one. It is never set beside Contested.
	ContestedUnknown bool `json:"contested_unknown,omitempty"`
}

// Catalogue is the cameras of the whole cluster, and where to send their viewers. Any goroutine may read it.
type Catalogue struct {
	cluster.Catalogue
	lister session.Address
	fleet  placement.Fleet // the Relays, if they have zones
	// outranked names an edge's publishers of which the cluster's list knows nothing, by camera.
	outranked      map[string]string
	clusterInDoubt bool // it is an edge's
}

// Catalogue returns the cameras that the relay knows of. It knows more once cluster.Node.Refresh is done.
func (r *Relay) Catalogue(now units.Instant) Catalogue {
	c := Catalogue{Catalogue: r.cluster.Catalogue(now, r.Statement(now)), lister: r.config.Address}
	if r.zoned() {
		c.fleet = r.fleet(now, c.Relays)
	}
	if r.isEdge() {
		c.outranked, c.clusterInDoubt = r.outrankedCameras(now), r.clusterInDoubt(now)
	}
	return c
}

// Page is cluster.Catalogue.Page, as clients are told it.
func (c Catalogue) Page(after string, limit int, wanted func(name string) bool) (listings []Listing, more bool) {
	page, more := c.Catalogue.Page(after, limit, wanted)
	listings = make([]Listing, len(page))
	route := c.router()
	for i, at := range page {
		if rival, ok := c.outranked[at.Camera]; ok {
			at.Video.Contested, at.Video.Rival = true, rival
		}
		hidden := c.Silence.MayHide(at.Camera) || c.Disputed(at.Camera) || c.clusterInDoubt
		listings[i] = Listing{at.Camera, route(at), at.Video, hidden && !at.Video.Contested}
	}
	return listings, more
}

// router returns what gives each camera its relays.
func (c Catalogue) router() func(cluster.Location) []session.Address {
	if c.fleet == nil {
		return func(at cluster.Location) []session.Address {
			if at.Doors > 0 { // a crowd's first offers are spread as its requests for lists are
				return placement.Route(string(c.lister), c.lister, c.Relays, routeLength)
			}
			return placement.Route(at.Camera, at.Relay, c.Relays, routeLength)
		}
	}
	entrances := c.fleet.Entrances(c.lister)
	return func(at cluster.Location) []session.Address {
		return firstDistinct(routeLength, "", entrances.Of(at.Camera, at.Relay, at.Door != "" || at.Doors > 0, routeLength))
	}
}
