package presence

import (
	"cmp"
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Claim is a relay's word that a camera publishes to it.
type Claim struct {
	Camera string `json:"camera"`
	// Epoch is the publisher's. It rises at each move, so a relay that wakes
	// from a pause cannot take back a camera that has left it.
	Epoch control.Epoch `json:"epoch,omitempty"`
	// Door is where new viewers should go, if not to the claiming relay.
	Door session.Address `json:"door,omitempty"`
	// Doors is among how many relays they should be shared, from that one on, while they come too fast for one.
	Doors int `json:"doors,omitempty"`
	// Dry says that the camera has stopped sending. Any other claim beats it.
	Dry bool `json:"dry,omitempty"`
	// Stock says that its publisher cannot be called to another relay.
	Stock bool              `json:"stock,omitempty"`
	Video media.Description `json:"video,omitzero"`
}

// Location is the best claim on a camera, and who made it.
type Location struct {
	Claim
	Relay session.Address
}

type directory struct {
	own        map[string]Claim
	locations  map[string]Location // claimed by peers
	orphanedAt units.Instant
	// Moved, if set, is called when a peer claims a camera that was elsewhere.
	Moved func(now units.Instant, camera string)
}

// maxCameras bounds the directory, at a hundred times the fleet that we plan for.
const maxCameras = 300_000

func newDirectory() directory {
	return directory{own: map[string]Claim{}, locations: map[string]Location{}}
}

// Claim says that a camera publishes to this relay. Only changes are announced.
func (c *Cluster) Claim(now units.Instant, claim Claim) {
	if c.own[claim.Camera] == claim {
		return
	}
	c.own[claim.Camera] = claim
	c.next.Claims = append(c.next.Claims, claim)
	c.Announce(now)
	c.repeatAt = min(c.repeatAt, now.Add(repeatAfter))
}

// Repeat has the next beat say a claim again. Peers go by the best claim on a
// camera, so they may have passed this one over for another that has since run dry.
func (c *Cluster) Repeat(camera string) {
	if claim, ok := c.own[camera]; ok && !slices.Contains(c.next.Claims, claim) {
		c.next.Claims = append(c.next.Claims, claim)
	}
}

// Disclaim says that a camera no longer publishes to this relay.
func (c *Cluster) Disclaim(camera string) {
	if _, ok := c.own[camera]; ok {
		delete(c.own, camera)
		c.beats = 0
	}
}

// Locate returns the peer that a camera was last known to publish to.
func (d *directory) Locate(camera string) (Location, bool) {
	location, ok := d.locations[camera]
	return location, ok
}

// Holds reports whether a peer has the best claim on any camera that is sending.
func (c *Cluster) Holds(relay session.Address) bool {
	if p := c.byAddress[relay]; p != nil {
		for camera, claim := range p.claims {
			if _, moved := c.own[camera]; !claim.Dry && !moved && c.locations[camera].Relay == relay {
				return true
			}
		}
	}
	return false
}

// Cameras returns the names of the cluster's cameras, in order. Those of a peer
// that is gone are among them, since it may have lost only the Bus.
func (c *Cluster) Cameras() []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(c.own)), maps.Keys(c.locations))
	slices.Sort(names)
	return slices.Compact(names)
}

func (d *directory) roster() []Claim {
	return slices.SortedFunc(maps.Values(d.own), func(a, b Claim) int { return cmp.Compare(a.Camera, b.Camera) })
}

func (c *Cluster) learn(now units.Instant, p *peer, a announcement) {
	before := p.claims
	if a.Roster || a.Cameras == 0 {
		p.listedAt = now
	}
	if a.Roster {
		p.claims, p.rostered, p.lapsed = make(map[string]Claim, len(a.Claims)), true, false
		// What comes first after a cut may have waited in a socket since it began.
		p.outdated = p.outdated && now.Sub(p.backAt) < c.beat()
	}
	for _, claim := range a.Claims {
		if _, ok := c.locations[claim.Camera]; ok || len(c.locations) < maxCameras {
			p.claims[claim.Camera] = claim
			c.weigh(now, p, claim)
		}
	}
	if a.Roster {
		for camera := range before {
			if _, kept := p.claims[camera]; !kept {
				c.unlocate(now, camera, p)
				if _, located := c.locations[camera]; !located && (!a.Ready || a.Draining) {
					c.orphanedAt = now
				}
			}
		}
	}
}

// UnsettledAt returns when a relay that is starting or leaving last withdrew a camera's only claim, or else when this one started.
func (c *Cluster) UnsettledAt() units.Instant { return max(c.orphanedAt, c.started) }

// weigh makes a peer's claim the camera's location, unless another's is better.
func (c *Cluster) weigh(now units.Instant, p *peer, claim Claim) {
	held, ok := c.locations[claim.Camera]
	if ok && held.Relay != p.Address && !c.beaten(held, claim) {
		return
	}
	c.locations[claim.Camera] = Location{claim, p.Address}
	if c.Moved != nil && !claim.Dry && (held.Relay != p.Address || held.Dry) {
		c.Moved(now, claim.Camera)
	}
}

func (c *Cluster) beaten(held Location, by Claim) bool {
	return c.byAddress[held.Relay].gone || !by.Dry && (held.Dry || by.Epoch >= held.Epoch)
}

// Narrow drops the claims of a peer that is gone, but for those on the cameras that it is known to have.
func (c *Cluster) Narrow(now units.Instant, relay session.Address, cameras []string) {
	p := c.byAddress[relay]
	if p == nil || !p.gone {
		return
	}
	kept := map[string]bool{}
	for _, camera := range cameras {
		kept[camera] = true
	}
	for camera := range p.claims {
		if !kept[camera] {
			delete(p.claims, camera)
			c.unlocate(now, camera, p)
		}
	}
}

func (c *Cluster) forget(now units.Instant, p *peer) {
	for camera := range p.claims {
		c.unlocate(now, camera, p)
	}
	clear(p.claims)
}

// unlocate withdraws a peer's claim. The best of those that it had beaten takes its
// place: a camera that is restarted begins again at the lowest epoch.
func (c *Cluster) unlocate(now units.Instant, camera string, from *peer) {
	if c.locations[camera].Relay != from.Address {
		return
	}
	delete(c.locations, camera)
	c.weighOthers(now, camera, from)
}

// weighOthers gives another chance to the claims that a peer's has beaten.
func (c *Cluster) weighOthers(now units.Instant, camera string, from *peer) {
	if held, ok := c.locations[camera]; ok && held.Relay != from.Address {
		return
	}
	for _, p := range c.list {
		if claim, ok := p.claims[camera]; ok && p != from && !claim.Dry && c.current(now, p) {
			c.weigh(now, p, claim)
		}
	}
}
