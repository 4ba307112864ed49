package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A limit that was read too low paces keyframes into lateness. On the base layer there is then no picture,
// and so no probe that would correct the reading.

// refuteLimit is called when a picture is given up. If that is at a keyframe, on a link that shows neither queue nor loss, the pace was to blame.
func (f *Feed) refuteLimit(now units.Instant) {
	g := &f.Gauge
	if f.lag.recent(now) || now.Sub(g.Reported) >= overdue {
		return
	}
	// The viewer's complaints are up to a second apart, and a loss fades but never quite goes.
	const complaint, faded = time.Second, 0.005
	atKeyframe := f.stream.layer == media.Base && now.Sub(f.stream.keyframeSent) < complaint
	idle := g.Queue < g.Margin() && g.Loss.Recent() < faded && g.Resent == 0
	if atKeyframe && idle && f.linkIsLimit() {
		f.refuted = f.capacity()
	}
}

// limitIsRefuted reports whether the link's reading is still that one.
func (f *Feed) limitIsRefuted() bool { return f.refuted != 0 && f.refuted == f.capacity() }
