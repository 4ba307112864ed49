package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Starved reports whether the feed keeps a layer of which it has lately had no whole frame to send, as when the camera's uplink is too thin.
// padding says that the publisher is sending that in place of video. Without it, a gap may only be a frame rate that varies.
func (f *Feed) Starved(now units.Instant, padding bool) bool {
	const bunching = 300 * time.Millisecond
	layer := f.Layer()
	if layer == media.NoLayer {
		return false
	} else if f.track.stream.unfinished > 1 {
		return true
	}
	// A camera that its uplink holds back passes for a slow one, but its frames are late or unfinished.
	waited, interval := now.Sub(f.track.stream.begunAt)-f.link.Grace, f.link.Camera.Tracks[layer].Rung(now).Interval
	return waited > bunching && (padding && interval > 0 && waited > 3*interval || f.track.stream.midFrame || f.link.Grace == 0 && f.link.Camera.Delay(now).Late())
}
