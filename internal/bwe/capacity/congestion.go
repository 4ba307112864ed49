package capacity

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// The rate that congested video is served at is the link's to within congestedError,
	// and is taken for its limit once it has been for congestedFor.
	congestedError, congestedFor = 0.1, 240 * time.Millisecond
	// While TCP raises the queue, video is served up to so many times more slowly than its share.
	elasticSqueeze = 1.7
)

// Congested says that GCC has found the link overused, while it served that rate.
//
// What was proved no longer holds. But the rate that video is served at is too rough
// for an upper bound, and beside TCP congestion is the usual thing.
func (b *Bounds) Congested(now units.Instant, served units.Bitrate, g *path.Gauge) {
	e := &b.known
	if b.congested = now; e.Elastic {
		e.Low = min(e.Low, served.Times(elasticSqueeze))
		return
	}
	e.Low, b.before.Low, b.widest.at, b.slopes = 0, 0, 0, pool{}
	if g.Queue > g.Usual()+2*g.Margin() {
		b.elastic.overloaded()
		b.usual = usual{} // the video is about to change
	}
	b.guess(served, g)
	// Losses with no queue are a shallow one's, or a policer has come into sight. A search will tell.
	if e.Limiter <= Queue && g.Loss.Overflowing() && g.Queue+g.Standing < g.Margin() {
		e.Limiter, e.Searched, b.before.Searched = Shallow, 0, 0
		b.fellFrom = b.fastest(served)
	}
}

// guess takes the rate of a congested link for the likely one, unless a probe has measured much the same better.
func (b *Bounds) guess(served units.Bitrate, g *path.Gauge) {
	e, lasted := &b.known, g.Busy.For > congestedFor
	// After a stall the queue is the relay's own backlog, and a few slow packets in it are no sign of a fall.
	if busy := g.Busy.Rate(); busy != 0 && (lasted || !g.Tide.Ignores(g.Reported)) {
		served = min(served, busy) // without the benefit of the doubt that a layer gets
	}
	fell := served < e.Likely && !agree(served, e.Likely, congestedError)
	if !e.Limited || fell {
		e.Likely, e.Limited, b.variance = served, lasted || g.Loss.Overflowing(), congestedError*congestedError
	} else if rough := b.variance > slight*slight/4; rough && lasted {
		e.Likely = min(e.Likely, served)
	}
	b.before.Likely, b.before.Limited = e.Likely, e.Limited
}

// Overloaded says that the video has been too much for the link, which raises the queue just as TCP does.
func (b *Bounds) Overloaded(g *path.Gauge) {
	g.Tide.Forget()
	b.elastic.overloaded()
}

// Unprove says that a layer has failed, and that only a new search may allow it again.
func (b *Bounds) Unprove() { b.known.Low, b.before.Low = 0, 0 }
