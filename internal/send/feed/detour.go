package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// detour is a camera's way that the loss of a region has made longer.
type detour struct {
	haul time.Duration // the camera's since it failed over, or zero
}

// Abroad says that a fault has brought the viewer from another region.
func (f *Feed) Abroad() { f.link.abroad = true }

// ageing reports whether the camera is still so far off. Its frames are dated by the bound that was learnt
// on the short way, but that gains what two clocks may part by, so each second they have a millisecond less.
func (ch *chooser) ageing() bool {
	return ch.detour.haul != 0 && ch.link.Camera.Haul > ch.detour.haul-wobble
}

// limitAgeing leaves a layer before its keyframes are late, and takes none that soon would be.
func (ch *chooser) limitAgeing(now units.Instant, slacks *slacks) {
	ladder := &ch.plan.view.Ladder
	for l := ladder.Above(media.Base); l != media.NoLayer && ch.track.stream.layer != media.NoLayer; l = ladder.Above(l) {
		needs, until := time.Duration(0), now.Add(setAside)
		if l > ch.track.stream.layer {
			needs, until = wobble, now.Add(planEvery)
		}
		if slacks[l] < needs {
			ch.plan.view.Ceilings.Withhold(selector.WaningCredit, l, until)
			return
		}
	}
}
