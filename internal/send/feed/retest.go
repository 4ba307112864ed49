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
func (ln *link) inheritCredit(now units.Instant, held time.Duration) {
	if held == 0 || ln.LastSent != 0 {
		return
	}
	if ln.carrier.lingers() {
		ln.describeConnection(now) // which tells whether there is a proxy
	}
	ln.noteCredit(held, 0)
}

// resumeBelowTest starts a far viewer's failover under the layers whose keyframes have no time for a test of its credit.
// That credit wanes, so such a layer would soon be left anyway. Meanwhile a few milliseconds make a keyframe late, and each
// that is costs a long round trip. A layer lower the picture lasts, and the test runs at once.
func (ch *chooser) resumeBelowTest(now units.Instant) {
	capacity, trip := units.Bitrate(0), ch.track.opening.trip
	if ch.resumesFromAfar() && ch.track.stream.sentAt == 0 {
		capacity = ch.link.capacity()
	}
	if capacity == 0 {
		return
	}
	unmeasured := max(0, trip-min(ch.link.credited, trip/2)-ch.link.transit())
	needs := leastCredit + ch.link.wayBack.Queue()
	if ch.link.carrier.lingers() {
		needs += trip / 4 // TCP's new window keeps a keyframe waiting
	}
	for l := ch.plan.view.Ladder.Above(media.Base); l != media.NoLayer; l = ch.plan.view.Ladder.Above(l) {
		if ch.plan.view.KeyframeRoom[l]-unmeasured < needs+capacity.TimeFor(ch.plan.view.Ladder[l].Keyframe) {
			ch.plan.view.Ceilings.Withhold(selector.WaningCredit, l, now.Add(retestWithin))
			ch.link.retesting = true
			return
		}
	}
}

// resumesFromAfar reports whether the viewer has brought a credit from a relay that failed, and this one has yet to measure its round trip.
// Until then frames seem to have far more time than they do.
func (ch *chooser) resumesFromAfar() bool {
	return ch.link.waning && !ch.track.opening.over() && !ch.track.seam.began
}

// limitFarOpening keeps to that ceiling until the first reports, before which the policy goes by the viewer's proof alone.
func (ch *chooser) limitFarOpening(now units.Instant) {
	if ch.resumesFromAfar() {
		ch.holdTo(now, selector.Unproven, ch.plan.view.Ceilings.Highest(now, selector.WaningCredit))
	}
}
