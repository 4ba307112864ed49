package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/selector"
)

// A resting layer cannot show a shortage. Yet it must not be offered if the uplink has no room for it,
// or whoever wakes it would freeze the others. So the room is probed for, when there is cause.

// missMemory is how long a probe that found no room counts toward shedding it.
const missMemory = 20 * time.Second

// rests reports whether the highest layer that is carried does.
func (g *governor) rests(l *load) bool {
	top := g.carried()
	return top > 1 && l.needs[top].mean > l.needs[top-1].mean && l.sent[top].mean == l.sent[top-1].mean
}

// doubtedReserve returns the band to probe for a resting layer's sake, if any. Packet pairs
// give cause. They cannot see a policer, which is looked for once, when the camera is first watched.
func (g *governor) doubtedReserve(f *flight, l *load) selector.Band {
	const nearly = 0.95
	need := g.reserve(l)
	g.reserveProved = g.reserveProved || g.estimate.Low >= need.Times(nearly) && g.rests(l)
	if g.rests(l) && !g.besideTCP() && (f.bottleneck.ceiling() < need || l.watched && !g.reserveProved) {
		return selector.Band{From: need.Times(nearly * selector.Share), To: need.Times(selector.Share)}
	}
	return selector.Band{}
}

// lacksReserve reports whether the uplink has been found too narrow for a resting layer.
func (g *governor) lacksReserve(now units.Instant, f *flight, l *load) bool {
	need := g.reserve(l)
	switch e := &g.estimate; {
	case !g.rests(l) || e.Elastic || e.High >= need:
		return false
	case f.bottleneck.ceiling() < need:
		return true
	case now.Sub(g.probed) >= probeWake:
		return false
	case e.Limiter == capacity.Policer, e.Limiter == capacity.Shallow:
		return true
	}
	// A busy host delays a probe just as a full link does. With no loss, and pairs that show room, another probe must agree.
	if g.reserveMissed == 0 || now.Sub(g.reserveMissed) > missMemory {
		g.reserveMissed = g.estimate.HighAt
	}
	return g.estimate.HighAt.Sub(g.reserveMissed) >= probeWake
}

// reserve returns the least that the uplink must have. A slow camera's rate is long in doubt, but its keyframe must cross in time.
func (g *governor) reserve(l *load) units.Bitrate {
	n := l.needs[g.carried()]
	return max(n.least, n.keyframe.Over(l.spare))
}
