package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A layer is proven by provenAfter of sending with no gap of broken. The
	// promise counts what is delivered, so both leave some room.
	provenAfter = 2300 * time.Millisecond
	broken      = 170 * time.Millisecond
)

// restart keeps a picture that has stopped from coming back on a layer that it
// had only just reached. Nobody can know that the climb was not to blame.
type restart struct {
	proven media.Layer // never above the layer being sent
	layer  media.Layer
	since  units.Instant // of the unbroken run on layer
	last   units.Instant
}

// sent notes a packet of video.
func (r *restart) sent(now units.Instant, layer media.Layer, interval time.Duration) {
	if layer != r.layer || r.stopped(now, interval) {
		r.layer, r.since = layer, now
	}
	r.last = now
	if layer < r.proven || now.Sub(r.since) >= provenAfter {
		r.proven = layer
	}
}

func (r *restart) stopped(now units.Instant, interval time.Duration) bool {
	return now.Sub(r.last) > max(broken, 2*interval)
}

// limitRestart lowers the decision while the picture is stopped. One that was
// only held up, and goes on with the next frame, is not restarted.
func (f *Feed) limitRestart(now units.Instant) {
	r, ladder := &f.restart, &f.view.Ladder
	if r.last == 0 || max(f.decision.Layer, f.stream.layer) <= r.proven || !ladder[r.proven].Live {
		return
	}
	if f.stream.layer != media.NoLayer {
		p := f.stream.pending()
		if !r.stopped(now, ladder[r.layer].Interval) || p != nil && !(p.First && p.Keyframe) {
			return
		}
		if p != nil && f.stream.layer > r.proven {
			f.stream.stop()
		}
	}
	f.decision.Layer = min(f.decision.Layer, r.proven)
}
