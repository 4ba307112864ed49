package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Once a second a relay that has a zone looks for what it should move: cameras that are abroad,
// viewers who are apart from their camera, load that is uneven, and standbys that have no seat.

const (
	rebalanceEvery = time.Second
	// calmFor is how long the cluster must have been calm, and a camera must have stayed, before anything is moved.
	calmFor = 15 * time.Second
	// A camera that is stranded waits only for urgentAfter, since its viewers have less time with each second.
	urgentAfter = 4 * time.Second
	// Standbys cost no picture, and are moved after reseatAfter, by when beats have the loads that a fault has left.
	// All relays act on the same beats, so each round moves only reseatShare of those that have no seat.
	reseatAfter, reseatShare = 3 * time.Second, 0.2
	// A move shows in beats after about moveShows. In a smallRegion, those that begin meanwhile are few enough to do no harm.
	moveShows, smallRegion = 2 * time.Second, 18
	// Turns to move go round a region in steps of a prime that is larger than any, so that each relay has one.
	stride = 4099
	// Fewer viewers than leastSplit are not worth a pull.
	leastSplit = 4
	// A viewer with a round trip over farMs may be handed over a layer lower, and is slow to climb.
	// Its camera is moved only for loads that are frailTolerance from the mean.
	farMs, frailTolerance = 150, 0.3
)

func (r *Relay) rebalance(now units.Instant) units.Instant {
	next := now.Add(rebalanceEvery/2 + time.Duration(r.config.Rand.Int64N(int64(rebalanceEvery)))) // or all would choose on the same news
	fleet := r.fleet(now, append(r.Peers(), r.config.Address))
	self := fleet[len(fleet)-1]
	r.reviewCalm(now, fleet, self)
	r.keepCPU(now)
	cameras, standbys := r.camerasByName(), fleet.Near(self.Zone).Standbys(self)
	for _, c := range cameras {
		c.reviewExposure(now, standbys)
	}
	quiet := now.Sub(r.calm.since(self.Zone))
	if quiet >= reseatAfter {
		r.reseatStandbys(now, standbys, cameras)
		r.evenOutStandbys(now, standbys, cameras)
	}
	if quiet < urgentAfter {
		return next
	}
	var movable []*camera
	moving := 0
	for _, c := range cameras {
		if c.move.to != "" {
			moving += 1 + c.seated
		} else if c.movable(now) && (quiet >= calmFor || c.stranded()) {
			movable = append(movable, c)
		}
	}
	// Each client that moves makes two handshakes.
	budget, region := min(self.Weight/hotShare+1-moving, joinsPerDoor), fleet.Near(self.Zone)
	for _, c := range movable {
		if sent := c.sendViewersHome(now, min(budget, r.affordableHandovers())); sent > 0 {
			budget, moving = budget-sent, moving+1
		} else if to := c.belongsOn(now, region); to.Open && to.Address != self.Address && budget > 0 && (r.calm.settled(now, to.Address) || c.stranded()) {
			c.moveTo(now, to.Address)
			budget, moving = budget-1-c.seated, moving+1
		}
	}
	leaving, few := viewersLeaving(self, region, cameras)
	if quiet < calmFor || moving > 0 && !few {
		return next
	}
	self.Free += leaving
	movable = slices.DeleteFunc(movable, func(c *camera) bool { return c.move.to != "" })
	if !r.level(now, self, region, movable, placement.Tolerance) && !r.level(now, self, region, movable, frailTolerance) && moving == 0 {
		r.split(now, self, region, movable)
	}
	return next
}

// viewersLeaving counts those of the moves under way, and reports whether they are too few to hold up the evening out of a region in which relays take turns.
// On a relay with many cameras some viewer is nearly always on its way to one, and a move that fails lasts for aimFor.
func viewersLeaving(self placement.Relay, region placement.Fleet, cameras []*camera) (viewers int, few bool) {
	for _, c := range cameras {
		if c.move.to != "" {
			viewers += c.seated
		}
	}
	high := self.Load(-viewers) > region.Load()+placement.Tolerance                                                    // near the mean, haste would only overshoot
	return viewers, high && len(region) > smallRegion && float64(viewers) < placement.Tolerance/2*float64(self.Weight) // the least by which a move must gain
}

// movable reports whether the camera has settled here, and has clients that can be told to go.
func (c *camera) movable(now units.Instant) bool {
	if now < c.move.restUntil || !c.flowing(now) || c.moving(now) || c.r.claimOn(c.name).Doors > 0 {
		return false
	}
	if s := c.publisher(); s != nil {
		return s.steered && c.local(now) && now.Sub(c.claimedAt) >= calmFor && !c.video.Description(now).Contested
	}
	return c.hasMovableViewers()
}

// stranded reports whether the camera is away from its own region, and watched in one that is far from here.
func (c *camera) stranded() bool {
	return c.publisher() != nil && c.claim.Home != "" && c.onward > farMs*time.Millisecond+lastMile
}

