package cluster

import (
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A camera whose relays have just restarted is connected to none until it dials again. Or it has been switched off meanwhile.
// So those that the last process knew of are neither listed nor denied, until they are back or have had the time to be.

// awaiting is a relay's wait for them.
type awaiting struct {
	awaited    map[string]bool // true for those that published to this relay
	awaitUntil units.Instant   // zero once it is over
}

// Cameras returns what to save for the next process: the name of each that is live, or may be about to be, and whether it is this relay's own.
func (d *Directory) Cameras() map[string]bool {
	all := make(map[string]bool, len(d.locations)+len(d.own))
	maps.Copy(all, d.awaited)
	for camera := range d.vanished {
		all[camera] = false
	}
	for camera := range d.locations {
		all[camera] = false
	}
	for camera := range d.own {
		all[camera] = true
	}
	return all
}

// Await takes the Cameras of the last process.
func (d *Directory) Await(now units.Instant, cameras map[string]bool) {
	d.awaiting = awaiting{maps.Clone(cameras), now.Add(ExpectedFor)}
}

// Awaited returns those that no relay has claimed since, in order.
func (d *Directory) Awaited() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.awaited)), d.claimed)
}

// LastSeenOn returns the cameras that were sending to a peer when it last said, and that no other relay has claimed.
// If that one has restarted with an empty disk, or with none, these are what it would have awaited.
func (d *Directory) LastSeenOn(relay session.Address) (cameras []string) {
	for _, claim := range d.find(relay).claims {
		if _, own := d.own[claim.Camera]; !own && !claim.Dry && d.locations[claim.Camera].Relay == relay {
			cameras = append(cameras, claim.Camera)
		}
	}
	for camera, v := range d.vanished {
		if v.from == relay && !d.claimed(camera) {
			cameras = append(cameras, camera)
		}
	}
	slices.Sort(cameras)
	return cameras
}

func (d *Directory) awaits(camera string) bool {
	_, awaited := d.awaited[camera]
	return awaited && !d.claimed(camera)
}

func (d *Directory) claimed(camera string) bool {
	_, located := d.locations[camera]
	_, own := d.own[camera]
	return located || own
}

// reviewAwaited is for each beat. No camera can come back before the relay is ready.
func (n *Node) reviewAwaited(now units.Instant) {
	switch {
	case n.awaitUntil == 0:
	case !n.config.Load().Ready:
		n.awaitUntil = now.Add(ExpectedFor)
	case now >= n.awaitUntil:
		n.awaiting = awaiting{}
	}
	maps.DeleteFunc(n.awaited, func(camera string, _ bool) bool { return n.claimed(camera) })
}

// JustStarted reports whether cameras may have yet to find that this relay admits them.
func (d *Directory) JustStarted(now units.Instant) bool {
	return now.Sub(d.started) < ExpectedFor || now < d.awaitUntil
}

// heardSettledPeer ends the wait for other relays' cameras, which have had the time to reach that one.
func (d *Directory) heardSettledPeer() {
	maps.DeleteFunc(d.awaited, func(_ string, own bool) bool { return !own })
}
