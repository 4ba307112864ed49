package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/bwe/gcc"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// reaction is the time from choosing a lower layer to sending its keyframe.
	reaction = 100 * time.Millisecond
	// A link must fall short for brief before it is believed, and for lasting
	// before that alone is reason to act. A TCP flow that starts up takes the
	// link for less than that, and then gives way.
	brief, lasting = 100 * time.Millisecond, 700 * time.Millisecond
	// On a link with room for the layer twice over, a download's start is the
	// likelier cause, and gets longer. One that is known to be running gets longest.
	slowStart, sawtooth = 1100 * time.Millisecond, 1500 * time.Millisecond
	// collapse is a share of the layer's rate so small that waiting cannot pay.
	collapse = 0.3
	// heavyLoss is where the draft's loss controller starts to cut.
	heavyLoss = 0.10
	// If frames keep being given up more often than breakEvery, the layer does
	// not work here, whatever the rates say.
	maxBreaks, breakEvery = 2.7, 3 * time.Second
)

// brake notices that the layer being sent does not fit, and cannot wait for a
// probe to say so. It goes by what arrived and when, never by silence.
type brake struct {
	checked     units.Instant
	short       time.Duration // how long the link has lately served less than the layer
	overflowing units.Instant // since when, or zero
	broken      units.Instant
	breaks      float64
}

// check returns the rate to fall back to, if the layer must go.
func (b *brake) check(now units.Instant, v *View, rung media.Rung, e *gcc.Estimator, patience time.Duration) (units.Bitrate, bool) {
	g, need := v.Gauge, Wire(rung)

	elapsed := min(now.Sub(b.checked), tick)
	b.checked = now
	// Behind TCP's queue we are served as fast as we send, so that is no limit unless we are holding back.
	if served := g.Busy.Rate(); served != 0 && (!g.Tide.Turned() || v.Backlog > reaction) && served.Times(1+3*float64(g.Noise)/float64(g.Busy.For)) < need.Times(0.95) {
		b.short += elapsed
		doomed := v.Spare+v.Backlog < reaction || served < need.Times(collapse)
		if g.Busy.For >= brief && doomed || b.short >= patience && e.Target() < need {
			return served, true
		}
	} else if v.Sending != media.NoLayer {
		b.short = max(0, b.short-elapsed/2)
	}

	switch loss, since := g.Loss.Recent(), now.Sub(b.overflowing); {
	case loss < heavyLoss || !g.Loss.Overflowing():
		b.overflowing = 0
	case b.overflowing == 0:
		b.overflowing = now
	case g.LossAge() > brief: // an audit has been running since, and would have stopped at an overflow
	case since >= patience || since >= brief && loss > 1-2*collapse:
		return min(g.Received(), need.Times(1-loss)), true
	}

	if b.keepsBreaking(v, patience) {
		return need, true
	}
	return 0, false
}

// keepsBreaking counts the frames given up, and reports whether they are too many.
func (b *brake) keepsBreaking(v *View, patience time.Duration) bool {
	// Closer together than a keyframe takes to come, two breaks are one.
	if since := v.Broken.Sub(b.broken); since > 3*reaction {
		b.breaks = max(0, b.breaks-float64(since)/float64(breakEvery)) + 1
		if since < lasting && patience == lasting && v.Gauge.Loss.Overflowing() {
			b.breaks++ // even the keyframe that was to mend it did not get through the queue
		}
		b.broken = v.Broken
	}
	return b.breaks >= maxBreaks
}

// release starts afresh, for another layer.
func (b *brake) release(now units.Instant, v *View) {
	*b = brake{broken: v.Broken}
	v.Gauge.Loss.Forget(now)
}
