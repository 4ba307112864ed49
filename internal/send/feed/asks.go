package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	askEvery, askBurst = time.Second, 3
	// A viewer who has asked chronicBurst times more than once in chronicEvery has a link that no keyframe mends.
	chronicEvery, chronicBurst = 5 * time.Second, 5
	// largeKeyframe is in mean frames. Our agent's are 3 to 4, and stock x264's 6 to 11.
	largeKeyframe = 5
)

// asks rations one viewer's requests for keyframes. Everyone on a layer pays
// for each in picture quality, so one bad link must not ask without end.
//
// One is kept in reserve for a step down. A link that is falling spends the rest on
// frames that come late, and the lower layer that ends that must not have to wait.
type asks struct {
	paidUntil units.Instant
	asking    bool
	layer     media.Layer   // of the last request
	habit     units.Instant // when all of its requests will be forgotten
}

// allow reports whether a viewer may ask for the layer, if it is waiting for a keyframe there.
func (a *asks) allow(now units.Instant, l media.Layer, waiting bool) bool {
	burst := askBurst * askEvery
	if l < a.layer {
		burst += askEvery
	}
	if !waiting || l == media.NoLayer {
		a.asking = false
	} else if !a.asking && a.paidUntil.Sub(now) < burst {
		a.asking, a.layer, a.paidUntil = true, l, max(a.paidUntil, now).Add(askEvery)
		a.habit = min(max(a.habit, now).Add(chronicEvery), now.Add(2*chronicBurst*chronicEvery))
	}
	return a.asking
}

// chronic reports whether the viewer's requests for a layer have lost the right to be urgent.
// Large keyframes close together freeze others, whose links only just fit the layer. Small
// ones do not, and the base layer is the last resort of a viewer who has no picture. A passed layer answers with a small one.
func (a *asks) chronic(now units.Instant, l media.Layer, rung *media.Rung) bool {
	return a.habit.Sub(now) > chronicBurst*chronicEvery && l > media.Base && !rung.Passed && rung.Keyframe > largeKeyframe*rung.Rate.In(rung.Interval)
}
