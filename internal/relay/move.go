package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A move is a drain of one camera, or of one copy's viewers. First they are all told to stand by on the
// relay that they are to go to. Once they do, they are handed over as in a drain. Package placement and rebalance.go say when and where.

const (
	// aimFor is time to dial a standby twice.
	aimFor = 8 * time.Second
	// A move that has failed is not tried again for leastRest, and then for twice as long each time.
	leastRest, mostRest = 10 * time.Second, 10 * time.Minute
)

type move struct {
	to      session.Address // empty unless one is under way
	aimedAt units.Instant
	wentAt  units.Instant // zero until the handovers begin

	rest      time.Duration
	restUntil units.Instant
}

func (m *move) backOff(now units.Instant) {
	rest := min(max(2*m.rest, leastRest), mostRest)
	*m = move{rest: rest, restUntil: now.Add(rest)}
}

// departedAt returns when the camera's clients were told to leave, by a drain or a move, or zero.
func (c *camera) departedAt() units.Instant {
	if c.r.draining() {
		return c.r.drain.began
	}
	return c.move.wentAt
}

func (c *camera) departing() bool { return c.departedAt() != 0 }

func (c *camera) moveTo(now units.Instant, relay session.Address) {
	c.move.to, c.move.aimedAt = relay, now
	for _, w := range c.watchers {
		w.stays = w.isLocal(relay) && !c.r.far(w.partner)
	}
	c.reviewNow(now)
}

func (c *camera) reviewMove(now units.Instant) {
	m, r := &c.move, c.r
	if m.to == "" {
		return
	}
	s, to := c.publisher(), r.describe(now, m.to)
	switch {
	case m.wentAt != 0 && s == nil && !c.hasMovableViewers():
		r.counts.Moves++
		*m = move{}
	case !to.Open || !c.flowing(now) && m.wentAt == 0, m.wentAt == 0 && now.Sub(m.aimedAt) > aimFor, m.wentAt != 0 && now.Sub(m.wentAt) > drainLimit:
		c.giveUpMove(now)
	case m.wentAt != 0:
		r.neighbour(now, m.to).heirUntil = now.Add(2 * reviewEvery)
	case s != nil && s.partner != m.to, slices.ContainsFunc(c.watchers, func(w *watcher) bool { return w.steered && w.seated && !w.stays && w.partner != m.to }):
	case to.Free < c.seated:
		c.giveUpMove(now)
	default:
		m.wentAt = now
	}
}

func (c *camera) giveUpMove(now units.Instant) {
	c.move.backOff(now)
	c.r.counts.MovesGivenUp++
	for _, w := range c.watchers {
		w.feed.Staying()
	}
}
