package upload

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
)

// A resting layer cannot show a shortage. Yet it must not be offered if the uplink has no room for it,
// or whoever wakes it would freeze the others. So the room is probed for, when there is cause.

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
	return g.rests(l) && !g.estimate.Elastic && g.estimate.High < need && (f.bottleneck.ceiling() < need || now.Sub(g.probed) < probeWake)
}

// reserve returns the least that the uplink must have. A slow camera's rate is long in doubt, but its keyframe must cross in time.
func (g *governor) reserve(l *load) units.Bitrate {
	n := l.needs[g.carried()]
	return max(n.least, n.keyframe.Over(l.spare))
}
