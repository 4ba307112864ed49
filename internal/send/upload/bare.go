package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// The layers that are carried have stopped once only others have been written for so long, and so often.
const bareAfter, bareFrames = 2 * time.Second, 30

// bare is a run of frames of which none is on a layer that is carried.
type bare struct {
	since  units.Instant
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
		b.since, b.lowest = now, l
	}
	if b.lowest = min(b.lowest, l); b.frames >= bareFrames && now.Sub(b.since) >= bareAfter {
		g.selector.Resume(now, b.lowest, g.selector.Failures())
		g.shortage, g.policer, g.bare = shortage{}, policer{}, bare{}
		g.others.loadChanged(now)
	}
}
