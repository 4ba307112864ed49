package relay

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A crowd that joins one camera is shared among several relays of its region at once, and so are its standbys.

const (
	// joinsPerDoor is how many viewers a second one relay is sent. Each brings a standby's handshake to
	// another relay, and a core manages about 300 handshakes a second beside its video.
	joinsPerDoor = 60
	// Without zones nothing brings viewers back to their camera, so it is spread only once it has leastCrowd.
	leastCrowd = 64
	// joinMemory is the time constant of the rate of joins.
	joinMemory = 250 * time.Millisecond
	// hotFor outlasts a failover, after which the camera's new relay does not know at first that it is hot.
	hotFor = 10 * time.Second
	// Only a fleet of over 64 relays beats more slowly than slowBeat.
	slowBeat = time.Second
)

// spill is how hot a camera is.
type spill struct {
	arriving  int // viewers that have come to watch, and have yet to ask for a seat
	total     int // viewers in the cluster, at countedAt
	countedAt units.Instant
	joinRate  float64 // a second
	hotUntil  units.Instant
	twinned   bool // it publishes here, and has chosen its standby as a copy does
}

// arrive counts a viewer that insists, as one does that was sent here, four round trips before it asks for a seat.
func (w *watcher) arrive(now units.Instant) {
	c := w.camera
	w.arriving, c.arriving = true, c.arriving+1
	if c.seated+c.arriving == leastCrowd && c.claimed && c.claim.Doors == 0 {
		c.reviewNow(now) // until peers hear of the crowd, they send it all here
	}
}

func (w *watcher) arrived() {
	if w.arriving {
		w.arriving = false
		w.camera.arriving--
	}
}

// doors measures how fast viewers join a camera that publishes here, and returns among how many relays to share them, or zero for one.
func (c *camera) doors(now units.Instant) int {
	total := c.seated + c.arriving
	for _, d := range c.downstreams {
		total += d.need.Viewers
	}
	c.joinRate *= math.Exp(-now.Sub(c.countedAt).Seconds() / joinMemory.Seconds())
	c.joinRate += float64(max(total-c.total, 0)) / joinMemory.Seconds()
	c.total, c.countedAt = total, now
	switch {
	case !c.r.zoned() && (total < leastCrowd || len(c.order()) < 2):
	case c.joinRate > joinsPerDoor:
		return int(math.Ceil(c.joinRate / joinsPerDoor))
	case !c.r.zoned() && c.r.spreads(c.name):
		return 1
	}
	return 0
}

// spreads reports whether a camera's viewers and standbys are placed by the relays' loads: always with zones, and without them for a crowd.
func (m *machine) spreads(name string) bool { return m.zoned() || m.claimOn(name).Doors > 0 }

// claimedDoor is the door that the camera's claim names. A large fleet is told of one only for a camera that is hot or moving,
// since peers know from its beats that a relay has no room. To say so in each claim would cost a look at every relay
// in each review, and a roster to every peer whenever the room came or went.
func (c *camera) claimedDoor(now units.Instant) session.Address {
	r := c.r
	if r.zoned() && r.cluster.Beat() > slowBeat && c.seated < max(1, r.config.Capacity/hotShare) && !c.bound(now) {
		return r.config.Address
	}
	return c.door(now)
}

// doorInRegion returns where the next viewer of a camera that publishes here should go.
func (c *camera) doorInRegion(now units.Instant) session.Address {
	self := c.r.describe(now, c.r.config.Address)
	return c.r.fleet(now, c.order()).Spill(self).Door(hotShare, func(relay session.Address) int {
		if relay == self.Address {
			return c.seated
		}
		return c.viewersAt(relay)
	}).Address
}

// placeInRegion returns the relay for a new viewer, from the door on, or "" if all are full.
func (r *Relay) placeInRegion(now units.Instant, name string, door session.Address) session.Address {
	origin := r.describe(now, r.origin(now, name))
	order := placement.Fleet{origin}
	// Most viewers go to their camera's relay, and no other needs to be ranked for that.
	if plain := door == origin.Address && origin.Open && origin.Room > 0 && r.claimOn(name).Doors <= 1 && !r.keepsNear(door); !plain {
		order = r.fleet(now, r.order(name))
	}
	if origin.Address == "" {
		origin = order[0]
	}
	if r.keepsNear(origin.Address) {
		if near := r.placeNear(name, order); near != "" {
			return near
		}
	}
	spill := order.Spill(origin)
	if doors := spill.Doors(door, r.claimOn(name).Doors); len(doors) > 0 {
		if len(doors) > 1 && doors[0] == origin { // it had them all until the others heard of the crowd
			doors = doors[1:]
		}
		return doors[r.config.Rand.IntN(len(doors))].Address
	}
	return spill.Seat(order).Address
}

func (m *machine) claimOn(name string) cluster.Claim {
	if m.Publishes(name) {
		return m.cameras[name].claim
	}
	location, _ := m.cluster.Locate(name)
	return location.Claim
}

// hot reports whether a camera's new viewers are sent to other relays than its own.
func (m *machine) hot(name string) bool {
	claim := m.claimOn(name)
	return claim.Door != "" || claim.Doors > 0
}

// isCopy reports whether the camera is pulled from a relay that has all the viewers it should.
func (c *camera) isCopy(now units.Instant) bool {
	if c.r.hot(c.name) {
		c.hotUntil = now.Add(hotFor)
	}
	return now < c.hotUntil && c.publisher() == nil
}