// belongsOn returns a relay that suits the camera or its viewers better, or the zero Relay.
func (c *camera) belongsOn(now units.Instant, region placement.Fleet) (none placement.Relay) {
	r := c.r
	if c.publisher() != nil {
		if c.claim.Home == "" {
			return none
		}
		home := r.fleet(now, c.order()).Where(func(p placement.Relay) bool { return p.Open && p.Zone.Region() == c.claim.Home && p.Free > c.seated })
		return home.WithRoom(c.seated)
	}
	claim, origin := r.claimOn(c.name), r.describe(now, c.origin(now))
	switch abroad := !origin.Zone.Near(r.config.Zone); {
	case r.keepsNear(origin.Address) && !c.hasVisitors(origin.Address):
	case abroad && claim.Door != "":
		return r.describe(now, claim.Door)
	case claim.Door == "" && c.welcomeAt(origin) && (abroad || region.Fits(origin, c.seated) && !c.hasFrailViewers()):
		return origin
	}
	return none
}

// reviewHome keeps track of the region that the camera first reached. Each relay learns it from the claim of the one before.
func (c *camera) reviewHome() {
	r, s := c.r, c.publisher()
	switch location, located := r.cluster.Locate(c.name); {
	case !r.zoned():
	case s != nil && s.epoch <= 1 && (!c.claimed || !s.steered): // it has started afresh, and was not sent here by our own claim
		c.homeRegion = ""
	case located && !c.claimed:
		c.homeRegion = cmp.Or(location.Home, r.zoneOf(location.Relay).Region())
	}
	if c.homeRegion == r.config.Zone.Region() {
		c.homeRegion = ""
	}
}

// welcomeAt reports whether a relay has room for the camera's viewers, or keeps seats for them already.
func (c *camera) welcomeAt(to placement.Relay) bool {
	return to.Room >= c.seated || to.Address == c.standby && to.Free >= c.seated
}

// level starts moves that even out the region's load, or leaves that to another relay. It reports whether there are any to make.
func (r *Relay) level(now units.Instant, self placement.Relay, region placement.Fleet, movable []*camera, tolerance float64) bool {
	mean, found := region.Load(), false
	for _, i := range r.config.Rand.Perm(len(region)) { // or all would choose the emptiest
		to := region[i]
		if !placement.Uneven(self, to, mean, tolerance) || !r.calm.settled(now, to.Address) {
			continue
		}
		going, viewers := r.camerasFor(self, to, region, movable, tolerance)
		if len(going) == 0 {
			continue
		}
		if found = true; r.takesTurn(now, to, region, viewers) {
			for _, c := range going {
				c.moveTo(now, to.Address)
			}
			break
		}
	}
	return found
}

// camerasFor returns the cameras to move to a relay together, best first, and how many viewers they have.
// The first may be of any size that gains. Where relays take turns, others join it while the two stay uneven, up to half of what the target lacks.
func (r *Relay) camerasFor(self, to placement.Relay, region placement.Fleet, movable []*camera, tolerance float64) (going []*camera, viewers int) {
	mean, overbooked, affordable := region.Load(), region.Standbys(self).Overbooked(), r.affordableHandovers()
	part := 0
	if len(region) > smallRegion { // or nothing would keep all others from sending as many
		part = min(placement.Surplus(self, to, mean), lacks(to, mean)/2, joinsPerDoor, affordable)
	}
	for most := affordable; placement.Uneven(self, to, mean, tolerance); most = part - viewers - len(going) {
		var best *camera
		greatest := 0.0
		for _, c := range movable {
			if gain := placement.Gain(self, to, c.seated, mean); gain > greatest && c.seated <= most && (overbooked || c.welcomeAt(to) || to.Zone == self.Zone) &&
				!slices.Contains(going, c) && !c.hasStockViewers() && (tolerance > placement.Tolerance || !c.hasFrailViewers()) {
				best, greatest = c, gain
			}
		}
		if best == nil {
			break
		}
		going, viewers = append(going, best), viewers+best.seated
		self.Free, to.Free, to.Room = self.Free+best.seated, to.Free-best.seated, to.Room-best.seated
	}
	return going, viewers
}

// lacks returns how many viewers would bring a relay to the mean load.
func lacks(to placement.Relay, mean float64) int {
	return int((mean - to.Load(0)) * float64(to.Weight))
}

// takesTurn reports whether this relay is among those that may now send so many viewers to another. In a large region,
// one that is low would otherwise be sent a camera by each of the rest, before any had heard of the others' moves.
// The turn goes round by the cluster's clock, to as many at a time as would make up half of what that one lacks.
func (r *Relay) takesTurn(now units.Instant, to placement.Relay, region placement.Fleet, viewers int) bool {
	if len(region) <= smallRegion {
		return true
	}
	place := func(relay session.Address) int {
		return len(region.Where(func(p placement.Relay) bool { return p.Address < relay }))
	}
	senders := max(lacks(to, region.Load())/max(2*viewers, 1), 1)
	turn, _ := r.beat.Count(now, moveShows)
	n := int64(len(region))
	return (int64(place(r.config.Address)+place(to.Address))+(turn%n+n)*stride)%n < int64(senders)
}

