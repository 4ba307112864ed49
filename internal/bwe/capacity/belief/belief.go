// Package belief estimates a link's capacity as a probability for each capacity and kind of link.
//
// Each hypothesis predicts the delay and loss of what was sent, video and padding
// alike, and is weighed by what happened. A kind of link is thus a way to predict,
// and never a control law. journal/belief-or-bounds.md has the reasons.
package belief

import (
	"math"

	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// While the likeliest hypothesis foresees every delay, the others are weighed only once in
	// calmSpan seconds. After a surprise or a probe they are weighed at each of alertFrames.
	calmSpan, alertFrames = 1, 5
	// surprising is a delay so many variances from its prediction.
	surprising = 3.2 * 3.2
	// deadZone is a ratio of likelihoods that counts for nothing. No model of noise is exact, and
	// without it the hypothesis that happens to fit the noise best would in time win outright.
	deadZone = 1.5
	// givesWay is how many round trips TCP takes to make room. It is fitted to Reno and CUBIC in the lab.
	givesWay = 6
	// peakFades is how fast the highest delay is forgotten, in a second.
	peakFades = 0.03
	// likelyAfterQueue is the chance of loss behind a queue, whose length may be any.
	likelyAfterQueue = 0.5
)

// Belief is what one path's reports say of its capacity. The zero Belief knows nothing yet.
type Belief struct {
	estimate capacity.Estimate
	grouper  grouper
	baseline baseline
	alert    int     // frames to go
	sending  float64 // bits a second, of late
	delay    float64 // of the last group
	peak     float64 // the highest of late
	deepest  float64 // the bits that a policer's bucket has held
	// leader is a copy of the likeliest hypothesis.
	leader hypothesis
	grid   grid
}

// Observe implements capacity.Estimator.
func (b *Belief) Observe(_ units.Instant, samples []path.Sample, gauge *path.Gauge) {
	usualLoss := gauge.Loss.Usual()
	for i := range samples {
		if b.grouper.endsFrame(&samples[i]) {
			b.look(b.grouper.group(usualLoss), gauge)
		}
		b.grouper.add(&samples[i], usualLoss)
	}
}

// look takes the group as it stands at the end of a frame, and weighs it if there is news in it.
func (b *Belief) look(g *group, gauge *path.Gauge) {
	if b.baseline.frames == 0 {
		b.grid.begin(&b.estimate, &b.baseline)
		b.leader, b.sending, b.alert = hypothesis{perBit: fastest, gain: 1}, g.bits/frameSpan.Seconds(), 5*alertFrames
	}
	rtt := givesWay * (seconds(gauge.RTT) + b.delay + 0.01)
	rise := (g.bits - b.sending*g.elapsed) / (rtt + g.elapsed)
	g.sending, g.surplus = b.sending, rise*rtt
	o := b.baseline.take(g)
	surprised := g.runs > 1 || g.runs > 0 && b.estimate.Policed // one loss may be chance
	if g.timed {
		off := b.leader.foresee(g, &o)
		surprised = surprised || off*off > surprising*square(b.baseline.noise)
		b.baseline.hear(min(2*math.Abs(off), math.Abs(o.over)), gauge)
	}
	if surprised || g.probes {
		b.alert = max(b.alert, alertFrames)
	}
	if b.alert == 0 && g.elapsed < calmSpan {
		return
	}
	b.grid.age(g.elapsed, surprised, g.bits/g.elapsed, b.delay, &b.baseline)
	if !b.weigh(g, &o) {
		*b = Belief{} // the reports are nonsense
		return
	}
	b.alert, b.delay, b.baseline.shifted = max(b.alert-1, 0), g.delay, 0
	b.sending, b.peak = b.sending+rise, max(g.delay, b.peak*(1-peakFades*g.elapsed))
	b.conclude()
	b.grouper.restart()
}

// weigh is Bayes' rule. It reports whether any hypothesis is left.
func (b *Belief) weigh(g *group, o *observation) bool {
	chance := 1.0
	for range min(max(g.runs, 1), 3) {
		chance *= g.chance
	}
	if o.queued {
		chance = max(chance, likelyAfterQueue)
	}
	var total, mean float64
	for k := range kinds {
		for cell, h := range b.grid.each(k) {
			h.floor += g.shift
			h.serve(g)
			if k == policed {
				h.weight *= h.police(g.runs > 0, chance, b.deepest)
			}
			if h.likelihood = 1; g.timed {
				h.judge(g, o)
			}
			h.confine(cell, b.baseline.noise)
			total, mean = total+h.weight, mean+h.weight*h.likelihood
		}
	}
	leader, perMean := new(hypothesis), total/mean
	total = 0
	for k := range kinds {
		for _, h := range b.grid.each(k) {
			ratio := h.likelihood * perMean
			h.weight *= within(1, ratio*(1/deadZone), ratio*deadZone)
			if total += h.weight; h.weight > leader.weight {
				leader = h
			}
		}
	}
	if b.leader = *leader; g.runs > 1 && b.estimate.Policed && leader.kind == policed && leader.emptied > 0.9 {
		b.deepest = max(b.deepest, leader.depth/leader.perBit)
	}
	b.grid.normalize(total)
	return total > 0 && total < math.MaxFloat64
}

// Congested implements capacity.Estimator. The packets have said as much already.
func (b *Belief) Congested(units.Instant, units.Bitrate, *path.Gauge) {}

// Estimate implements capacity.Estimator.
func (b *Belief) Estimate(units.Instant) capacity.Estimate {
	if b.baseline.frames == 0 {
		b.estimate.High = capacity.Unbounded
	}
	return b.estimate
}

// Resume implements capacity.Estimator.
func (b *Belief) Resume(_ units.Instant, e capacity.Estimate) {
	*b = Belief{estimate: e, deepest: 8 * float64(e.Bucket)}
}
