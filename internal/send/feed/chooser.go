package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// chooser chooses the layer. The policy says which fits the link, under ceilings that the chooser keeps for every other reason.
type chooser struct {
	link  *link
	plan  *plan
	track *track

	heldBack  bool // a Brief ceiling has lowered its layer
	suspended bool // see SpareRelay
	paused    bool // by the viewer's wish
	restart   restart
	outage    outage
	shortage  shortage
	lateLayer lateLayer
	leaving   leaving
	detour    detour
	asks      asks

	lossyUntil units.Instant // see repairTime
}

// decide makes a new plan, and reports whether the policy had a say in it.
func (ch *chooser) decide(now units.Instant) bool {
	if ch.link.Terms.Formats[ch.link.Camera.Codec].Media == 0 { // the session may be older than the camera, so its offer was not refused
		const again = 100 * time.Millisecond // since the camera may change its codec for this viewer
		ch.plan.decision = bwe.Decision{Layer: media.NoLayer, Why: control.NoCodec, Next: now.Add(again)}
		return false
	}
	if ch.paused {
		ch.plan.decision = bwe.Decision{Layer: media.NoLayer, Why: control.Paused, Next: now.Add(time.Second)}
		return false
	}
	if ch.suspended {
		ch.plan.decision = bwe.Decision{Layer: media.NoLayer, Why: control.Suspended, Next: now.Add(time.Second)}
		return false
	}
	v := &ch.plan.view
	v.Ceilings.Lift(selector.Brief)
	ch.heldBack = false
	v.Ladder, v.Sending = ch.link.Camera.Ladder(now), ch.track.stream.layer
	v.Backlog, v.Missed, v.Deaf = ch.track.backlog(now), ch.track.stream.missed, ch.link.lag.habitual()
	v.Room = ch.track.room()
	v.Reserved = ch.track.protection.reserves(v.Room)
	v.Hold = ch.link.mayCredit() && ch.link.wayBack.Testing() || ch.resumesFromAfar() || ch.link.Trains.Spent() || ch.link.padding.scarce(now)
	v.Quiet = 0
	if now.Sub(ch.link.quiet.putOff) < ch.link.quiet.granted {
		v.Quiet = ch.link.quiet.granted
	}
	v.Fragile = ch.link.carrier.fragile(now)
	v.Rationed, v.Padding = ch.link.padding.outgrown, ch.link.Pacer.Train().ID != 0
	v.Spare = v.Room - v.Backlog - ch.link.Gauge.Queue
	ch.budgetTime(now)
	last := ch.plan.decision.Train.ID
	ch.plan.decision = ch.link.policy.Decide(now, v)
	if ch.plan.decision.Train.ID != 0 && ch.plan.decision.Train.ID != last {
		ch.link.Trains.Take()
	}
	ch.checkTime(now)
	if d := &ch.plan.decision; d.Layer == media.NoLayer && d.Why == control.TooSlow {
		ch.outage.stopped()
	}
	ch.link.Pacer.Even = ch.plan.decision.Even
	ch.track.protection.planParity(now, ch.track.handedOverLow(now))
	ch.track.pacing.modelBottleneck()
	return true
}

func (ch *chooser) need(now units.Instant) Demand {
	s := &ch.track.stream
	d := Demand{Layers: media.LayerSet(0).With(s.layer).With(ch.plan.decision.Layer) | ch.evidence(now), Keyframe: media.NoLayer}
	d.VP8 = s.lacks[media.H264] && ch.link.Camera.Codec == media.H264
	if ch.paused {
		d.Layers = d.Layers.With(media.Base) // so that it still comes to this relay when the pause ends
	}
	// A keyframe that could not be sent in time would cost the camera for nothing.
	doubted := ch.track.outlook.inDoubt(now) && s.layer != media.NoLayer && !s.switching()
	waiting := (s.needsKeyframe() || doubted) && (ch.link.leased(now) || now.Sub(ch.link.Gauge.Reported) < overdue) && ch.track.pacing.blockedUntil(now) <= now.Add(ch.track.stream.age)
	if now < ch.link.pausedUntil { // the feed has stopped the picture itself, which earlyDrop rations
		ch.asks = asks{}
	}
	if ch.asks.allow(now, s.wanted, waiting) {
		d.Keyframe, d.Urgent = s.wanted, s.layer == media.NoLayer || ch.plan.decision.Urgent || doubted
		if ch.link.lag.recent(now) {
			ch.asks.habit = 0 // the relay is to blame
		}
		d.Urgent = d.Urgent && !ch.asks.chronic(now, s.wanted, &ch.plan.view.Ladder[s.wanted])
	}
	if ch.shortage.on && (ch.plan.decision.Why == control.LateSource || ch.plan.decision.Why == control.FarCamera) {
		return ch.watchSource(now, d)
	}
	return d
}
