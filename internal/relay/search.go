package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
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
	// While the Bus is heard a sweep seldom finds anything, and a late relay makes its cameras seem missing on all the others.
	// So such guesses are rationed: each offer takes guessCost for each relay of the cluster, with guessCredit in hand.
	// The whole cluster then makes 200 a second, whatever its size and however many cameras are missing.
	guessCost, guessCredit = 5 * time.Millisecond, 5 * time.Second
	// A relay in another region takes any pull, which is kept while the camera is missing. One that has mostTried is sought no further.
	mostTried = 12
)

// search looks for a camera that is needed here: where it is said to be, where
// it was going next, and at last on the relays of its order.
func (c *camera) search(now units.Instant) {
	if c.missingSince == 0 {
		c.missingSince, c.sweepAt = now, now
	}
	location, _ := c.r.cluster.Locate(c.name)
	hurries := c.r.mayGuess(now) || c.lostTouch(now, location.Relay)
	c.sweepForRegained(now, hurries)
	c.canvass(now)
	if now < c.sweepAt && location.Relay == c.tried {
		c.searchUnheard(now)
		return
	}
	missing := now.Sub(c.missingSince)
	every, further := min(max(missing/8, fastestSweep), slowestSweep), 1
	if rest := len(c.order()) - sweepWidth; every > blindSweep && (c.r.cluster.Isolated(now) || hurries && c.healing(now)) {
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
	c.guess(now, func() { c.sweepAmong(now, c.r.cluster.Unheard(now)) })
	if missing >= trustBus || c.r.cluster.Isolated(now) {
		c.sweep(now, further)
	}
}

// lostTouch reports whether a relay is out of reach, or has been while the camera was missing.
func (c *camera) lostTouch(now units.Instant, relay session.Address) bool {
	return c.r.outOfReach(now, relay) || c.r.cluster.Contact(relay).RegainedAt > c.missingSince
}

// sweepForRegained brings the next sweep forward when a peer answers again. The camera
// may have been there all along, and the Bus then has no news of it.
func (c *camera) sweepForRegained(now units.Instant, hurries bool) {
	if c.regained == c.r.reach.regained {
		return
	}
	c.regained = c.r.reach.regained
	if turn := max(now, c.r.blindUntil); hurries && c.sweepAt.Sub(turn) > blindSweep {
		c.sweepAt, c.r.blindUntil = turn, turn.Add((sweepWidth+1)*blindOffer)
	}
}

// healing reports whether a dial that was made during a cut may still stand in the way of a new one.
func (c *camera) healing(now units.Instant) bool {
	return c.regained > c.missingSince && now.Sub(c.regained) < dialTimeout
}

// sweep asks the first relays of the camera's order, and so many of the rest.
func (c *camera) sweep(now units.Instant, further int) {
	if len(c.upstreams) >= mostTried && !c.r.cluster.Isolated(now) {
		further = 0
	}
	c.guess(now, func() { c.sweepOver(now, c.order(), further, &c.sweeps) })
}

// mayGuess reports whether the relay may offer pulls to peers that are not said to have the camera.
func (r *Relay) mayGuess(now units.Instant) bool {
	return r.guessesPaid.Sub(now) < guessCredit || r.cluster.Isolated(now)
}

// knownSilentOn reports whether a relay that is short of guesses takes a peer's word that the camera sends nothing there.
// Its viewers are then spared a search of their own, in which each would make an offer a second.
func (c *camera) knownSilentOn(now units.Instant, relay session.Address) bool {
	r := c.r
	if r.guessesPaid.Sub(now) < guessCredit/2 || r.cluster.State(now, relay) != cluster.Alive || r.cluster.LastLoad(relay).CutOff {
		return false
	}
	location, _ := r.cluster.Locate(c.name)
	return location.Relay != relay || location.Dry || c.hears(now, relay)
}

// guess makes such offers, if the relay may.
func (c *camera) guess(now units.Instant, offer func()) {
	r, before := c.r, len(c.upstreams)
	if !r.mayGuess(now) {
		return
	}
	offer()
	if made := len(c.upstreams) - before; !r.cluster.Isolated(now) {
		r.guessesPaid = max(now, r.guessesPaid).Add(time.Duration(made*len(c.order())) * guessCost)
	}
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
