package bwe

import (
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/gcc"
	"github.com/steadycast/steadycast/internal/path"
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
	ceiling   units.Bitrate // the least that the link has been found to end at, since it last carried more
	served    units.Bitrate // by the link, while it is
	congested bool
}

// report takes the detector's signal after a report.
func (c *rateController) report(usage gcc.Usage, sending units.Bitrate, g *path.Gauge) {
	overflowing := g.Loss.Recent() > heavyLoss && g.Loss.Overflowing()
	busy := g.Busy.Rate()
	if busy != 0 {
		busy = busy.Times(1 + 3*float64(g.Noise)/float64(g.Busy.For)) // the doubt goes to the link
	}
	switch {
	case overflowing:
		c.congested, c.served = true, min(g.Received(), sending.Times(1-g.Loss.Recent()))
		if busy != 0 {
			c.served = min(c.served, busy)
		}
	case busy != 0 && (c.congested || usage == gcc.Overuse):
		c.congested, c.served = true, busy
	case g.Queue < g.Usual()+g.Margin():
		c.congested = false
	}
}

// target returns the rate for a flow that needs so much to go on as it is.
func (c *rateController) target(e *capacity.Estimate, needs units.Bitrate) units.Bitrate {
	if c.congested {
		return c.served.Times(gcc.Beta)
	}
	if c.ceiling == 0 || e.High < c.ceiling || e.Low.Times(1.02) > c.ceiling {
		c.ceiling = e.High
	}
	// What is being sent gets through, whatever else is believed.
	return min(max(needs, e.Low.Times(gcc.Beta)), max(c.ceiling.Times(gcc.Beta), needs.Times(0.9)))
}
