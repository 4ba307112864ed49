package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

// When a camera's relay is cut off from the cluster, the viewers who got it
// through other relays are stranded. If there is room they come here, and
// nobody else is disturbed. If not, the camera is sent to its standby.

const (
	// sounding is how long peers have to show that they can be reached.
	sounding = 150 * time.Millisecond
	// evictFor is how long the camera is then asked to leave.
	evictFor = 3 * time.Second
	// evictNotice comes first, for any who can still hear to pull from its standby.
	evictNotice = 200 * time.Millisecond
)

type eviction struct {
	strandedAt units.Instant
	// failedAt is when the viewers here all fell silent or, with the Bus silent
	// too, a newcomer found the relay full.
	failedAt   units.Instant
	wasWatched bool
	soundedAt  units.Instant // zero unless peers are being dialled
	evictUntil units.Instant
}

// reviewStranded decides at the start only: later, those who have come here
// would count twice.
func (c *camera) reviewStranded(now units.Instant) {
	watched := c.watched(now)
	if c.wasWatched && !watched && (len(c.watchers) > 1 || c.r.cluster.Isolated(now)) {
		c.failedAt = now
	}
	c.wasWatched = watched
	failing := now.Sub(c.failedAt) < dryAfter+sounding
	if !c.local(now) || !failing && !slices.ContainsFunc(c.downstreams, func(d *downstream) bool { return d.stranded > 0 }) {
		c.strandedAt, c.soundedAt = 0, 0
		return
	}
	if c.strandedAt == 0 {
		c.strandedAt = now
	}
	switch {
	case now < c.evictUntil:
	case c.soundedAt == 0:
		// If nobody is watching here, the move costs nothing, and it may be
		// that viewers are cut off as well.
		mustGo := c.r.seats.stranded > c.r.free() || !watched
		if failing || mustGo && now.Sub(c.strandedAt) <= 2*reviewEvery {
			c.sound(now)
		}
	case c.r.lag.stalledAt > c.soundedAt: // the dials stood still with this relay
		c.soundedAt = 0
	case now.Sub(c.soundedAt) >= sounding && !c.reachesPeers(now):
		c.evictUntil = now.Add(evictFor)
	}
}

// inDoubt reports whether the camera may be about to be sent away.
func (c *camera) inDoubt(now units.Instant) bool {
	return c.soundedAt != 0 && now.Sub(c.soundedAt) <= sounding+reviewEvery
}

func (c *camera) watched(now units.Instant) bool {
	return slices.ContainsFunc(c.watchers, func(w *watcher) bool { return now.Sub(w.heard) < dryAfter })
}

// sound dials some peers, since silent pulls may only mean that their relays
// have died. The Bus could not tell: it may be down too.
func (c *camera) sound(now units.Instant) {
	c.soundedAt, c.unsettledAt = now, now
	order := c.order()
	for _, relay := range order[:min(len(order), sweepWidth)] {
		c.connect(now, relay)
	}
}

// reachesPeers reports whether any dial has been answered since the sounding,
// even with a no, or is still making steps. One step may be only a local proxy.
func (c *camera) reachesPeers(now units.Instant) bool {
	return c.refusedAt >= c.soundedAt || slices.ContainsFunc(c.upstreams, func(u *upstream) bool {
		return u.heard > c.soundedAt || u.ingest == nil && c.r.shell.Stalled(u.id) < sounding
	})
}
