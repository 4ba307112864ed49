package feed

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// heldLow reports whether the link has room for the next layer, and the viewer has no credit at all.
func (f *Feed) heldLow() bool {
	next := f.view.Ladder.Above(f.stream.layer)
	return f.credited == 0 && next != media.NoLayer && f.capacity() > f.view.Ladder[next].Rate
}

// bearsTest reports whether the frames that would meet a test's queue have time for it. Only a viewer
// that is held low is tested between two keyframes, since one that is asked for can still meet the queue.
func (f *Feed) bearsTest(now units.Instant) bool {
	const roundTrips = 5 // that a test takes
	l := f.stream.layer
	if f.keyframesBearTest(l) {
		return true
	}
	due := f.view.KeyframeDue.Sub(now)
	return f.heldLow() && (due < 0 || due > roundTrips*f.Gauge.RTT) && f.bearsTestBetweenKeyframes(l)
}

func (f *Feed) bearsTestBetweenKeyframes(l media.Layer) bool {
	const smaller = 4 // than a keyframe, other frames are
	return f.view.KeyframeRoom[l] > f.wayBack.Queue()+f.linkRate().TimeFor(f.view.Ladder[l].Keyframe)/smaller+4*f.Gauge.Noise
}

func (f *Feed) keyframesBearTest(l media.Layer) bool {
	return l <= media.Base || f.view.KeyframeRoom[l] > f.wayBack.Queue()+f.linkRate().TimeFor(f.view.Ladder[l].Keyframe)
}

// awaitsTest returns the lowest layer that has no time for a test which is about to pass, or zero. A viewer
// that took it first could not be tested there, and would have no time for the next without the credit.
func (f *Feed) awaitsTest() media.Layer {
	l := max(f.stream.layer, f.decision.Layer, media.Base)
	if !f.mayCredit() || f.credited > 0 || !f.wantsCredit() || !f.wayBack.Pending(&f.Gauge) || !f.keyframesBearTest(l) {
		return 0
	}
	for l != media.NoLayer && f.keyframesBearTest(l) {
		l = f.view.Ladder.Above(l)
	}
	return max(l, 0)
}
