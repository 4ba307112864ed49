package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// A camera belongs where its viewers are. After a fault they may be elsewhere,
// and then it is sent to its standby.
//
// If they can still pull it from here there is no hurry, and the move is made
// between two frames. It spares the backbone, and leaves them one relay to lose
// and not two. If this relay is cut off, either the camera moves or they must.

const (
	// A camera follows viewers who have been on its standby for deserted.
	deserted = 3 * time.Second
	// evictFor is how long the camera is asked to leave.
	evictFor = 3 * time.Second
	// evictNotice comes first, for those who pull it to connect to its standby.
	evictNotice = time.Second
)

type eviction struct {
	homeAt     units.Instant // when it last had no reason to follow its viewers
	evictUntil units.Instant
}

func (c *camera) evict(now units.Instant) {
	if now >= c.evictUntil && c.local(now) {
		c.evictUntil = now.Add(evictFor)
		c.reviewNow(now)
	}
}

// weighCameras decides, as the relay finds itself cut off, which cameras go. A
// viewer who has to move is frozen for about twice as long as one whose camera
// comes to it.
func (r *Relay) weighCameras(now units.Instant) {
	seats := r.free()
	for _, c := range r.camerasByName() {
		stranded := 0
		for _, d := range c.downstreams {
			stranded += d.need.Viewers
		}
		if stranded > seats || stranded >= 2*c.watching(now) {
			c.evict(now)
		} else {
			seats -= stranded
		}
	}
}

func (c *camera) reviewEviction(now units.Instant) {
	switch {
	case !c.local(now):
		c.homeAt = now
	case c.r.cutOff():
		if c.watching(now) == 0 { // they may be cut off as well
			c.evict(now)
		}
	case c.lastHeir == "" || c.watchedAt(now) != c.lastHeir:
		c.homeAt, c.evictUntil = now, 0
	case now.Sub(c.homeAt) >= deserted:
		c.evict(now)
	}
}

// watchedAt returns the relay with most of a camera's viewers, if it has none here.
func (c *camera) watchedAt(now units.Instant) (relay session.Address) {
	most := 0
	for _, d := range c.downstreams {
		if d.need.Viewers > most && now.Sub(d.heard) < dryAfter && c.r.cluster.Usable(d.need.From) {
			relay, most = d.need.From, d.need.Viewers
		}
	}
	if most == 0 || c.watching(now) > 0 {
		return ""
	}
	return relay
}

// watching counts the viewers here who have just been heard.
func (c *camera) watching(now units.Instant) (n int) {
	for _, w := range c.watchers {
		if now.Sub(w.heard) < dryAfter {
			n++
		}
	}
	return n
}

// fleeing reports whether the camera is about to leave a relay that is cut off.
func (c *camera) fleeing(now units.Instant) bool { return now < c.evictUntil && c.r.cutOff() }
