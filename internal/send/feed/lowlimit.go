package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A limit that was read too low paces keyframes into lateness. On the base layer there is then no picture,
// and so no probe that would correct the reading.

// refuteLimit is called when a picture is given up. If that is at a keyframe, on a link that shows neither queue nor loss, the pace was to blame.
func (pc *pacing) refuteLimit(now units.Instant) {
	g := &pc.link.Gauge
	if pc.link.lag.recent(now) || now.Sub(g.Reported) >= overdue {
		return
	}
	// The viewer's complaints are up to a second apart, and a loss fades but never quite goes.
	const complaint, faded = time.Second, 0.005
	atKeyframe := pc.stream.layer == media.Base && now.Sub(pc.stream.keyframeSent) < complaint
	idle := g.Queue < g.Margin() && g.Loss.Recent() < faded && g.Resent == 0
	if atKeyframe && idle && pc.plan.linkIsLimit() {
		pc.refuted = pc.link.capacity()
	}
}

// limitIsRefuted reports whether the link's reading is still that one.
func (pc *pacing) limitIsRefuted() bool { return pc.refuted != 0 && pc.refuted == pc.link.capacity() }
