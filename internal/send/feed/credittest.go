package feed

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// heldLow reports whether the link has room for the next layer, and the viewer has no credit at all.
func (tr *track) heldLow() bool {
	next := tr.plan.view.Ladder.Above(tr.stream.layer)
	return tr.link.credited == 0 && next != media.NoLayer && tr.link.capacity() > tr.plan.view.Ladder[next].Rate
}

// bearsTest reports whether the frames that would meet a test's queue have time for it. Only a viewer
// that is held low is tested between two keyframes, since one that is asked for can still meet the queue.
func (tr *track) bearsTest(now units.Instant) bool {
	const roundTrips = 5 // that a test takes
	l := tr.stream.layer
	if tr.keyframesBearTest(l) {
		return true
	}
	due := tr.plan.view.KeyframeDue.Sub(now)
	return tr.heldLow() && (due < 0 || due > roundTrips*tr.link.Gauge.RTT) && tr.bearsTestBetweenKeyframes(l)
}

func (tr *track) bearsTestBetweenKeyframes(l media.Layer) bool {
	const smaller = 4 // than a keyframe, other frames are
	return tr.plan.view.KeyframeRoom[l] > tr.link.wayBack.Queue()+tr.pacing.linkRate().TimeFor(tr.plan.view.Ladder[l].Keyframe)/smaller+4*tr.link.Gauge.Noise
}

func (tr *track) keyframesBearTest(l media.Layer) bool {
	return l <= media.Base || tr.plan.view.KeyframeRoom[l] > tr.link.wayBack.Queue()+tr.pacing.linkRate().TimeFor(tr.plan.view.Ladder[l].Keyframe)
}

// awaitsTest returns the lowest layer that has no time for a test which is about to pass, or zero. A viewer
// that took it first could not be tested there, and would have no time for the next without the credit.
func (tr *track) awaitsTest() media.Layer {
	l := max(tr.stream.layer, tr.plan.decision.Layer, media.Base)
	if !tr.link.mayCredit() || tr.link.credited > 0 || !tr.wantsCredit() || !tr.link.wayBack.Pending(&tr.link.Gauge) || !tr.keyframesBearTest(l) {
		return 0
	}
	for l != media.NoLayer && tr.keyframesBearTest(l) {
		l = tr.plan.view.Ladder.Above(l)
	}
	return max(l, 0)
}

// testWayBack sends the padding that earns a credit, where frames are short of
// time. It returns when to call it again.
func (tr *track) testWayBack(now units.Instant) units.Instant {
	if !tr.link.mayCredit() {
		return units.Never
	}
	if tr.needsWayBack(now) && tr.plan.decision.Train.ID == 0 {
		tr.link.wayBack.Test(now, &tr.link.Gauge, tr.sending())
	}
	next := tr.link.wayBack.Send(now, func(size units.Bytes) {
		tr.link.Counts.Padding += tr.counted(now, tr.link.SendPadding(now, &tr.repairs.Stream, size, tr.stream.last, false))
	})
	if next != units.Never && tr.link.carrier.lingers() {
		return min(next, now.Add(unsentRetry)) // for watchConnection
	}
	return next
}

// needsWayBack reports whether a credit would be of use, and the picture, if there is one, can bear the test.
func (tr *track) needsWayBack(now units.Instant) bool {
	return tr.wantsCredit() && tr.bearsTest(now)
}

func (tr *track) wantsCredit() bool {
	return tr.plan.decision.Why != control.NoCamera && tr.plan.view.Room < ampleRoom && tr.link.lacksCredit()
}

// sending returns the rate of the video and its parity.
func (tr *track) sending() units.Bitrate {
	if tr.plan.decision.Layer == media.NoLayer {
		return 0
	}
	return selector.Wire(tr.plan.view.Ladder[tr.plan.decision.Layer]) + tr.protection.rate
}
