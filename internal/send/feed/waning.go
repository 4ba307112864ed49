package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// outgrownFor is how long a layer that was left stays withheld, if no test passes. On a jittery
// link the room wobbles, and the layer would be taken again at once. Beside a download none may ever pass.
const outgrownFor = 20 * time.Second

// outgrew is the layer that a waning credit last had no time for.
type outgrew struct {
	layer media.Layer
	until units.Instant
}

// outgrown returns the layer whose keyframes a waning credit no longer has time for, or zero.
//
// A credit for the way back that this feed has not proved wanes, by as much as two clocks may part.
// It must, though the Pings show no drift: that could be hiding a way back that shortens.
// It can be proved again only by a test, which a layer that is short of time cannot bear. Left
// alone, the picture would freeze for seconds. A layer lower the test passes, and the viewer climbs back.
func (f *Feed) outgrown(now units.Instant) media.Layer {
	if !f.waning || !f.lacksCredit() {
		f.outgrew = outgrew{}
		return 0
	}
	// A link that has fallen under the layer is the policy's affair. No overrun is allowed for:
	// the room only shrinks, so keyframes that are late by a little would stay so.
	if l := f.stream.layer; l > media.Base {
		rung, capacity := &f.view.Ladder[l], f.capacity()
		if capacity > rung.Rate && capacity.TimeFor(onWire(rung.Keyframe)) > f.view.KeyframeRoom[l] {
			f.outgrew = outgrew{l, now.Add(outgrownFor)}
		}
	}
	if now < f.outgrew.until {
		return f.outgrew.layer
	}
	return 0
}
