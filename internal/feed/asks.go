package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const askEvery, askBurst = time.Second, 3

// asks rations one viewer's requests for keyframes. Everyone on a layer pays
// for each in picture quality, so one bad link must not ask without end.
//
// Each layer has its own ration. A link that is falling spends the upper layer's on
// frames that come late, and the step down that ends that must not have to wait.
type asks struct {
	paidUntil [media.MaxLayers]units.Instant
	asking    media.LayerSet
}

// allow reports whether a viewer may ask for the layer, if it is waiting for a keyframe there.
func (a *asks) allow(now units.Instant, l media.Layer, waiting bool) bool {
	if !waiting || l == media.NoLayer {
		a.asking = 0
		return false
	}
	if paid := &a.paidUntil[l]; !a.asking.Has(l) && paid.Sub(now) < askBurst*askEvery {
		a.asking, *paid = media.LayerSet(0).With(l), max(*paid, now).Add(askEvery)
	}
	return a.asking.Has(l)
}
