package bwe

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
)

// trustFor outlasts the wait for a cluster's last report.
const trustFor = 1500 * time.Millisecond

// trust lets a viewer climb by a cluster that the ceiling on padding has cut short, if the link took all of it.
//
// To rule out a token bucket under a very fast layer takes more padding than the ceiling allows beside
// a slow one. The estimate is left as it is, so the search goes on after the climb, when the layer's own
// video does most of the work and earns the rest. A bucket that it then finds takes the layer away again.
func (p *Policy) trust(now units.Instant, v *View, in *selector.Input) {
	if v.Rationed == 0 || now.Sub(v.Rationed) > trustFor || p.estimate.Limited || p.Congested() {
		return
	}
	if passed := p.prober.Passed(v.Rationed); passed != 0 {
		p.target = max(p.target, min(passed, p.estimate.Likely).Times(selector.Share))
		in.Target, in.Rising = p.target, false // no larger cluster is to follow
	}
}
