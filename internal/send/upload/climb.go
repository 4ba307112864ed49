package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// An uplink must carry all the layers that fit in 95% of it, and may carry what fits at all.
	// A layer comes back between these multiples of the layers' wire rate.
	climbFrom, climbTo = 1.03, 1.05
	// Beside TCP, the layers may take this share of the link.
	fairShare = 0.53
	// A bottleneck under this share of a layer that has failed twice is the same trouble again.
	relapsed = 0.7
	// Packet pairs can misread a link, so they rule a probe out for only so long,
	// unless the estimate is within agreement of them.
	ruledOutFor, agreement = 2 * time.Minute, 0.15
	// Beside a transfer, probes are this far apart.
	besideTransfer = 20 * time.Second
)

// rungsOf returns what the selector is to know of each number of layers. Its rates are
// shares of the capacity, as the target is.
func rungsOf(l *load) (rungs selector.Needs) {
	for i := range rungs {
		need, below := l.needs[i+1], l.needs[i]
		// A keyframe must cross in time, though the layers below pass it now and then.
		rate := (max(need.mean, need.keyframe.Over(l.spare)+below.mean/2) + l.headroom).Times(selector.Share)
		rungs[i] = selector.Need{
			Live: need.mean > below.mean, Wire: need.mean,
			Stay:  selector.Band{To: need.least.Times(selector.Share)},
			Climb: selector.Band{From: rate.Times(climbFrom), To: rate.Times(climbTo)},
		}
	}
	return rungs
}

// target returns the rate that the selector may climb to, and whether it is about to rise.
func (g *governor) target(now units.Instant, f *flight, estimated units.Bitrate) (rate units.Bitrate, rising bool) {
	if g.besideTCP() && g.others.stands(now) {
		return f.bottleneck.floor().Times(fairShare * selector.Share), false
	}
	return estimated, g.estimator.Searching()
}

// probe asks about the layers above, as far as the bottleneck could carry them. An uplink
// may be 95% full, and then takes long to get over a probe that has failed.
func (g *governor) probe(now units.Instant, in *selector.Input, f *flight, l *load) {
	next := in.Needs.Above(g.selector.Layer())
	if next != media.NoLayer && g.selector.Failures()[next] > 1 && f.bottleneck.ceiling() < in.Needs[next].Wire.Times(relapsed) {
		g.selector.Troubled(now) // with the layer shed, only the bottleneck shows a relapse
	}
	var room [16]selector.Band
	bands, reach := room[:g.carried()], g.reach(now, f)
	bands[g.selector.Layer()] = g.doubtedReserve(f, l)
	if l.trims {
		bands = g.allowance.appendRises(now, bands, l.span.fullSent[g.carried()].mean, reach)
	}
	for next = g.selector.Next(now, in); next != media.NoLayer && in.Needs[next].Wire <= reach; next = g.selector.Above(now, in, next) {
		bands = append(bands, in.Needs[next].Climb)
	}
	spare := l.spare - f.Gauge.Queue - l.backlog - viewersPart
	g.cluster = g.estimator.Probe(now, &f.Gauge, max(l.sent[g.carried()].mean, l.needs[1].mean), spare, bands...)
	// The sender has a forecast of its own. Waiting by a limit that has since gone would back the video up, and so end each search.
	g.cluster.Drain = 0
}

// reach returns the highest rate that is worth a probe.
func (g *governor) reach(now units.Instant, f *flight) units.Bitrate {
	if g.probed == 0 {
		g.probed = now
	}
	rate := f.bottleneck.rate()
	switch {
	case g.turn.waiting:
		return 0
	case g.besideTCP(): // padding would only overflow a queue that is full anyway
		return 0
	case now < g.transferUntil && now.Sub(g.probed) < besideTransfer && !g.estimator.Searching():
		return 0
	case g.estimator.Searching(), now.Sub(g.probed) > ruledOutFor && !g.confirms(rate):
		return unbounded
	}
	return min(f.bottleneck.ceiling(), 2*rate) // under heavy jitter there is no ceiling
}

// confirms reports whether the estimator, too, has seen the link serve about that rate.
func (g *governor) confirms(bottleneck units.Bitrate) bool {
	return max(g.estimate.Likely-bottleneck, bottleneck-g.estimate.Likely) < bottleneck.Times(agreement)
}
