package upload

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/send/scavenge"
)

// Spare returns what a publisher's uplink has to spare.
func (s *Sender) Spare(now units.Instant) scavenge.Room {
	g, f := &s.source.governor, &s.flight
	l := scavenge.Link{
		Video: needsOf(flowing(s.source.ladder(now)))[g.sending(now)].mean, Proved: g.estimate.Likely, Limit: f.bottleneck.rate(),
		Backlog: s.backlog(now),
	}
	// The estimate may have been read while the link fell short. It is kept to only where no queue would show the limit.
	if g.estimate.Limited && l.Limit > 2*g.estimate.Likely {
		l.Limit = g.estimate.Likely
	}
	l.Limit = min(l.Limit, g.policer.limit(now, l.Video))
	return f.Leftover(now, l)
}
