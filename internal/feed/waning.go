package feed

import "github.com/steadycast/steadycast/internal/media"

// outgrown returns the layer being sent if a waning credit no longer has time for its keyframes, or zero.
//
// A credit for the way back that only another relay has proved wanes, by as much as two clocks may part.
// This feed can prove it again only by a test, which a layer that is short of time cannot bear. Left
// alone, the picture would freeze for seconds. A layer lower the test passes, and the viewer climbs back.
func (f *Feed) outgrown() media.Layer {
	l := f.stream.layer
	if !f.waning || !f.lacksCredit() || l <= media.Base {
		return 0
	}
	// A link that has fallen under the layer is the policy's affair. The room is what is
	// surely there, so a keyframe that overruns it by a little is still on time.
	rung, capacity := &f.view.Ladder[l], f.capacity()
	if capacity > rung.Rate && capacity.TimeFor(onWire(rung.Keyframe)) > f.view.KeyframeRoom[l]+wobble {
		return l
	}
	return 0
}
