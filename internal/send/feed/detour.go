package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// detour is a way that the loss of a region has made longer.
type detour struct {
	viewer bool          // it is in another region than its own
	haul   time.Duration // the camera's since it failed over, or zero
}

// Abroad says that a fault has brought the viewer from another region.
func (f *Feed) Abroad() { f.detour.viewer = true }

// ageing reports whether the camera is still so far off. Its frames are dated by the bound that was learnt
// on the short way, but that gains what two clocks may part by, so each second they have a millisecond less.
func (f *Feed) ageing() bool { return f.detour.haul != 0 && f.Camera.Haul > f.detour.haul-wobble }

// limitAgeing leaves a layer before its keyframes are late, and takes none that soon would be.
func (f *Feed) limitAgeing(now units.Instant, slacks *slacks) {
	ladder := &f.view.Ladder
	for l := ladder.Above(media.Base); l != media.NoLayer && f.stream.layer != media.NoLayer; l = ladder.Above(l) {
		needs, until := time.Duration(0), now.Add(setAside)
		if l > f.stream.layer {
			needs, until = wobble, now.Add(planEvery)
		}
		if slacks[l] < needs {
			f.view.Ceilings.Withhold(selector.WaningCredit, l, until)
			return
		}
	}
}
