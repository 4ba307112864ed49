package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// allow returns as much of a grace as the operator does.
func (m *machine) allow(grace time.Duration) time.Duration {
	return min(grace, media.GraceFor(m.config.MaxDelay))
}

// reviewGrace has the camera's video sent here, and kept, for as long as any delayed viewer can use it. It needs Control.
func (c *camera) reviewGrace(now units.Instant) {
	if c.r.config.MaxDelay == 0 {
		return
	}
	grace := c.outlet.longestGrace()
	for _, o := range c.remotes {
		grace = max(grace, o.longestGrace())
	}
	for _, d := range c.downstreams {
		if d.sender != nil && (d.need.Viewers > 0 || d.uplink != nil) { // or two relays that pull from each other would keep it up
			grace = max(grace, c.r.allow(d.sender.Grace()))
		}
	}
	c.video.SetGrace(grace)
	for _, s := range c.sources {
		if s.steered && s.ingest != nil && s.ingest.Grace(now, grace) {
			c.r.agenda.Set(&s.Task, now)
		}
	}
	for _, u := range c.upstreams {
		if u.ingest != nil && u.ingest.Grace(now, grace) {
			c.r.agenda.Set(&u.Task, now)
		}
	}
}

// longestGrace looks at no feed if it need not, since other loops may be held meanwhile.
func (o *outlet) longestGrace() (grace time.Duration) {
	if !o.delayed {
		return 0
	}
	for _, w := range o.watchers {
		grace = max(grace, w.feed.Grace())
	}
	return grace
}

// stalled reports whether a publisher whose video has paused is still here, and says that it will go on for delayed viewers.
func (c *camera) stalled(now units.Instant) bool {
	if now.Sub(c.publishedAt) >= c.video.Grace() {
		return false
	}
	s := c.publisher()
	return s != nil && now.Sub(s.heard) < dryAfter && s.ingest.Epoch() != control.Standby && s.ingest.Ladder().Rungs[media.Base].Live
}
