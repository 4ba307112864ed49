package baseline

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/gcc"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// The fixed hysteresis: a layer is left when the target has been under its rate
// for downAfter, and the next is tried when all has been well for upAfter.
// These gave the most good picture of the pairs tried: see journal/decisions/layers/gcc.md.
const downAfter, upAfter = 500 * time.Millisecond, 5 * time.Second

// plainGCC is the draft's estimator with trial climbs. The estimate never
// exceeds 1.5 times what is sent, and layers are three or four times apart, so
// the only way up is to send the next layer and see.
type plainGCC struct {
	baseOnly
	estimator *gcc.Estimator
	layer     media.Layer
	climbing  bool // and the new layer's keyframe has not yet come
	// When the target was last under the layer's rate, and last over it.
	under, over units.Instant
}

func newPlainGCC() *plainGCC { return &plainGCC{estimator: gcc.New(&Kalman{}, 500*units.Kbps)} }

func (p *plainGCC) Report(now units.Instant, samples []path.Sample, g *path.Gauge) {
	for _, s := range samples {
		if s.Lost {
			p.estimator.Lost()
		} else {
			p.estimator.Arrived(s.At, s.Arrived)
		}
	}
	p.estimator.Update(now, g.Received(), g.RTT)
}

func (p *plainGCC) Decide(now units.Instant, v *bwe.View) bwe.Decision {
	target, next := p.estimator.Target(), v.Ladder.Above(p.layer)
	p.climbing = p.climbing && v.Sending < p.layer
	switch {
	case p.under == 0:
		p.under, p.over = now.Add(time.Second-upAfter), now
	case p.climbing && v.Sending != media.NoLayer:
		// Until the trial's keyframe, what is received says nothing of it.
		p.estimator.Reset(v.Ladder[p.layer].Rate.Times(1.3))
		p.over = now
	case target < v.Ladder[p.layer].Rate.Times(gcc.Beta):
		p.under = now
		if now.Sub(p.over) >= downAfter {
			p.layer, p.over = fitting(&v.Ladder, p.layer, target), now
		}
	case now.Sub(p.under) >= upAfter && next != media.NoLayer:
		p.layer, p.under, p.over, p.climbing = next, now, now, true
		p.estimator.Reset(v.Ladder[next].Rate.Times(1.3))
	default:
		p.over = now
	}
	return send(now, v, p.layer)
}

// fitting returns the highest layer under l whose wire rate is within rate, or Base.
func fitting(ladder *media.Ladder, l media.Layer, rate units.Bitrate) media.Layer {
	for l--; l > media.Base; l-- {
		if ladder[l].Live && selector.Wire(ladder[l]) <= rate {
			return l
		}
	}
	return media.Base
}

func (p *plainGCC) Describe(status *control.Status) {
	const ms = float32(time.Millisecond)
	trend, threshold := p.estimator.Trend()
	status.Target, status.TrendMs, status.ThresholdMs = p.estimator.Target(), float32(trend)/ms, float32(threshold)/ms
}
