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

// CameraNews is what to save for the next process.
type CameraNews struct {
	// Live has cameras that are live, or may be about to be, and whether each is this relay's own.
	Live map[string]bool
	// Gone has some that are neither. If Whole is set, so are all that are not in Live.
	Gone  []string
	Whole bool
}

// CameraNews returns all that may have changed since the last call. Other relays' cameras cost nothing until they come or go.
func (d *Directory) CameraNews() CameraNews {
	news, touched := CameraNews{Live: map[string]bool{}, Whole: d.touched == nil}, d.touched
	maps.Copy(news.Live, d.awaited)
	for camera := range d.vanished {
		news.Live[camera] = false
	}
	for camera := range d.own {
		news.Live[camera] = true
	}
	d.touched = maps.Clone(news.Live) // these end without being located anew
	located := func(camera string) {
		_, own := d.own[camera]
		news.Live[camera] = own
	}
	if news.Whole {
		for camera := range d.locations {
			located(camera)
		}
	}
	for _, cameras := range []map[string]bool{touched, d.touched} {
		for camera := range cameras {
			if _, ok := d.locations[camera]; ok {
				located(camera)
			} else if _, live := news.Live[camera]; !live {
				news.Gone = append(news.Gone, camera)
			}
		}
	}
	return news
}

// touch notes that a camera has got a location, or lost it. If that is not asked about in time, the next news is whole.
func (d *Directory) touch(camera string) {
	if len(d.touched) >= maxCameras {
		d.touched = nil
	} else if d.touched != nil {
		d.touched[camera] = true
	}
}

// Await takes the cameras that the last process saved.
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
