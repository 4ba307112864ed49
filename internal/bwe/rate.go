package bwe

import (
	"cmp"

	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/gcc"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/units"
)

// heavyLoss is where the draft's loss controller starts to cut (§6).
const heavyLoss = 0.10

// rateController turns GCC's signal into a target rate (draft-ietf-rmcat-gcc-02 §5.5, §6).
//
// It decreases as the draft does, and holds until the queue has gone. It does not
// creep upward, since there is no layer 8% higher to send: it rises at once to
// what the capacity estimate vouches for.
type rateController struct {
	// ceiling is the least that the link has been found to end at, since it last carried more.
	ceiling units.Bitrate

	congested bool
	served    units.Bitrate // by the link, while it is
	loss      float64       // the share of packets that overflow it
	needed    units.Bitrate // by the flow that ran into it
}

// report takes the detector's signal after a report.
func (c *rateController) report(usage gcc.Usage, g *path.Gauge) {
	busy := g.Busy.Rate()
	if doubt := 3 * float64(g.Noise) / float64(g.Busy.For); doubt < 0.5 {
		busy = busy.Times(1 + doubt)
	} else {
		busy = 0
	}
	c.loss = 0
	switch {
	case g.Loss.Recent() > heavyLoss && g.Loss.Overflowing(), g.Loss.Choked():
		c.congested, c.served, c.loss = true, min(g.Received(), cmp.Or(busy, capacity.Unbounded)), g.Loss.Recent()
	case busy != 0 && (c.congested || usage == gcc.Overuse):
		c.congested, c.served = true, busy
	case g.Queue < g.Usual()+g.Margin():
		c.congested = false
	}
}

// target returns the rate for a flow that needs so much to go on as it is.
func (c *rateController) target(e *capacity.Estimate, needs units.Bitrate) units.Bitrate {
	c.ceiling = max(min(cmp.Or(c.ceiling, e.High), e.High), e.Low.Times(1.02))
	// Until GCC says otherwise, what is being sent gets through, whatever else is believed.
	target := min(max(needs, e.Low.Times(gcc.Beta)), max(c.ceiling.Times(gcc.Beta), needs.Times(0.9)))
	if !c.congested {
		c.needed = needs
		return target
	}
	if e.Limiter == capacity.Policer { // its rate shows in the first losses, long before the mean of what arrives has fallen to it
		target = min(target, e.High.Times(gcc.Beta))
	}
	// With repairs, more than the video's rate can arrive and still leave holes in it.
	return min(target, needs, c.served.Times(gcc.Beta), max(needs, c.needed).Times(1-c.loss))
}
