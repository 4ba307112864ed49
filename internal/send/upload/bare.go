package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// The layers that are carried have stopped once only others have been written for so long.
// A stall of the whole camera shows nothing, so no wait counts for more than bareStep.
const bareAfter, bareStep = 2 * time.Second, 500 * time.Millisecond

// bare is a run of frames of which none is on a layer that is carried.
type bare struct {
	last   units.Instant
	lasted time.Duration
	frames int
	lowest media.Layer
}

// written takes a frame's layer. With no video to send nothing is measured, and so nothing would
// ever climb. The lowest layer that the camera still has is then tried, as all are at the start.
func (g *governor) written(now units.Instant, l media.Layer) {
	b := &g.bare
	if int(l) < g.carried() {
		*b = bare{}
		return
	}
	if b.frames++; b.frames == 1 {
		b.last, b.lowest = now, l
	}
	b.last, b.lasted = now, b.lasted+min(now.Sub(b.last), bareStep)
	if b.lowest = min(b.lowest, l); b.lasted >= bareAfter {
		g.selector.Resume(now, b.lowest, g.selector.Failures())
		g.shortage, g.policer, g.bare = shortage{}, policer{}, bare{}
		g.others.loadChanged(now)
	}
}
