package bwe

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// settled is how long a layer is sent before it is sounded. Its first keyframe and the search that won it are over by then.
	settled = 3 * time.Second
	// soundingSpare is what frames must have in hand. They leave more slowly in a sounding, and may wait for a repair.
	soundingSpare = 50 * time.Millisecond
)

// sound returns the padding that looks for a policer over TCP, when nothing else is being asked of the link.
func (p *Policy) sound(now units.Instant, v *View) probe.Cluster {
	s, e, layer := &p.sounding, &p.estimate, p.selector.Layer()
	if !v.Gauge.Ordered || p.share.Crowded {
		*s = probe.Sounding{}
		return probe.Cluster{}
	}
	if p.barredBefore != 0 {
		s.Inherit(now, p.barredBefore)
		p.barredBefore = 0
	}
	for l := range p.needs {
		s.Follow(edgeOf(p.needs[l].Stay).From)
	}
	if next := p.needs.Above(layer); p.policed && e.Limiter != capacity.Policer && e.Limited && next != media.NoLayer {
		// The belief has only lapsed, and the next search would pass through the bucket.
		if edge := edgeOf(p.needs[next].Stay).From; e.Likely < edge {
			s.Suspect(now, edge)
		}
	}
	p.policed = e.Limiter == capacity.Policer
	need := &p.needs[layer]
	edge := edgeOf(need.Stay).From
	// A search that the window has ended counts as having gone all the way, and a proof holds only so much of that.
	searched := v.Gauge.Resent == 0 && e.Searched >= edge && e.Searched < kbps(math.MaxUint16).rate()
	if layer > p.needs.Highest(media.Base) && now.Sub(p.moved) > settled && !searched && !e.Elastic && s.Wants(edge) {
		s.Begin(now, edge, need.Wire.Times(0.995/selector.Share))
	}
	// If the link has fallen, the padding would break the lower layer too. A layer that is withheld needs no verdict.
	if (e.Limited && e.Likely < s.Edge()/2 || v.Ceilings.Holds(now, selector.Timing) && s.Edge() > 2*edge) && !s.Bars(s.Edge()) {
		s.Abandon()
	}
	quiet := !p.Searching() && !p.share.Listening && !p.selector.Starved() && !p.deaf(now) && !v.Hold
	return s.Advance(now, quiet && !v.InKeyframe && v.Sending == layer && v.Spare > soundingSpare, &p.prober)
}

// bar withholds the lowest layer above the base that a sounding has ruled out.
func (p *Policy) bar(v *View) {
	v.Ceilings.Lift(selector.Policer)
	for l := p.needs.Above(p.needs.Highest(media.Base)); l != media.NoLayer; l = p.needs.Above(l) {
		if p.sounding.Bars(edgeOf(p.needs[l].Stay).From) {
			v.Ceilings.Withhold(selector.Policer, l, units.Never)
			return
		}
	}
}
