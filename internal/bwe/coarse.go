package bwe

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A player with no transport-wide feedback tells of its queue and its losses only in receiver reports, a
// second or more apart. So padding raises the rate by a small step for each report that shows neither, and
// what has got through is the estimate. A step is too small to build more than stepQueue before the next report.

const (
	stepQueue           = 150 * time.Millisecond
	leastStep, mostStep = 0.04, 0.2
	// A report counts for a step once it tells of so much of it.
	leastStepSeen = 300 * time.Millisecond
	// The link is full from coarseQueue or from heavyLoss. A layer is left only for heavyQueue, which no keyframe makes.
	coarseQueue, heavyQueue = 40 * time.Millisecond, 150 * time.Millisecond
	// The wait after a full link grows fourfold each time, since each try may cost a short freeze.
	firstBackoff, longestBackoff = 15 * time.Second, 4 * time.Minute
	// A full link may drop more of the padding than of the video, whose losses alone are told.
	lossWeight = 3
	// A player that has sent no report for so long may be getting nothing.
	longestSilence = 10 * time.Second
)

// Reception is what a receiver report shows.
type Reception struct {
	Acked units.Instant // when the newest packet that it tells of was sent
	Queue time.Duration // at the least
	Loss  float64
	Sent  units.Bytes // all that the feed has, until now
}

// coarse estimates a link's rate from those.
type coarse struct {
	heard  units.Instant
	every  time.Duration // the longest time between reports, lately
	proved units.Bitrate
	loss   float64 // at that rate
	full   bool    // the layer itself is too much

	step    probe.Cluster // its Rate is zero unless one is being tried
	began   units.Instant
	before  units.Bytes // what had been sent by then
	sent    units.Bytes
	resume  units.Bitrate // what the next try starts from
	backoff time.Duration
	calm    units.Instant // when the next may be tried
}

// Received takes a report from a player that has sent no transport-wide one.
func (p *Policy) Received(now units.Instant, r Reception) {
	c := &p.coarse
	if c.heard != 0 {
		c.every = max(now.Sub(c.heard), c.every*7/8)
	}
	c.heard, c.sent = now, r.Sent
	lossy, trying := r.Loss > heavyLoss, c.step.Rate != 0
	switch {
	case trying && (lossy || r.Queue > coarseQueue):
		c.resume = c.proved.Times(1 - mostStep)
		c.backOff(now)
	case trying && r.Acked.Sub(c.began) >= leastStepSeen:
		c.proved, c.step.Rate = min((r.Sent-c.before).Over(now.Sub(c.began)), c.step.Rate), 0
		c.loss = r.Loss
	case !trying && (lossy || r.Queue > heavyQueue) && r.Acked.Sub(max(c.began, p.moved)) >= leastStepSeen:
		c.backOff(now)
		c.full, c.resume = true, 0
	case r.Queue > coarseQueue:
		c.calm = max(c.calm, now.Add(tick))
	}
}

func (c *coarse) backOff(now units.Instant) {
	if now >= c.calm { // or it is the same trouble
		c.backoff = min(max(4*c.backoff, firstBackoff), longestBackoff)
	}
	c.proved, c.step.Rate, c.began, c.calm = 0, 0, now, now.Add(c.backoff)
}

// decideCoarsely is Decide for such a player. It cannot take part in a crowd's ramps, so at a site of stated capacity it stays low.
func (p *Policy) decideCoarsely(now units.Instant, v *View, d *Decision) {
	c, was := &p.coarse, d.Layer
	if p.member.AtStatedSite() {
		v.Ceilings.Set(selector.Site, media.Base, now.Add(firstBackoff))
	}
	if now.Sub(c.heard) > longestSilence {
		c.proved, c.resume, c.full = 0, 0, true
	}
	p.target = max(c.proved.Times(selector.Share*(1-lossWeight*c.loss)), p.needs[was].Stay.To)
	in := p.input(now, v)
	if c.full && was > p.needs.Highest(media.Base) {
		p.selector.Shed(now, &in, p.random)
		in.Target = p.needs[p.selector.Layer()].Stay.To
	}
	if d.Layer, c.full = p.selector.Select(now, &in, p.random), false; d.Layer != was {
		p.moved = now
	}
	if d.Urgent = v.Sending > d.Layer && now < c.calm; d.Layer > was {
		c.backoff /= 2
	}
	next := p.selector.Next(now, &in)
	switch {
	case next == media.NoLayer || now < c.calm || v.Sending != d.Layer:
		c.step.Rate = 0
	case c.step.Rate == 0 && c.every != 0 && now.Sub(c.heard) < tick:
		rate := max(c.proved, c.resume, p.needs[d.Layer].Wire).Times(1 + min(max(float64(stepQueue)/float64(c.every), leastStep), mostStep))
		c.step = probe.Cluster{ID: c.step.ID%probe.LastID + 1, Rate: rate, Until: now.Add(longestSilence), Packet: min(max(rate.In(5*time.Millisecond), 200), 1000)}
		c.began, c.before = c.heard, c.sent
	case c.step.Rate != 0 && !v.Padding && !v.InKeyframe && !v.Hold: // a keyframe has cut it short
		c.step.ID = c.step.ID%probe.LastID + 1
	}
	if c.step.Rate != 0 && (v.Padding || !v.Hold) {
		d.Train = c.step
	}
	p.estimate.Likely, p.estimate.Limited = c.proved, now < c.calm
	d.Why, d.Climbing = p.why(now, v, &in)
	p.estimate.Limited = false // no rate is known well enough to pace by
}
