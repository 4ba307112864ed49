package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Viewers stay in their own region, and a camera's layers cross to it once. Each relay there that has its viewers, or
// their standbys, keeps a pull to the camera's relay open, since a handshake from so far away takes up to a second. That relay
// names one of them the region's head. The others take their layers from the head, and ask for none from afar while it flows.

const (
	// redialEvery is how often a pull that is only kept ready is dialled again.
	redialEvery = time.Second
	// lastMile is what a viewer near a head needs of the deadline, and onwardStep keeps a publisher from being told of each millisecond.
	lastMile, onwardStep = 80 * time.Millisecond, 20 * time.Millisecond
)

// heads is a camera's part in that.
type heads struct {
	head      *upstream // the pull from this region's head, while it flows
	headSince units.Instant
	refuge    session.Address                   // as the camera's relay last named it
	readied   map[session.Address]units.Instant // when each was last dialled
	onward    time.Duration                     // what the furthest region needs of the deadline
}

func (r *Relay) far(relay session.Address) bool {
	return !r.zoneOf(relay).Near(r.config.Zone) || r.outside(relay)
}

// regional reports whether the relay knows of other regions.
func (m *machine) regional() bool {
	return slices.ContainsFunc(m.regions.nearest, func(region string) bool { return region != "" && region != m.config.Zone.Region() })
}

// reviewHead keeps open the pulls of a camera that publishes in another region, and says which of them carry video.
func (c *camera) reviewHead(now units.Instant) {
	r, direct, was := c.r, c.direct(now), c.head
	c.head, c.video.Haul = nil, 0
	if r.isEdge() {
		c.reviewEdgePull(now)
	} else if origin := c.origin(now); r.zoned() && r.far(origin) && (c.needed(now) || c.audience > 0 && len(c.sources) == 0) {
		c.keepReady(now, origin)
		c.video.Haul = r.distance(origin)
		switch {
		case !c.needed(now):
		case direct == nil:
			if r.far(c.refuge) && !c.hears(now, c.lastHeir) { // the handshake then runs while the camera's does
				c.keepReady(now, c.refuge)
			}
		default:
			if c.refuge = direct.supply.Refuge; r.far(direct.supply.Heir) {
				c.keepReady(now, direct.supply.Heir)
			}
			c.followHead(now, direct.supply.Head)
		}
	}
	if c.head != was {
		c.headSince = now
	}
	for _, u := range c.upstreams {
		if u.far = r.far(u.relay); u.far && !u.outside && u.ingest != nil {
			u.reviewLink(now)
		}
	}
}

func (c *camera) followHead(now units.Instant, head session.Address) {
	// Two relays that have each been told of the other must not wait for each other.
	if u := c.keepReady(now, head); u != nil && u.flowing(now) && u.supply.Head == u.relay {
		c.head = u
	}
}

// hears reports whether a pull from that relay is answering.
func (c *camera) hears(now units.Instant, relay session.Address) bool {
	return slices.ContainsFunc(c.upstreams, func(u *upstream) bool { return u.relay == relay && now.Sub(u.heard) < dryAfter })
}

// keepReady returns the pull from a relay, which it dials if need be, or nil.
func (c *camera) keepReady(now units.Instant, relay session.Address) *upstream {
	if now.Sub(c.readied[relay]) >= redialEvery && (c.r.cluster.Usable(relay) || c.r.outside(relay)) {
		if len(c.readied) == 0 || len(c.readied) > routeLength {
			c.readied = map[session.Address]units.Instant{}
		}
		c.readied[relay] = now
		c.connect(now, relay)
	}
	i := slices.IndexFunc(c.upstreams, func(u *upstream) bool { return u.relay == relay })
	if i < 0 {
		return nil
	}
	c.upstreams[i].keptAt = now
	return c.upstreams[i]
}

// opening reports whether viewers are waiting for a pull from afar that has only just opened.
func (u *upstream) opening(now units.Instant) bool {
	c := u.camera
	return u.far && c.seated > 0 && c.head == nil && now.Sub(u.openedAt) < c.r.distance(u.relay)+dryAfter && u.relay == c.tried
}

// share returns which of the layers to ask of a pull, and whether another is bringing them all.
func (u *upstream) share(now units.Instant, layers media.LayerSet) (_ media.LayerSet, spare bool) {
	switch c := u.camera; {
	case !u.far:
	case c.head != nil && now.Sub(c.headSince) < linger: // the head may be waiting for a keyframe
		return layers & u.layers, false
	case c.head != nil, !u.supply.Origin && u != c.direct(now) && (now.Sub(c.unsettledAt) > linger || u.dialled > c.unsettledAt):
		return 0, true
	case !c.needed(now) && now.Sub(c.neededAt) > linger: // viewers who have fallen silent still want their layers
		return 0, false
	}
	return layers, false
}

