package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A move hands over one camera with its viewers, or one copy's viewers. First they are all told to stand by on the relay
// that they are to go to, and once they do, to leave. Package placement and rebalance.go say when and where.
// A drain moves every camera, at once and to wherever its clients stand by.

const (
	// aimFor is time to dial a standby twice.
	aimFor = 8 * time.Second
	// A move that has failed is not tried again for leastRest, and then for twice as long each time.
	leastRest, mostRest = 10 * time.Second, 10 * time.Minute
)

type move struct {
	to      session.Address // empty unless one is under way that may be given up
	partial bool            // only some viewers go, and not the publisher
	hurried bool            // it is an evacuation
	aimedAt units.Instant
	wentAt  units.Instant // zero until the handovers begin

	rest      time.Duration
	restUntil units.Instant
	roomyAt   units.Instant // when the link that brings the camera last had room for all its layers
}

func (m *move) backOff(now units.Instant) {
	rest := min(max(2*m.rest, leastRest), mostRest)
	*m = move{rest: rest, restUntil: now.Add(rest)}
}

// departing reports whether the camera's clients have been told to leave.
func (c *camera) departing() bool { return c.move.wentAt != 0 }

// evacuate starts a drain's move, if the relay drains.
func (c *camera) evacuate() { c.move = move{wentAt: c.r.drain.began} }

// vacated reports whether all its clients who can be handed over have been. Plain WHIP and WHEP clients cannot.
func (c *camera) vacated(now units.Instant) bool {
	s := c.publisher()
	// One that has only just begun may know of no other relay, and its video is on its way.
	starting := slices.ContainsFunc(c.sources, func(s *source) bool { return s.joining && now.Sub(s.began) < settling })
	return !c.hasMovableViewers() && (c.move.partial || !(s != nil && s.steered && c.local(now)) && !starting)
}

func (c *camera) moveTo(now units.Instant, relay session.Address) {
	c.move.to, c.move.aimedAt = relay, now
	c.viewerRoute.datagram = nil // it is news to any viewer that was given a route of its own
	for _, w := range c.watchers {
		w.stays = w.isLocal(relay) && !c.r.far(w.partner)
	}
	c.reviewNow(now)
}

// moveSome is moveTo for only some of the camera's viewers.
func (c *camera) moveSome(now units.Instant, relay session.Address, viewers []*watcher) {
	c.moveTo(now, relay)
	c.move.partial = true
	for _, w := range c.watchers {
		w.stays = !slices.Contains(viewers, w)
	}
}

func (c *camera) reviewMove(now units.Instant) {
	m, r := &c.move, c.r
	if m.to == "" {
		c.bypassThinLink(now)
		return
	}
	s, to := c.publisher(), r.describe(now, m.to)
	switch {
	case m.wentAt != 0 && c.vacated(now):
		if r.counts.Moves++; m.partial && !r.far(m.to) {
			m.backOff(now) // they may be sent back to their camera
		} else {
			*m = move{}
		}
	case !to.Open || m.wentAt == 0 && (!c.flowing(now) || s == nil && c.moving(now)), m.wentAt == 0 && now.Sub(m.aimedAt) > aimFor, m.wentAt != 0 && now.Sub(m.wentAt) > drainLimit:
		c.giveUpMove(now)
	case m.wentAt != 0:
		r.neighbour(now, m.to).heirUntil = now.Add(2 * reviewEvery)
	case !c.aimed(s) && !m.overdue(now):
	case to.Free < c.seated && !m.partial:
		c.giveUpMove(now)
	default:
		m.wentAt = now
	}
}

// aimed reports whether all clients who are to move stand by on the move's target. s is the publisher, if it is here.
func (c *camera) aimed(s *source) bool {
	m := &c.move
	if s != nil && s.partner != m.to && !m.partial {
		return false
	}
	return !slices.ContainsFunc(c.watchers, func(w *watcher) bool { return w.steered && w.seated && !w.stays && w.partner != m.to })
}

func (c *camera) giveUpMove(now units.Instant) {
	c.move.backOff(now)
	c.r.counts.MovesGivenUp++
	for _, w := range c.watchers {
		w.feed.Staying()
	}
}
