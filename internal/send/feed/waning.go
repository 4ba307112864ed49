package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// outgrownFor is how long a layer that was left stays withheld, if no test passes. On a jittery
// link the room wobbles, and the layer would be taken again at once. Beside a download none may ever pass.
const outgrownFor = 20 * time.Second

// limitWaning withholds the layer whose keyframes a waning credit no longer has time for.
//
// A credit for the way back that this feed has not proved wanes, by as much as two clocks may part.
// It must, though the Pings show no drift: that could be hiding a way back that shortens.
// It can be proved again only by a test, which a layer that is short of time cannot bear. Left
// alone, the picture would freeze for seconds. A layer lower the test passes, and the viewer climbs back.
func (ch *chooser) limitWaning(now units.Instant, slacks *slacks) {
	if ch.ageing() {
		ch.limitAgeing(now, slacks)
		return
	}
	if ch.resumeBelowTest(now); !ch.link.waning || !ch.link.lacksCredit() {
		ch.plan.view.Ceilings.Lift(selector.WaningCredit)
		return
	}
	if r := &ch.restart; ch.track.stream.broken() && r.layer > r.proven { // it broke as soon as it was reached, and will have less time when it is again
		ch.plan.view.Ceilings.Withhold(selector.WaningCredit, r.layer, now.Add(outgrownFor))
	}
	// A link that has fallen under the layer is the policy's affair. No overrun is allowed for:
	// the room only shrinks, so keyframes that are late by a little would stay so.
	if l := ch.track.stream.layer; l > media.Base {
		rung, capacity := &ch.plan.view.Ladder[l], ch.link.capacity()
		if capacity > rung.Rate && capacity.TimeFor(onWire(rung.Keyframe)) > ch.plan.view.KeyframeRoom[l] {
			ch.plan.view.Ceilings.Withhold(selector.WaningCredit, l, now.Add(outgrownFor))
		}
	}
}
