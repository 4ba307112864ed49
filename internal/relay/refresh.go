package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// A gap this long in a camera's video freezes its pictures.
	freezing = 170 * time.Millisecond
	// The keyframe waits for the backlog to clear. Gaps less than habit apart
	// are a lack of CPU, and a keyframe that the next one caught would come late.
	refreshAfter, habit = 400 * time.Millisecond, 3 * time.Second
)

// refresh is the keyframe that viewers are promised after a fault, when the
// fault was too short to lose a frame. Their pictures go on meanwhile: to stop
// for it would only make the freeze longer.
type refresh struct {
	layers  media.LayerSet // that have had no keyframe since
	due     units.Instant
	gapAt   units.Instant
	grownAt units.Instant
}

// noteGap is called as video arrives. A gap is a relay's fault if this one was
// held up, or if the video comes from another.
func (c *camera) noteGap(now units.Instant) {
	f := &c.refresh
	if now.Sub(f.grownAt) >= max(freezing, 2*c.interval) && (c.r.lag.stalledAt > f.grownAt || c.publisher() == nil) {
		if now.Sub(f.gapAt) >= habit {
			f.layers, f.due = c.playing.set(), now.Add(refreshAfter)
		}
		f.gapAt = now
	}
	f.grownAt = now
}

// wanted returns the layers on which the keyframe is due.
func (f *refresh) wanted(now units.Instant, playing media.LayerSet) media.LayerSet {
	if f.layers &= playing; now < f.due {
		return 0
	}
	return f.layers
}
