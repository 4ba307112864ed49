package upload

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/send/scavenge"
)

// Spare returns what a publisher's uplink has to spare.
func (s *Sender) Spare(now units.Instant) scavenge.Room {
	g, f := &s.source.governor, &s.flight
	l := scavenge.Link{
		Video: needsOf(flowing(s.source.ladder(now)))[g.sending(now)].mean, Proved: g.estimate.Likely, Limit: min(f.bottleneck.rate(), scavenge.Fastest),
		Backlog: s.backlog(now),
	}
	if g.estimate.Limited {
		l.Limit = min(l.Limit, g.estimate.Likely.Times(shedMargin)) // it was read while the link fell short
	}
	return f.Leftover(now, l)
}
