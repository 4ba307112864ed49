package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/units"
)

// contestWindow is longer than the queue of a keyframe or of a failed probe
// lasts, ours or a neighbour's.
const contestWindow = 1300 * time.Millisecond

// contest notices a queue that never empties. Probes wait a moment, in case it is
// only those of neighbours, but not for long, in case it is TCP's.
type contest struct {
	on      bool
	score   int // windows in which the queue never emptied, less those in which it did
	windows int // for which it has been on
	since   units.Instant
	emptied bool
	balance int // packets that met a queue in this window, less those that did not
}

// take learns from one report, on a link that is carrying sending.
func (c *contest) take(now units.Instant, samples []path.Sample, g *path.Gauge, sending units.Bitrate) {
	for i := range samples {
		if s := &samples[i]; !s.Lost {
			empty := s.Doubtful || s.Queue < g.Empty(sending)
			if c.emptied, c.balance = c.emptied || empty, c.balance+1; empty {
				c.balance -= 2
			}
		}
	}
	if !c.emptied && (g.Loss.Recent() > heavyLoss || g.Loss.Usual() > heavyLoss/2) {
		c.windows, c.balance = 0, min(c.balance, 0)-len(samples) // TCP would have backed off
	}
	if now.Sub(c.since) < contestWindow {
		return
	}
	switch {
	case now.Sub(c.since) > 2*contestWindow || c.emptied && (!c.on || c.balance <= 0):
		c.score = max(c.score-1, 0)
	case !c.emptied || c.balance > 0: // once TCP is known, a moment's emptiness is only its sawtooth
		c.score = min(c.score+1, 3)
	}
	c.balance = 0
	c.on, c.since, c.emptied = c.score >= 2 || c.on && c.score > 0, now, false
	if c.windows++; !c.on {
		c.windows = 0
	}
}

// undecided reports whether a queue has begun to stand that may be only the
// probes of neighbours. If all of them hold off for a moment, it will drain.
func (c *contest) undecided() bool { return c.score > 0 && c.windows < 2 }
