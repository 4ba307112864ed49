package probe

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// Once TCP has lost a packet, its window grows by one segment a round trip, and only while it is full. On a far path
// that takes seconds, so one cluster reads the window and not the link. And a cluster that is well over the edge overflows
// a short queue, which halves the window again. So such a no is followed by clusters at hardly more than the edge, one
// after another, for as long as the window alone holds them back.

const (
	// longestPatience lets a window grow by 50 segments, at a round trip of 140 ms.
	longestPatience = 7 * time.Second
	// gentleFor outlasts the rest between two searches.
	gentleFor = time.Minute
	// A cluster that left at this share of its rate was not held back to speak of.
	whole = 0.98
	// A window that a loss has halved carries about this share of what the link does.
	halved = 0.5
	// A connection that has sent nothing again for so long, from one cluster to another, is not held down by losses.
	oldLoss = 3 * time.Second
)

// patience is such a run of clusters.
type patience struct {
	until  units.Instant // zero outside one
	gentle units.Instant // until when no cluster goes well over its edge
	resent int           // by the connection, when the newest cluster began
	losses int           // and when it ended
	lostBy units.Instant // when that last grew
}

// lossIsOld reports, at the end of a cluster, whether the connection has lost packets, but none lately.
func (w *patience) lossIsOld(now units.Instant, g *path.Gauge) bool {
	if g.Resent != w.losses {
		w.losses, w.lostBy = g.Resent, now
	}
	return w.losses > 0 && now.Sub(w.lostBy) >= oldLoss
}

// bear takes a cluster that has not proved its edge, and reports whether another is to follow. Ended says that none would otherwise.
func (p *Prober) bear(now units.Instant, ended bool, e *capacity.Estimate, g *path.Gauge) bool {
	w := &p.patience
	lost := g.Resent > w.resent
	withheld := g.Withheld != 0 && g.Withheld >= p.first && p.sent.Over(p.heard.Sub(p.first)) < p.cluster.Rate.Times(whole)
	// A queue on the link delays every packet. The window delays only the few that wait for it in our own kernel.
	queue := p.queue
	if withheld {
		queue = slices.Min(p.lately[:])
	}
	queued := queue-p.usual > harmless/2+2*g.Noise
	if p.final && !lost && !withheld && !queued && e.Low < p.asked.From {
		w.gentle = 0 // it all passed, and was too slow to prove the edge through the noise
	}
	// A window that is left idle between searches falls back to where an old loss put it, so each would read the same.
	stunted := w.lossIsOld(now, g)
	switch {
	case !g.Ordered || !g.Cramped && !stunted || e.Elastic || e.Limiter == capacity.Policer || e.Low >= p.asked.From || p.sent == 0:
		w.until = 0
	case w.until == 0:
		if ended && (lost && e.Likely > p.asked.From.Times(halved) || !lost && withheld && !queued) {
			w.until, w.gentle = now.Add(longestPatience), now.Add(gentleFor)
		}
	case lost || queued || !withheld && p.final || now > w.until:
		w.until = 0
	}
	return w.until != 0
}

// Patient reports whether TCP's window is being given time to grow. What it allows meanwhile is no upper bound.
func (p *Prober) Patient(now units.Instant) bool { return now < p.patience.until }
