package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Any camera may publish unannounced on a peer that is cluster.Unheard, so searches pull from it.

// hiddenFor returns for how long a peer that is unheard may have had a rival to s that could
// be asked about. It is false if the Bus, while it still heard them, would have told of any.
func (c *camera) hiddenFor(now units.Instant, s *source) (time.Duration, bool) {
	r, news := c.r, max(s.began, s.backAt)
	since, hidden := news, false
	for _, relay := range r.cluster.Unheard(now) {
		if s.yieldsTo != 0 || news > r.cluster.HeardAt(relay).Add(-busDoubt) {
			since, hidden = max(since, r.cluster.Contact(relay).RegainedAt), true
		}
	}
	return now.Sub(since), hidden
}

// searchUnheard keeps up the search where the Bus would not tell of the camera's return, however
// rare sweeps have become. Missing cameras take turns, as they do when all sweeps are blind.
func (c *camera) searchUnheard(now units.Instant) {
	r := c.r
	if now < c.strayAt || r.cluster.Isolated(now) || !r.mayGuess(now) {
		return
	}
	if unheard := r.cluster.Unheard(now); len(unheard) > 0 {
		c.strayAt = max(now.Add(blindSweep), r.reach.straysBusy)
		r.reach.straysBusy = c.strayAt.Add(time.Duration(min(len(unheard), sweepWidth+1)) * blindOffer)
		c.guess(now, func() { c.sweepAmong(now, unheard) })
	}
}

// canvass finds the camera by the peers' Statements, while so many are missing that blind sweeps wait long for their turns.
func (c *camera) canvass(now units.Instant) {
	r := c.r
	waits := max(r.blindUntil, r.reach.straysBusy).Sub(now) > 3*blindSweep/2 || !r.mayGuess(now)
	if waits && now >= c.canvassAt {
		c.canvassAt = now.Add(blindSweep)
		c.connect(now, r.cluster.Canvass(now, c.name, blindSweep))
	}
}

// sweepAmong is a sweep of peers that are unheard, which come last in the camera's order.
func (c *camera) sweepAmong(now units.Instant, unheard []session.Address) {
	if len(unheard) == 0 {
		return
	}
	order := slices.DeleteFunc(slices.Clone(c.order()), func(relay session.Address) bool { return !slices.Contains(unheard, relay) })
	c.sweepOver(now, order, 1, &c.straySweeps)
}
