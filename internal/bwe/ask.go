package bwe

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// probe returns the padding to send, and the queue at which the feed is to end it, if it must see to that.
func (p *Policy) probe(now units.Instant, v *View, in *selector.Input) (cluster probe.Cluster, bearable time.Duration) {
	const sipped = 1.1 // a link that is sent no video is tried at a little more than that would take
	wire := p.needs[p.selector.Layer()].Wire
	if !keyframeSoon(now, v) {
		p.betweenKeyframes = now
	}
	switch {
	case p.deaf(now):
		return probe.Cluster{}, 0
	case p.selector.Starved():
		return p.prober.Sip(now, wire.Times(sipped)), 0
	case p.share.Listening || p.share.Crowded: // the group asks the questions
		cluster = p.Probe(now, v.Gauge, wire, v.Spare)
	default:
		bands := p.bands(now, v, in)
		cluster = p.Probe(now, v.Gauge, wire, p.spareForProbes(now, v), bands[:]...)
	}
	if cluster = cmp.Or(cluster, p.share.Pad); cluster.ID > probe.LastID && (!p.share.Crowded || v.Reserved != 0) {
		bearable = max(v.Room-v.Reserved, time.Millisecond) / 2 // a ramp is planned for a crowd, and not by what this link has borne
	}
	return cluster, bearable
}

// bands returns the edges that could change the layer: its own first, and then those above.
func (p *Policy) bands(now units.Instant, v *View, in *selector.Input) (bands [media.MaxLayers]selector.Band) {
	layer, e := p.selector.Layer(), &p.estimate
	stay := p.needs[layer].Stay
	// A ramp is too gentle to empty a bucket, so it cannot stand in for the search for one.
	// Nor would it show that a policer has fallen to just over the layer. Over TCP, to look for that would cost freezes.
	vouched := p.share.Vouched && p.target >= stay.To && e.Searched >= edgeOf(stay).From && (e.Limiter != capacity.Policer || v.Gauge.TCP)
	// A download leaves no room to look for, but a layer that all but fills the link can pass for one.
	shared := e.Elastic && e.High != capacity.Unbounded
	if layer > p.needs.Highest(media.Base) && !vouched && !shared {
		bands[0] = stay
	}
	for l := p.selector.Next(now, in); l != media.NoLayer; l = p.selector.Above(now, in, l) {
		bands[l] = p.needs[l].Climb
	}
	if p.lag.holds(now) {
		bands[0] = selector.Band{} // no answer could take the layer away
	}
	return bands
}

// spareForProbes returns how much later a probe's queue may make the frames.
func (p *Policy) spareForProbes(now units.Instant, v *View) time.Duration {
	// A probe leaves up to queued. A keyframe that takes over frozen is a freeze.
	const queued, frozen = 60 * time.Millisecond, 160 * time.Millisecond
	// A camera that makes one every second leaves no better moment. To wait for one would keep a low limit for ever.
	const longestWait = 3 * time.Second
	e, layer := &p.estimate, p.selector.Layer()
	soon := keyframeSoon(now, v) && now.Sub(p.betweenKeyframes) < longestWait
	tight := e.Limited && e.Likely > 0 && e.Likely.TimeFor(v.Ladder[layer].Keyframe)+queued > min(v.KeyframeRoom[layer], frozen)
	if e.Limiter == capacity.Shallow && p.prober.Took() > 2*v.Ladder[layer].Keyframe {
		tight = false // it no longer drops bursts, and has no queue for a probe to leave
	}
	if p.prober.Thwarted() && tight { // the only moment that is a second before a keyframe may be that of the one before
		soon = v.InKeyframe || keyframeSoon(now, v) && v.KeyframeDue.Sub(now) < v.Gauge.Lag+2*frozen
	}
	// A probe overflows a download's queue, and a picture that breaks on a layer it has only just reached starts again a layer lower.
	if e.Elastic && layer > p.needs.Highest(media.Base) && now.Sub(p.moved) < settled {
		return 0
	}
	if v.Hold || soon && tight {
		return 0 // it would spoil the feed's own measurement, or make that keyframe late
	}
	return v.Spare
}

// keyframeSoon reports whether a keyframe is due while a probe's queue might still be standing.
func keyframeSoon(now units.Instant, v *View) bool {
	const lingers = time.Second
	due := v.KeyframeDue.Sub(now)
	return due > 0 && due < v.Gauge.Lag+lingers
}
