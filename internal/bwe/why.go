package bwe

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// why returns the reason that the viewer is given for not having a higher layer.
func (p *Policy) why(now units.Instant, v *View, in *selector.Input) control.Why {
	layer := p.selector.Layer()
	switch next := p.needs.Above(layer); {
	case p.selector.Starved():
		return control.TooSlow
	case next == media.NoLayer && layer+1 < media.MaxLayers && v.Ladder[layer+1].Rate > 0:
		return control.CameraLink
	case next == media.NoLayer:
		return control.Best
	case (p.share.Crowded && next > p.share.Layer || next > p.share.Most) && next <= v.Cap:
		return control.Shared
	case next > v.Cap:
		return control.Capped
	case next == p.barred():
		return control.Link
	case p.selector.Next(now, in) == media.NoLayer && p.selector.Failures()[next] > 1:
		return control.Unsteady
	case !p.estimate.Limited:
		return control.Starting
	}
	return control.Link
}

// told returns a Decision's Told. Only an operator's word proves that a link is shared: private links can read just alike.
func (p *Policy) told(now units.Instant, v *View, why control.Why) control.Why {
	const lately = 2 * time.Second
	switch {
	case why == control.Best && v.Broken != 0 && now.Sub(v.Broken) < lately:
		return control.Undelivered
	case why != control.Shared || p.needs.Above(p.selector.Layer()) > p.share.Stated:
		return 0
	case p.share.Rate == 0 && !p.estimate.Limited: // nothing has found the link's end
		return control.Starting
	}
	return control.MaybeShared
}

// Describe fills in the estimator's part of a Status.
func (p *Policy) Describe(status *control.Status) {
	const ms = float32(time.Millisecond)
	trend, threshold := p.detector.Trend()
	status.Capacity, status.Target = p.estimate.Likely, p.target
	status.TrendMs, status.ThresholdMs = float32(trend)/ms, float32(threshold)/ms
}
