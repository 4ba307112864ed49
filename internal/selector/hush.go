package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// hushAfter is longer than the queue of a keyframe or of a failed probe lasts.
	hushAfter = 1300 * time.Millisecond
	// hushFor is time enough for a queue of probes to drain.
	hushFor = 2 * hushAfter
)

// hush holds probes back from a queue that has stopped emptying. If it is made of
// neighbours' probes, they all hold back, and it drains. If it stays, it is TCP's.
type hush struct{ emptied, from, until units.Instant }

// take learns from one report, on a link that is carrying sending.
func (h *hush) take(now units.Instant, samples []path.Sample, g *path.Gauge, sending units.Bitrate) {
	for i := range samples {
		if s := &samples[i]; h.emptied == 0 || !s.Lost && (s.Doubtful || s.Queue < g.Empty(sending)) {
			h.emptied = now
			break
		}
	}
	// TCP would have backed off from heavy loss.
	lossy := g.Loss.Recent() > heavyLoss || g.Loss.Usual() > heavyLoss/2
	if now.Sub(h.emptied) > hushAfter && (h.from < h.emptied || lossy) {
		h.from, h.until = now, now.Add(hushFor)
	}
}

func (h *hush) on(now units.Instant) bool { return now < h.until }
