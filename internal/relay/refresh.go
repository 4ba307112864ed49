package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A gap this long in a camera's video freezes its pictures.
	freezing = 170 * time.Millisecond
	// One of catching is enough to make a keyframe late. A layer is forestalled
	// after each, so foresight has room for three.
	catching, foresight = 90 * time.Millisecond, 3500 * time.Millisecond
	forestallAfter      = 300 * time.Millisecond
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
	if now.Sub(f.grownAt) >= catching && c.r.lag.stalledAt > f.grownAt {
		c.forestall(now)
	}
	f.grownAt = now
}

// forestall brings forward a periodic keyframe that is nearly due. A relay that
// has stalled will probably stall again, but least probably just now, and a
// keyframe that a stall catches comes too late on a tight link.
func (c *camera) forestall(now units.Instant) {
	f, first, at := &c.refresh, media.NoLayer, now.Add(foresight)
	for l := range media.Layer(media.MaxLayers) {
		if due := c.rations[l].Periodic(); c.playing[l] > 0 && due > now && due <= at {
			first, at = l, due
		}
	}
	if first != media.NoLayer {
		f.layers, f.due = f.layers.With(first), now.Add(forestallAfter)
	}
}

// wanted returns the layers on which the keyframe is due.
func (f *refresh) wanted(now units.Instant, playing media.LayerSet) media.LayerSet {
	if f.layers &= playing; now < f.due {
		return 0
	}
	return f.layers
}
