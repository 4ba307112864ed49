package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// leaving takes a far viewer a layer lower for a drain, if its keyframes will not have the time. A handover
// takes several, and the last comes by way of the next relay, which pulls the camera from this one.
type leaving struct {
	on     bool
	detour time.Duration
}

// Leaving says that the relay drains, and how much later frames will come by way of the viewer's next.
func (f *Feed) Leaving(detour time.Duration) {
	f.chooser.leaving.on, f.chooser.leaving.detour = true, detour
}

// limitForDrain takes the time that each layer's keyframes have to spare, and withholds one layer at most.
// The sum has the benefit of the doubt, but not over TCP, where the next connection's window has carried no video.
func (ch *chooser) limitForDrain(now units.Instant, slacks *slacks) {
	v, l := &ch.leaving, ch.track.stream.layer
	if !v.on || ch.plan.view.Ceilings.Holds(now, selector.Drain) || l <= media.Base || !ch.link.Steered {
		return
	}
	needs := v.detour - wobble
	if ch.link.carrier.lingers() {
		needs = v.detour
	}
	if ch.tooFarFor(l, slacks[l], needs) {
		ch.plan.view.Ceilings.Withhold(selector.Drain, l, units.Never)
	}
}

// slowForHandover returns the lowest layer whose keyframes the camera's own uplink leaves no time to spare, or zero.
// Around a handover they come close together, and would queue behind each other there.
func (ch *chooser) slowForHandover(now units.Instant, slacks *slacks) media.Layer {
	if around := ch.leaving.on && ch.link.Steered || ch.track.seam.began && now < ch.track.trial.ends; !around {
		return 0
	}
	takes := func(l media.Layer) time.Duration {
		arrival := ch.link.Camera.Arrival(now, l)
		return arrival.Whole - arrival.First
	}
	slowBase := takes(media.Base) > media.Deadline/4 // a relay that pulls the camera may have timed no other layer
	for l := ch.plan.view.Ladder.Above(media.Base); l != media.NoLayer; l = ch.plan.view.Ladder.Above(l) {
		if takes(l) > media.Deadline/2 && slacks[l] < ch.leaving.detour+takes(l)/4 || slowBase && l > max(ch.track.stream.layer, ch.track.seam.layer) {
			return l
		}
	}
	return 0
}

// Staying takes back Leaving, for a move that has been given up.
func (f *Feed) Staying() {
	f.chooser.leaving = leaving{}
	f.plan.view.Ceilings.Lift(selector.Drain)
}
