package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// A pull that is no longer needed lingers, in case it soon is again, and so
	// that in a handover its last packets still arrive.
	linger = time.Second
	// seekFor is how long a camera is fetched on the chance that a viewer comes.
	seekFor = 3 * time.Second
)

// cascade is a camera's search for its video on other relays.
type cascade struct {
	heads
	soughtUntil  units.Instant // for a standby whose own relay is dry
	missingSince units.Instant // zero unless it is needed and not to be had directly
	unsettledAt  units.Instant // when pulls other than the direct one were last of use
	neededAt     units.Instant // when the direct one was
	sweepAt      units.Instant
	sweeps       int
	straySweeps  int
	strayAt      units.Instant   // when the peers that are unheard are next asked, between sweeps
	canvassAt    units.Instant   // see canvass
	regained     units.Instant   // the relay's, as the search last saw it
	tried        session.Address // the origin when the last sweep was made
	lastHeir     session.Address
	heirSince    units.Instant // when it was last new, or unready
}

// direct returns the pull that brings video from the camera's own relay, or
// nil. During a handover there are two, and it is the one that will last.
func (c *camera) direct(now units.Instant) (best *upstream) {
	for _, u := range c.upstreams {
		if u.flowing(now) && u.supply.Origin && (best == nil || best.supply.Leaving) {
			best = u
		}
	}
	if best == nil && c.r.isEdge() {
		return c.flowingFromCluster(now)
	}
	return best
}

// moving reports whether the camera is to leave the relay that it publishes to.
func (c *camera) moving(now units.Instant) bool {
	if c.local(now) {
		return c.leaving(now)
	}
	direct := c.direct(now)
	return direct != nil && direct.supply.Leaving
}

func (c *camera) needed(now units.Instant) bool {
	return c.seated > 0 || now < c.soughtUntil || slices.ContainsFunc(c.downstreams, func(d *downstream) bool { return d.need.Viewers > 0 })
}

// seek fetches the camera on the chance that a viewer comes.
func (c *camera) seek(now units.Instant) {
	c.soughtUntil = now.Add(seekFor)
	c.reviewIfUnsupplied(now)
}

func (c *camera) reviewIfUnsupplied(now units.Instant) {
	if c.missingSince == 0 && !c.flowing(now) || !c.viewerRoute.current() {
		c.reviewNow(now)
	}
}

func (c *camera) reviewCascade(now units.Instant) {
	if heir := c.heir(now); heir != c.lastHeir || c.unready(now, heir) {
		c.lastHeir, c.heirSince = heir, now
	}
	c.reviewHead(now)
	c.reviewUpstreams(now)
	c.reviewFollowing(now)
	// Video goes on only from the camera's relay or the one after it. Relays
	// that pull from each other therefore cannot keep each other believing.
	local, direct := c.local(now), c.direct(now)
	supply := control.Supply{Flowing: (local || direct != nil) && c.live(now), Origin: local, Heir: c.lastHeir, Leaving: c.leaving(now)}
	if c.chooseHeads(now); direct != nil {
		supply.Head = direct.supply.Head
	}
	for _, d := range slices.Backward(c.downstreams) {
		d.review(now, supply)
	}
}

func (c *camera) reviewUpstreams(now units.Instant) {
	local, direct, moving := c.local(now), c.direct(now), c.moving(now)
	if c.needed(now) && (moving || !local && direct == nil) {
		c.unsettledAt = now
		if !moving {
			c.search(now)
			return
		}
		if now >= c.sweepAt {
			c.sweepAt = now.Add(fastestSweep)
			c.connect(now, c.lastHeir)
		}
	}
	c.missingSince = 0
	if c.needed(now) && !local {
		c.neededAt = now
	}
	for _, u := range slices.Backward(c.upstreams) {
		if now.Sub(max(c.unsettledAt, u.keptAt)) > linger && (u != direct || now.Sub(c.neededAt) > linger) && !u.watchesRival() {
			c.r.close(now, u.id)
		}
	}
}

// connect pulls from a relay, unless the camera already does.
func (c *camera) connect(now units.Instant, relay session.Address) {
	if relay != "" && relay != c.r.config.Address &&
		!slices.ContainsFunc(c.upstreams, func(u *upstream) bool { return u.relay == relay }) {
		c.pullFrom(now, relay)
	}
}
