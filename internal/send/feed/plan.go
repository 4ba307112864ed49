package feed

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/probe"
)

// plan is the chooser's last decision, which the track follows, and what it was based on.
type plan struct {
	decision  bwe.Decision // anybody may bring its Next forward, to have a new one made
	view      bwe.View
	outOfTime bool // no frame can be on time, so none is sent
}

// linkIsLimit reports whether nothing is gained by sending faster than the pace.
func (pl *plan) linkIsLimit() bool { return pl.decision.Tight && !pl.decision.Shared }

// served returns the rate at which the link will deliver what is paced at rate.
// A pace that is set by the link's limit errs on the fast side.
func (pl *plan) served(rate units.Bitrate) units.Bitrate {
	if pl.linkIsLimit() {
		return rate.Times(0.94)
	}
	return rate
}

// train returns the policy's order, within the ceiling.
func (pl *plan) train() probe.Cluster {
	order := pl.decision.Train
	order.Rate = min(order.Rate, probe.Fastest)
	return order
}
