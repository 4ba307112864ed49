package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A viewer that has been held low for untestedFor goes a layer lower for a test, and for at most as long.
const untestedFor = 8 * time.Second

// untested keeps a viewer that took a layer before its way back had passed a test from staying
// there for good: that layer has no time for the test, and the next has none without the credit.
type untested struct {
	since units.Instant // it has been held low, or has left the layer
	layer media.Layer   // that was left for the test, which is done once
}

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
	if l <= media.Base || f.view.KeyframeRoom[l] > f.wayBack.Queue()+f.linkRate().TimeFor(f.view.Ladder[l].Keyframe) {
		return true
	}
	due := f.view.KeyframeDue.Sub(now)
	return f.heldLow() && (due < 0 || due > roundTrips*f.gauge.RTT) && f.bearsTestBetweenKeyframes(l)
}

func (f *Feed) bearsTestBetweenKeyframes(l media.Layer) bool {
	const smaller = 4 // than a keyframe, other frames are
	return f.view.KeyframeRoom[l] > f.wayBack.Queue()+f.linkRate().TimeFor(f.view.Ladder[l].Keyframe)/smaller+4*f.gauge.Noise
}

// leftForTest returns the layer to withhold while the way back is tested, or zero.
func (f *Feed) leftForTest(now units.Instant) media.Layer {
	u, l := &f.untested, f.stream.layer
	switch {
	case !f.mayCredit() || f.credited > 0:
	case u.layer != 0:
		if now.Sub(u.since) < untestedFor {
			return u.layer
		}
	case l <= media.Base || !f.wantsCredit() || !f.wayBack.Hopeful() || f.wayBack.Testing() || f.bearsTestBetweenKeyframes(l) || !f.heldLow():
		u.since = now
	case now.Sub(u.since) >= untestedFor:
		u.layer, u.since = l, now
	}
	return 0
}
