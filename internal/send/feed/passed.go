package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// repairTime returns how much of the deadline a layer's keyframes must leave for a repair. A passed layer's come every
// second or two, in a hundred packets, so on a link that loses any most need one. journal/decisions/cameras/passing-through.md has the figures.
func (ch *chooser) repairTime(now units.Instant, l media.Layer) time.Duration {
	const lossy, noticed = 0.002, 20 * time.Millisecond
	if !ch.plan.view.Ladder[l].Passed {
		return 0
	}
	if ch.link.Gauge.Loss.Seen() > lossy {
		ch.lossyUntil = now.Add(lateFor)
	}
	if now >= ch.lossyUntil {
		return 0
	}
	return ch.link.Gauge.RTT + noticed
}
