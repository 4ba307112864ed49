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
	// From crowdedFrom, video leaves handshakes little time. The relay says so for crowdedFor after that.
	crowdedFrom, crowdedFor = 0.6, 5 * time.Second
	// standbySpread leaves time, within the 15 s that are promised, to notice the loss and for the handshake.
	standbySpread = 9 * time.Second
	// A viewer that is refused for want of CPU comes back after leastRetry, and up to retrySpread more. To refuse it costs CPU too.
	leastRetry, retrySpread = time.Second, 2 * time.Second
)

// pressure is whether a relay is busy. Each change is news to all its clients, so it changes seldom.
type pressure struct {
	busy         bool
	pressedAt    units.Instant
	crowdedUntil units.Instant
}

// note takes the share of its time, or of the cores, that some loop has used in the last second.
func (p *pressure) note(now units.Instant, share float64) {
	if share >= crowdedFrom {
		p.crowdedUntil = now.Add(crowdedFor)
	}
	if share >= busyFrom || p.busy && share >= busyUntil {
		p.busy, p.pressedAt = true, now
	} else if now.Sub(p.pressedAt) >= busyFor {
		p.busy = false
	}
}

func (p *pressure) crowded(now units.Instant) bool { return now < p.crowdedUntil }

// spreadMs returns that of the camera's routes. A move cannot wait for its clients' standbys, nor can viewers across a cut.
func (c *camera) spreadMs() int {
	urgent := c.move.to != "" || c.summoned || c.r.reach.cutOff
	if !c.r.pressure.busy || urgent {
		return 0
	}
	return int(standbySpread.Milliseconds())
}

// retryAfter returns a session.Refusal's.
func (r *Relay) retryAfter() time.Duration {
	if !r.pressure.busy {
		return 0
	}
	return leastRetry + time.Duration(r.config.Rand.Int64N(int64(retrySpread)))
}
