package path

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Rebase notices that our own clock has stood still, as a paused virtual machine's does. Every later
// packet then seems to have queued for that long, and the least delay would take hours to creep up.
// But none can have queued for longer than its whole round trip. Call it before Take.
func (g *Gauge) Rebase(reported units.Instant, samples []Sample) {
	if g.newest.At == 0 {
		return
	}
	g.untilt(reported)
	for i := len(samples) - 1; i >= 0; i-- { // the newest has waited least for the report
		if s := &samples[i]; !s.Lost {
			if queue := s.Arrived - time.Duration(s.At) - g.least; queue > reported.Sub(s.At)+g.Margin() {
				g.least += queue // too much if there is a queue, until a packet meets less
			}
			return
		}
	}
}
