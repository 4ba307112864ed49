package bwe

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// why returns a Decision's Why and Climbing. Only an operator's word proves that a link is shared: private links can read just alike.
func (p *Policy) why(now units.Instant, v *View, in *selector.Input) (why control.Why, climbing bool) {
	const lately = 2 * time.Second
	layer, e := p.selector.Layer(), &p.estimate
	next := p.needs.Above(layer)
	switch ceiling := v.Ceilings.Binding(now, selector.Lasting, next); {
	case p.selector.Starved():
		return control.TooSlow, false
	case next == media.NoLayer && slices.ContainsFunc(v.Ladder[layer+1:], func(r media.Rung) bool { return r.Withheld }):
		return control.RelayLink, false
	case next == media.NoLayer && layer+1 < media.MaxLayers && v.Ladder[layer+1].Rate > 0:
		return control.CameraLink, false
	case next == media.NoLayer && v.Broken != 0 && now.Sub(v.Broken) < lately:
		return control.Undelivered, false
	case next == media.NoLayer:
		return control.Best, false
	case ceiling == selector.Wish:
		return control.Capped, false
	case ceiling == selector.RelayBusy:
		return control.RelayBusy, false
	case ceiling == selector.Site:
		return control.Shared, false
	case ceiling == selector.Crowd && p.share.Rate == 0 && !e.Limited: // nothing has found the link's end
		return control.Starting, false
	case ceiling == selector.Crowd:
		return control.MaybeShared, false
	case ceiling == selector.Policer, ceiling == selector.Windows:
		return control.Link, false
	case p.selector.Next(now, in) == media.NoLayer && p.selector.Failures()[next] > 1:
		return control.Unsteady, false
	case !e.Limited:
		return control.Starting, true
	}
	return control.Link, false
}

// Describe fills in the estimator's part of a Status.
func (p *Policy) Describe(status *control.Status) {
	const ms = float32(time.Millisecond)
	trend, threshold := p.detector.Trend()
	status.Capacity, status.Target = p.estimate.Likely, p.target
	status.TrendMs, status.ThresholdMs = float32(trend)/ms, float32(threshold)/ms
}