// chooseHeads names one for each other region that pulls a camera which publishes here. It stays so while it has viewers.
func (c *camera) chooseHeads(now units.Instant) {
	r, chosen := c.r, map[string]session.Address{}
	c.onward = 0
	for _, d := range c.downstreams {
		from := d.need.From
		if !r.far(from) || d.need.Viewers == 0 || now.Sub(d.heard) >= dryAfter || !r.cluster.Usable(from) {
			continue
		}
		if region := r.zoneOf(from).Region(); chosen[region] == "" || d.head == from {
			chosen[region] = from
		}
		c.onward = max(c.onward, (r.distance(from) + lastMile).Round(onwardStep))
	}
	for _, d := range c.downstreams {
		d.head = chosen[r.zoneOf(d.need.From).Region()]
	}
}

// tellRegion adds to a Supply what a relay in another region needs from the camera's own.
func (d *downstream) tellRegion(supply *control.Supply) {
	r, route := d.camera.r, d.camera.publisherRoute.Relays
	supply.Head = d.head
	if i := slices.IndexFunc(route, r.far); i >= 0 && r.far(d.need.From) {
		supply.Refuge = route[i]
	}
}

// distance returns the round trip to a relay's region.
func (r *Relay) distance(relay session.Address) time.Duration {
	if r.apart() {
		return r.published.Load().distances[r.zoneOf(relay).Region()]
	}
	return r.regions.least[r.zoneOf(relay).Region()]
}

// copies returns among how many relays the other regions should each share a camera's viewers, or zero for one.
func (c *camera) copies() int {
	var viewers map[string]int
	most := 0
	for _, d := range c.downstreams {
		if c.r.far(d.need.From) {
			if viewers == nil {
				viewers = map[string]int{}
			}
			load := c.r.cluster.LastLoad(d.need.From)
			viewers[load.Zone.Region()] += d.need.Viewers
			most = max(most, viewers[load.Zone.Region()]/max(1, load.Weight/hotShare))
		}
	}
	return most + min(most, 1)
}

// keepsNear reports whether the viewers of a camera on that relay stay in this region, which is not its own.
// A --max-asymmetry shortens only a viewer's own way back, so those who need it must cross the distance themselves.
func (r *Relay) keepsNear(origin session.Address) bool {
	return r.far(origin) && (r.config.Asymmetry == 0 || r.distance(origin) < farMs*time.Millisecond)
}

// placeNear returns the relay of this region for a new viewer of a camera that is in another, or "" if all are full.
func (r *Relay) placeNear(name string, order placement.Fleet) session.Address {
	claim, near := r.claimOn(name), order.Near(r.config.Zone)
	if len(near) == 0 {
		return ""
	}
	// Those before the door have had their share.
	if doors := near.Doors(near[max(claim.Copies-1, 0)%len(near)].Address, claim.Doors); len(doors) > 0 {
		return doors[r.config.Rand.IntN(len(doors))].Address
	}
	return near.Seat(nil).Address
}

// hasVisitors reports whether any of the camera's viewers may be nearer to its own relay. A fault has then brought them.
func (c *camera) hasVisitors(origin session.Address) bool {
	return slices.ContainsFunc(c.watchers, func(w *watcher) bool {
		return w.steered && w.seated && w.heard.Sub(w.openedAt) > settling && !w.isLocal(origin) // a new one's round trip is a guess
	})
}

// isLocal reports whether the viewer is too near to be in the region of that relay, and so should not follow its camera there.
// Between regions that are close, a round trip cannot tell, and a viewer loses little by staying.
func (w *watcher) isLocal(other session.Address) bool {
	if w.home != "" && !w.abroad() {
		return w.r.keepsNear(other)
	}
	return w.r.keepsNear(other) && time.Duration(w.status().RTTMs)*time.Millisecond < max(w.r.distance(other), lastMile)
}

// offerRoute sends the viewers' route, unless that is for a move which leaves this one behind.
func (w *watcher) offerRoute() {
	if route := &w.camera.viewerRoute; !w.staying() || route.Dry {
		route.offer(w.r, w.id, w.routeSeen)
	}
}

func (w *watcher) staying() bool { return w.stays && w.camera.move.to != "" && !w.r.draining() }
