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

// SpareOfLink returns what the link of a pull has to spare, beside all the video that is known to cross it.
// For as long as this is asked, the pull seldom probes: each probe fills the link, and would find only what the transfer leaves.
func (s *Sender) SpareOfLink(now units.Instant, video units.Bitrate) scavenge.Room {
	s.governor.transferUntil = now.Add(TurnEvery)
	l := scavenge.Link{Video: video, Backlog: s.backlog(now)}
	if e := &s.governor.estimate; s.governed() {
		l.Proved, l.Limit = e.Likely, s.flight.bottleneck.rate()
		if e.Limited { // a probe of one pull finds only what the others leave it
			l.Limit = min(l.Limit, e.Likely+max(0, video-s.flight.Gauge.Received()))
		}
	}
	return s.flight.Leftover(now, l)
}
