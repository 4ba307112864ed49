package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// When a zone is lost, two thirds of all clients need a new standby. A relay with time to spare lets them
// dial at once. A busy one has them take turns, over as long as their handshakes need in the time that video leaves.
// See journal/decisions/speed/the-slow-phases.md.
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
	// With room for the handshakes it is halved, down to leastSpread.
	standbySpread = 9 * time.Second
	leastSpread   = standbySpread / 8
	// Those handshakes take as much CPU as about 1.3 s of the relay's video, on a fast core or a slow one. They are given a third of
	// what video leaves of fullShare, as if they took standbysCost. A loop does loopsPart of that work, and any core the rest.
	standbysCost, fullShare, loopsPart = 4 * time.Second, 0.9, 0.15
	// A viewer that is refused for want of CPU comes back after leastRetry, and up to retrySpread more. To refuse it costs CPU too.
	leastRetry, retrySpread = time.Second, 2 * time.Second
)

// pressure is whether a relay is busy. Each change is news to all its clients, so it changes seldom.
type pressure struct {
	busy, thrifty, quiet latch
	crowdedUntil         units.Instant
	spread               time.Duration // the longest that a loop has asked for within busyFor
	spreadAt             units.Instant
}

// noteRoom takes what one loop's video has used in the last second, and how many of the relay's cores that of all loops has.
// Video keeps one core to itself at the least, since handshakes that share it delay every turn.
func (p *pressure) noteRoom(now units.Instant, own session.Work, used, cores float64) {
	// A loop that has to wait for its core, or for other loops, waits as long in its part of a handshake.
	part, used := max(own.Cores, own.Loop), max(used, own.Loop)
	fits := func(spread time.Duration) bool {
		more := float64(standbysCost) / float64(spread)
		return max(used, 1)+used*more <= fullShare*cores && own.Loop+part*more*loopsPart <= fullShare
	}
	spread := leastSpread
	for spread < standbySpread && !fits(spread) {
		spread *= 2
	}
	if spread >= p.spread || now.Sub(p.spreadAt) >= busyFor {
		p.spread, p.spreadAt = spread, now
	}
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

// tight reports whether video leaves so little time that a stall may be of the relay's own making.
func (p *pressure) tight(now units.Instant) bool {
	return p.crowded(now) || p.busy.on && p.spread == standbySpread
}

// spreadMs returns that of the camera's routes. A move cannot wait for its clients' standbys, nor can viewers across a cut.
func (c *camera) spreadMs() int {
	urgent := c.move.to != "" || c.summoned || c.r.reach.cutOff
	if !c.r.pressure.busy.on || urgent {
		return 0
	}
	return int(c.r.pressure.spread.Milliseconds())
}

// retryAfter returns a session.Refusal's.
func (r *Relay) retryAfter() time.Duration {
	if !r.pressure.busy.on {
		return 0
	}
	return leastRetry + time.Duration(r.config.Rand.Int64N(int64(retrySpread)))
}
