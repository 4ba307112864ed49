package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// slacks is the time that each layer's keyframes have to spare.
type slacks [media.MaxLayers]time.Duration

// Cap returns the highest layer that the viewer has asked for.
func (f *Feed) Cap() media.Layer { return f.view.Ceilings.Highest(0, selector.Wish) }

// limitByTime brings the Timing ceilings up to date, before each decision.
func (f *Feed) limitByTime(now units.Instant, slacks *slacks) {
	f.limitLateLayer(now, slacks)
	f.limitWaning(now, slacks)
	f.limitUntested()
	f.limitFailedTrial(now, slacks)
	f.limitForDrain(now, slacks)
	f.view.Ceilings.Withhold(selector.SlowUplink, f.slowForHandover(now, slacks), units.Never)
}

// holdBack brings the Brief ceilings up to date, and keeps what is sent under them.
func (f *Feed) holdBack(now units.Instant) {
	f.limitAtSeam(now)
	f.limitRestart(now)
	f.limitFarOpening(now)
	f.limitBacklog(now)
	if highest := f.view.Ceilings.Highest(now, selector.Brief); highest < f.decision.Layer {
		f.decision.Layer, f.heldBack = highest, true
	}
}

// holdTo lowers a Brief ceiling, until the next decision.
func (f *Feed) holdTo(now units.Instant, r selector.Reason, highest media.Layer) {
	c := &f.view.Ceilings
	c.Set(r, min(highest, c.Highest(now, r)), units.Never)
}

// why returns what people are told. A picture is not the best until that layer's keyframe has come,
// and one that has broken off is not starting.
func (f *Feed) why() control.Why {
	switch why := f.reason(); {
	case why == control.Starting && f.stream.layer == media.NoLayer && f.Begun():
		return control.Undelivered
	case why != control.Best || f.stream.layer >= f.decision.Layer:
		return why
	}
	return control.Starting
}

// Broken reports whether the picture has lately broken off, or waits too long in a queue.
// A viewer that has none asks for a keyframe about once a second.
func (f *Feed) Broken(now units.Instant) bool {
	const lately = 1500 * time.Millisecond
	return f.view.Broken != 0 && now.Sub(f.view.Broken) < lately || f.Gauge.Queue > f.deadline()
}

// Measuring reports whether the feed has yet to find its layer.
func (f *Feed) Measuring() bool { return f.reason() == control.Starting }

// reason returns the decision's, unless something else keeps its layer from the viewer.
func (f *Feed) reason() control.Why {
	switch d := &f.decision; {
	case f.lease.lapsed:
		return control.NoLease
	case f.sourceIsLate():
		return control.LateSource
	case d.Why == control.Undelivered:
	case f.stream.layer == media.NoLayer && (d.Layer != media.NoLayer || d.Why == control.Best):
		return control.Starting
	case f.heldBack && d.Why != control.Unsteady: // which is as true, and which the viewer may answer
		return control.Starting
	}
	return f.decision.Why
}

// limitUntested withholds the layer that awaitsTest names. Behind a standing queue no test will pass,
// and a link that is not probed meanwhile is paced too slowly even for the base layer's keyframes.
func (f *Feed) limitUntested() {
	const jittery = 5 * time.Millisecond // tests then fail by chance, and probes would freeze the picture
	reason, l := selector.AwaitsTest, f.awaitsTest()
	if f.view.Ceilings.Lift(reason); l != 0 && f.wayBack.Failing() && f.Gauge.Noise < jittery {
		reason = selector.AwaitsRetest
	}
	f.view.Ceilings.Withhold(reason, l, units.Never)
}

// SpareRelay sets the highest layer that the relay has the CPU for. It binds from the next decision.
func (f *Feed) SpareRelay(highest media.Layer) {
	f.view.Ceilings.Set(selector.RelayBusy, highest, units.Never)
}
