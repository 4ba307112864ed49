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
	// While the Bus is heard, a claim will tell where a missing camera is. Only
	// if none has come after trustBus are peers asked directly.
	trustBus = time.Second
	// sweepWidth is how many peers are asked at once, from the top of the
	// camera's order. Each sweep asks one more from further down.
	sweepWidth = 4
	// Sweeps come less often as a camera stays missing.
	fastestSweep, slowestSweep = 200 * time.Millisecond, 5 * time.Second
	// Without the Bus, a camera that returns is found only by sweeps. They
	// then stay this frequent, and reach all relays in blindRound of them, unless that takes over mostFurther each.
	blindSweep              = 400 * time.Millisecond
	blindRound, mostFurther = 3, 8
	// blindOffer is the time that each of their offers takes up. Where many cameras are missing they take turns, lest they swamp the peers.
	blindOffer = 2 * time.Millisecond
	// A crowded relay makes no sweep while mostOpening of its pulls are not yet open. Where all relays are late,
	// many cameras seem to be missing, and sweeps for them would keep out the pulls that can bring them.
	mostOpening = 8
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

// search looks for a camera that is needed here: where it is said to be, where
// it was going next, and at last on the relays of its order.
func (c *camera) search(now units.Instant) {
	if c.missingSince == 0 {
		c.missingSince, c.sweepAt = now, now
	}
	c.sweepForRegained(now)
	c.canvass(now)
	location, _ := c.r.cluster.Locate(c.name)
	if now < c.sweepAt && location.Relay == c.tried {
		c.searchUnheard(now)
		return
	}
	missing := now.Sub(c.missingSince)
	every, further := min(max(missing/8, fastestSweep), slowestSweep), 1
	if rest := len(c.order()) - sweepWidth; every > blindSweep && (c.r.cluster.Isolated(now) || c.healing(now)) {
		if wait := max(blindSweep, c.r.blindUntil.Sub(now)); wait < every {
			every, further = wait, min((rest+blindRound-1)/blindRound, mostFurther)
			c.r.blindUntil = now.Add(wait + time.Duration(sweepWidth+further)*blindOffer)
		}
	}
	c.tried, c.sweepAt = location.Relay, now.Add(every)
	c.connect(now, location.Relay)
	c.connect(now, c.r.cluster.Sighted(now, c.name))
	c.connect(now, c.lastHeir)
	c.strayAt = now.Add(blindSweep)
	c.sweepAmong(now, c.r.cluster.Unheard(now))
	if missing < trustBus && !c.r.cluster.Isolated(now) {
		return
	}
	c.sweep(now, further)
}

// sweepForRegained brings the next sweep forward when a peer answers again. The camera
// may have been there all along, and the Bus then has no news of it.
func (c *camera) sweepForRegained(now units.Instant) {
	if c.regained == c.r.reach.regained {
		return
	}
	c.regained = c.r.reach.regained
	if turn := max(now, c.r.blindUntil); c.sweepAt.Sub(turn) > blindSweep {
		c.sweepAt, c.r.blindUntil = turn, turn.Add((sweepWidth+1)*blindOffer)
	}
}

// healing reports whether a dial that was made during a cut may still stand in the way of a new one.
func (c *camera) healing(now units.Instant) bool {
	return c.regained > c.missingSince && now.Sub(c.regained) < dialTimeout
}

// sweep asks the first relays of the camera's order, and so many of the rest.
func (c *camera) sweep(now units.Instant, further int) {
	c.sweepOver(now, c.order(), further, &c.sweeps)
}

// sweepOver takes the rest in turn, by a count that it keeps.
func (c *camera) sweepOver(now units.Instant, order []session.Address, further int, turn *int) {
	if c.r.pressure.crowded(now) && c.r.openingPulls >= mostOpening {
		return
	}
	top := order[:min(len(order), sweepWidth)]
	for _, relay := range top {
		c.connect(now, relay)
	}
	for rest := order[len(top):]; len(rest) > 0 && further > 0; further-- {
		c.connect(now, rest[*turn%len(rest)])
		*turn++
	}
}

func (c *camera) connect(now units.Instant, relay session.Address) {
	if relay != "" && relay != c.r.config.Address &&
		!slices.ContainsFunc(c.upstreams, func(u *upstream) bool { return u.relay == relay }) {
		c.pullFrom(now, relay)
	}
}
