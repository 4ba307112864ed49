package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// When a zone is lost, two thirds of all clients need a new standby. A relay with time to spare lets them
// dial at once. A busy one has them take turns, since their handshakes would hold up the video.
const (
	// A relay is busy once video takes busyFrom of a loop or of its cores, and until that has been under busyUntil for busyFor.
	busyFrom, busyUntil, busyFor = 0.3, 0.25, 10 * time.Second
	// A busy relay is also thrifty: it sends frames whole, and its loops take longer turns.
	// That saves a quarter of its time, so it goes on until video has taken under thriftyUntil.
	thriftyUntil = busyFrom / 2
	// From quietFrom it asks calm viewers for fewer reports. That saves a sixth more, but slows their failover.
	quietFrom, quietUntil = 0.5, 0.35
	// From crowdedFrom, video leaves handshakes little time. The relay says so for crowdedFor after that.
	crowdedFrom, crowdedFor = 0.6, 5 * time.Second
	// standbySpread leaves time, within the 15 s that are promised, to notice the loss and for the handshake.
	standbySpread = 9 * time.Second
	// A viewer that is refused for want of CPU comes back after leastRetry, and up to retrySpread more. To refuse it costs CPU too.
	leastRetry, retrySpread = time.Second, 2 * time.Second
)

// pressure is whether a relay is busy. Each change is news to all its clients, so it changes seldom.
type pressure struct {
	busy, thrifty, quiet latch
	crowdedUntil         units.Instant
}

// note takes the share of its time, or of the cores, that some loop has used in the last second.
func (p *pressure) note(now units.Instant, share float64) {
	if share >= crowdedFrom {
		p.crowdedUntil = now.Add(crowdedFor)
	}
	p.busy.note(now, share, busyFrom, busyUntil)
	p.thrifty.note(now, share, busyFrom, thriftyUntil)
	p.quiet.note(now, share, quietFrom, quietUntil)
}

// latch is on from one share, and until that has been under another for busyFor.
type latch struct {
	on     bool
	heldAt units.Instant
}

func (l *latch) note(now units.Instant, share, from, until float64) {
	if share >= from || l.on && share >= until {
		l.on, l.heldAt = true, now
	} else if now.Sub(l.heldAt) >= busyFor {
		l.on = false
	}
}

func (p *pressure) crowded(now units.Instant) bool { return now < p.crowdedUntil }

// spreadMs returns that of the camera's routes. A move cannot wait for its clients' standbys, nor can viewers across a cut.
func (c *camera) spreadMs() int {
	urgent := c.move.to != "" || c.summoned || c.r.reach.cutOff
	if !c.r.pressure.busy.on || urgent {
		return 0
	}
	return int(standbySpread.Milliseconds())
}

// retryAfter returns a session.Refusal's.
func (r *Relay) retryAfter() time.Duration {
	if !r.pressure.busy.on {
		return 0
	}
	return leastRetry + time.Duration(r.config.Rand.Int64N(int64(retrySpread)))
}
