package feed

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// slacks is the time that each layer's keyframes have to spare.
type slacks [media.MaxLayers]time.Duration

// Cap returns the highest layer that the viewer has asked for.
func (f *Feed) Cap() media.Layer { return f.plan.view.Ceilings.Highest(0, selector.Wish) }

// limitByTime brings the Timing ceilings up to date, before each decision.
func (ch *chooser) limitByTime(now units.Instant, slacks *slacks) {
	ch.limitLateLayer(now, slacks)
	ch.limitWaning(now, slacks)
	ch.limitUntested()
	ch.limitFailedTrial(now, slacks)
	ch.limitForDrain(now, slacks)
	ch.plan.view.Ceilings.Withhold(selector.SlowUplink, ch.slowForHandover(now, slacks), units.Never)
}

// holdBack brings the Brief ceilings up to date, and keeps what is sent under them.
func (ch *chooser) holdBack(now units.Instant) {
	ch.limitAtSeam(now)
	ch.limitRestart(now)
	ch.limitFarOpening(now)
	ch.limitBacklog(now)
	ch.limitNearCrest(now)
	if highest := ch.plan.view.Ceilings.Highest(now, selector.Brief); highest < ch.plan.decision.Layer {
		ch.plan.decision.Layer, ch.heldBack = highest, true
	}
}

// holdTo lowers a Brief ceiling, until the next decision.
func (ch *chooser) holdTo(now units.Instant, r selector.Reason, highest media.Layer) {
	c := &ch.plan.view.Ceilings
	c.Set(r, min(highest, c.Highest(now, r)), units.Never)
}

// outlastDoubt are the reasons for which a viewer would have no picture even if the camera's were whole.
var outlastDoubt = []control.Why{control.NoLease, control.LateSource, control.Suspended, control.Paused}

// why returns what people are told. A picture is not the best until that layer's keyframe has come,
// nor while a higher layer has yet to have a rate. One that has broken off is not starting.
func (ch *chooser) why() control.Why {
	switch why := ch.reason(); {
	case ch.link.sourceDelay().Doubted && !slices.Contains(outlastDoubt, why):
		return control.Doubted
	case why == control.Starting && ch.track.stream.layer == media.NoLayer && ch.track.stream.sentAt != 0:
		return control.Undelivered
	case why != control.Best || ch.track.stream.layer >= max(ch.plan.decision.Layer, ch.plan.view.Ladder.Highest(media.MaxLayers-1)):
		return why
	}
	return control.Starting
}

// Measuring reports whether the feed has yet to find its layer.
func (f *Feed) Measuring() bool { return f.chooser.reason() == control.Starting }

// LinkLimited reports whether the viewer's own link has been found to have no room for a higher layer.
func (f *Feed) LinkLimited() bool {
	return f.chooser.reason() == control.Link
}

// reason returns the decision's, unless something else keeps its layer from the viewer.
func (ch *chooser) reason() control.Why {
	switch d := &ch.plan.decision; {
	case ch.link.lease.lapsed:
		return control.NoLease
	case ch.sourceIsLate():
		return control.LateSource
	case d.Why == control.Undelivered:
	case ch.track.stream.layer == media.NoLayer && (d.Layer != media.NoLayer || d.Why == control.Best):
		return control.Starting
	case ch.heldBack && d.Why != control.Unsteady: // which is as true, and which the viewer may answer
		return control.Starting
	}
	return ch.plan.decision.Why
}

// limitUntested withholds the layer that awaitsTest names. Behind a standing queue no test will pass,
// and a link that is not probed meanwhile is paced too slowly even for the base layer's keyframes.
func (ch *chooser) limitUntested() {
	const jittery = 5 * time.Millisecond // tests then fail by chance, and probes would freeze the picture
	reason, l := selector.AwaitsTest, ch.track.awaitsTest()
	if ch.plan.view.Ceilings.Lift(reason); l != 0 && ch.link.wayBack.Failing() && ch.link.Gauge.Noise < jittery {
		reason = selector.AwaitsRetest
	}
	ch.plan.view.Ceilings.Withhold(reason, l, units.Never)
}

// SpareRelay sets the highest layer that the relay has the CPU for. NoLayer suspends the video. It binds from the next decision.
func (f *Feed) SpareRelay(highest media.Layer) {
	f.chooser.suspended = highest == media.NoLayer
	f.plan.view.Ceilings.Set(selector.RelayBusy, max(highest, media.Base), units.Never)
}
