package upload

import (
	"cmp"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// The senders on an edge's link are on several relays, and only the edge sees them all. It tells each what TakeTurns would find for itself.

// unproved is how many layers a forwarded camera offers before a probe. An edge's way out is thin as a rule, and
// viewers who all took top layers at once would have frozen before any sender knew.
const unproved = 2

// A link needs withHeaders times its layers' rate to keep them, and more to take on another.
const withHeaders, withHeadersAndKeyframes = 1.08, 1.15

// mostBeside bounds the padding that an edge can draw, by saying that much else crosses its link.
const mostBeside = 100 * units.Mbps

// Share tells the sender of a pull, or of a forwarded camera, what else crosses its link.
func (s *Sender) Share(now units.Instant, link control.SharedLink) {
	p, g := &s.pull, s.governor
	link.Fewest, link.Rate = min(max(link.Fewest, 0), media.MaxLayers), min(max(link.Rate, 0), unbounded)
	p.link = &link
	start := link.Fewest
	if p.forwards != nil {
		start = cmp.Or(start, unproved)
	}
	if start == 0 || !s.serving() {
		return
	}
	switch p.governedUntil = now.Add(governFor); {
	case !s.Watched(), !p.shared && s.Layers()>>start == 0:
		g.selector.Resume(now, media.Layer(start-1), [media.MaxLayers]uint8{})
	case link.Fewest == 0:
	case g.carried() > link.Fewest+1, // no camera keeps its top layer while another has only the base
		g.carried() > link.Fewest && link.Rate.Times(withHeaders) > s.flight.bottleneck.ceiling():
		g.parting, g.partsAt = g.carried(), now.Add(notice)
		g.selector.Resume(now, g.selector.Layer()-1, g.selector.Failures())
		g.estimator = bwe.NewUplinkEstimator()
	}
	p.shared = true
	g.turn.waiting = g.turn.waiting || !link.Turn && !g.estimator.Searching()
}

// Watched reports whether the far end wants any layer.
func (s *Sender) Watched() bool { return s.pull.watched }

// Offered returns the layers as the far end was last told of them.
func (s *Sender) Offered() media.Ladder { return s.told.Rungs }

// awaitsLink reports whether an edge's link is not to be probed by this sender now.
func (s *Sender) awaitsLink(now units.Instant) bool {
	link := s.pull.link
	if link == nil {
		return false
	}
	rungs, carried := s.camera.Ladder(now), s.governor.carried()
	others := link.Rate > needsOf(rungs)[carried].mean
	gain := rungs[min(carried, media.MaxLayers-1)].Rate - rungs[carried-1].Rate
	return !link.Turn || others && (link.Rate+gain).Times(withHeadersAndKeyframes) > s.flight.bottleneck.rate()
}

// Wide reports whether the link of some senders has shown no limit, and their packet trains find it ample for a rate.
func Wide(now units.Instant, senders []*Sender, rate units.Bitrate) bool {
	var all bottleneck
	for _, s := range senders {
		g, link := s.governor, &s.flight.bottleneck
		if met := max(g.turn.shed, g.policer.at); s.flight.losses.overflowing || met != 0 && now.Sub(met) < overloadMemory || g.estimate.High != 0 && g.estimate.High < unbounded {
			return false
		}
		all.bytes, all.seconds, all.scatter = all.bytes+link.bytes, all.seconds+link.seconds, all.scatter+link.scatter
	}
	return all.bytes > 0 && all.floor() > rate.Times(ample)
}