// split moves part of a hot camera's viewers, if loads are uneven and they fit on no other relay together.
func (r *Relay) split(now units.Instant, self placement.Relay, region placement.Fleet, movable []*camera) {
	mean := region.Load()
	for _, c := range movable {
		if c.seated <= self.Weight/hotShare {
			continue
		}
		to := region[r.config.Rand.IntN(len(region))]
		most, room := min(placement.Surplus(self, to, mean), joinsPerDoor, r.affordableHandovers()), to.Room
		var some []*watcher
		for _, w := range c.watchers {
			if len(some) < most && w.steered && !w.frail() && (w.partner == to.Address || room > 0) { // or its standby would be refused
				if some = append(some, w); w.partner != to.Address {
					room--
				}
			}
		}
		if len(some) >= leastSplit && placement.Uneven(self, to, mean, placement.Tolerance) && r.calm.settled(now, to.Address) {
			c.moveSome(now, to.Address, some)
			return
		}
	}
}

// affordableHandovers returns how many viewers the relay has the CPU to hand over at once. For a second each costs about
// as much as ten who watch. A few are always allowed, or a relay that is short could shed nothing.
func (r *Relay) affordableHandovers() int {
	const cost, least = 10, 16
	return max(r.spare(full)/cost, least)
}

// hasStockViewers reports whether any cannot follow the camera, and so would cost a pull.
func (c *camera) hasStockViewers() bool {
	return slices.ContainsFunc(c.watchers, func(w *watcher) bool { return !w.steered })
}

// hasFrailViewers reports whether a handover may cost any of them a layer.
func (c *camera) hasFrailViewers() bool {
	return c.onward > farMs*time.Millisecond || slices.ContainsFunc(c.watchers, (*watcher).frail)
}

func (w *watcher) frail() bool {
	status, measuring := w.status(), false
	w.r.guard(w.id, func() { measuring = w.feed.Measuring() })
	return w.terms.WebSocket || status.RTTMs > farMs || measuring // the next relay would measure its link anew
}

// reseatStandbys has some cameras' clients stand by elsewhere, if their standby has promised more seats than it has.
func (r *Relay) reseatStandbys(now units.Instant, standbys placement.Fleet, cameras []*camera) {
	given := map[session.Address]int{}
	for _, c := range cameras {
		from := r.describe(now, c.standby)
		if from.Room >= 0 || !c.mayReseat(now) {
			continue
		}
		unseated := float64(-from.Room) / float64(max(from.Free-from.Room, 1))
		roomy := standbys.Where(func(s placement.Relay) bool { return s.Room-given[s.Address] >= 2*c.seated })
		if len(roomy) > 0 && r.config.Rand.Float64() < max(unseated*reseatShare, 1/float64(len(cameras))) {
			c.standby, c.reseatUntil = roomy[r.config.Rand.IntN(len(roomy))].Address, now.Add(aimFor)
			given[c.standby] += c.seated
		}
	}
}

// mayReseat reports whether the camera has viewers, and nothing else is deciding where they stand by.
func (c *camera) mayReseat(now units.Instant) bool {
	settled := now >= c.reseatUntil && c.move.to == "" && !c.moving(now)
	return c.seated > 0 && c.flowing(now) && settled
}

// reviewExposure names another standby to each viewer that has long stood by in this zone. One that the first relay of its Route
// has turned away tries no other while it has any standby. It may also be unable to reach other zones, so the waits grow.
func (c *camera) reviewExposure(now units.Instant, standbys placement.Fleet) {
	r := c.r
	exposed := func(w *watcher) bool { return r.zoneOf(w.partner) == r.config.Zone }
	switch {
	case !slices.ContainsFunc(c.watchers, exposed), len(standbys) == 0, standbys[0].Zone == r.config.Zone:
		c.exposedAt = 0
	case c.move.to != "": // which explains it, until the moment that it is given up
		c.exposedAt, c.exposedUntil = now, now
	case c.exposedAt == 0, c.exposedFrom != c.standby: // they may be on their way
		c.exposedAt, c.exposedUntil, c.exposedFrom = now, now.Add(aimFor/4), c.standby
	case now >= c.exposedUntil && c.viewerRoute.current() && !c.viewerRoute.Dry && !c.departing():
		c.exposedUntil = now.Add(min(max(now.Sub(c.exposedAt)/2, aimFor/2), mostRest))
		others := standbys.Where(func(s placement.Relay) bool { return s.Address != c.standby || s.Room > 0 })
		for _, w := range c.watchers {
			if route := c.viewerRoute.Route; exposed(w) {
				route.Relays = r.putFirst([]session.Address{others.Shuffled(r.config.Rand).WithRoom(1).Address}, route.Relays)
				w.r.send(w.id, control.KindRoute, route)
			}
		}
	}
}
