package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// retestWithin is how long a failover keeps a layer back for a test of the way back. Beside a download none passes.
const retestWithin = 6 * time.Second

// inheritCredit takes what a viewer holds as it is activated. Its first layer may be chosen before any Pong has told the time.
func (f *Feed) inheritCredit(now units.Instant, held time.Duration) {
	if held == 0 || f.LastSent != 0 {
		return
	}
	if f.carrier.lingers() {
		f.connection.describe(now) // which tells whether there is a proxy
	}
	f.noteCredit(held, 0)
}

// resumeBelowTest starts a far viewer's failover under the layers whose keyframes have no time for a test of its credit.
// That credit wanes, so such a layer would soon be left anyway. Meanwhile a few milliseconds make a keyframe late, and each
// that is costs a long round trip. A layer lower the picture lasts, and the test runs at once.
func (f *Feed) resumeBelowTest(now units.Instant) {
	capacity, trip := units.Bitrate(0), f.opening.trip
	if f.resumesFromAfar() && !f.Begun() {
		capacity = f.capacity()
	}
	if capacity == 0 {
		return
	}
	unmeasured := max(0, trip-min(f.credited, trip/2)-f.transit())
	needs := leastCredit + f.wayBack.Queue()
	if f.carrier.lingers() {
		needs += trip / 4 // TCP's new window keeps a keyframe waiting
	}
	for l := f.view.Ladder.Above(media.Base); l != media.NoLayer; l = f.view.Ladder.Above(l) {
		if f.view.KeyframeRoom[l]-unmeasured < needs+capacity.TimeFor(f.view.Ladder[l].Keyframe) {
			f.view.Ceilings.Withhold(selector.WaningCredit, l, now.Add(retestWithin))
			f.retesting = true
			return
		}
	}
}

// resumesFromAfar reports whether the viewer has brought a credit from a relay that failed, and this one has yet to measure its round trip.
// Until then frames seem to have far more time than they do.
func (f *Feed) resumesFromAfar() bool { return f.waning && !f.opening.over() && !f.seam.began }

// limitFarOpening keeps to that ceiling until the first reports, before which the policy goes by the viewer's proof alone.
func (f *Feed) limitFarOpening(now units.Instant) {
	if f.resumesFromAfar() {
		f.holdTo(now, selector.Unproven, f.view.Ceilings.Highest(now, selector.WaningCredit))
	}
}
