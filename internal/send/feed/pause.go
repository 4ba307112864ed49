package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// pauseAfter is how much later than usual a report must be, for a link that often stalls to have done so again.
const pauseAfter = 20 * time.Millisecond

// paused reports whether a layer above the base waits for such a report. What is sent into a stall must drain
// before a keyframe can follow. If the stall is short, the frames that waited are younger than the one that met it.
func (pc *pacing) paused(now units.Instant) bool {
	if !pc.plan.decision.Varying || pc.stream.layer <= media.Base {
		return false
	}
	g := &pc.link.Gauge
	_, since := pc.link.Ledger.InFlight()
	return since != units.Never && now.Sub(max(since.Add(g.RTT), g.Reported)) > g.Lag-g.RTT+pauseAfter+pc.link.withheld()
}
