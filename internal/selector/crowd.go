package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/uplink"
)

// claim is a layer that the link had room for when probed alone. The beat decides
// whether that room is this viewer's to take.
type claim struct {
	layer    media.Layer
	at       units.Instant
	presumed bool // it was not probed for: in a crowd, a bid finds out the same
}

// crowd is what the selector keeps for sharing a link.
type crowd struct {
	known   bool // others are on the link, as of the last decision
	sure    bool // and that is more than a suspicion, which the next relay would take for a fact
	resumed bool // the viewer came from another relay
	// When it joined, and when it last started out: that, or a step down.
	joined, began units.Instant
	spared        units.Instant // the brake is overruled until then

	// For telling that there are neighbours.
	carried   units.Bitrate // the most that a probe has got through
	slope     float64       // that a probe last gave the link, beside TCP
	broken    units.Instant // when the picture last broke
	jostled   units.Instant // when that was last put down to them
	nextElbow units.Instant // when a failed probe may next be
}

// seasoned reports whether the viewer has watched for long enough to have met any crowd.
func (c *crowd) seasoned(now units.Instant) bool { return now.Sub(c.joined) > 3*newcomer }

// How long a proof made alone entitles a viewer to bid. In a crowd it may wait
// long for room, and hundreds proving it afresh would use up what there is.
const claimAlone, claimInCrowd = 11 * time.Second, 90 * time.Second

// newcomer is how long a viewer counts as one, from its start or a step down.
const newcomer = 15 * time.Second

// hurtFor is how long a viewer in a crowd asks for nothing, once even the base layer has broken.
const hurtFor = 5 * time.Second

// smooth is the most Noise of a link on which single trains can be trusted.
const smooth = 8 * time.Millisecond

// keepBeat takes part in the beat, and returns when to call it again.
func (s *Selector) keepBeat(now units.Instant, v *View) units.Instant {
	lasts := claimAlone
	if s.member.Crowded(now) {
		lasts = claimInCrowd
	}
	if s.alone.layer > s.proved && now.Sub(s.alone.at) > lasts && !s.member.Busy() {
		if s.forestalled(now, v) {
			s.proved, s.inUse = Highest(&v.Ladder, min(s.alone.layer, v.Cap)), now
		}
		s.alone.layer = s.proved
	}

	layer := s.choice(v)
	if v.Site.Budgeted && s.alone.layer > layer && s.alone.presumed {
		s.alone.layer = max(v.Site.Allowed, s.proved) // it bids for all that it is allowed at once
	}
	stance := s.stance(now, v, layer)
	move, next := s.member.Advance(now, v.Beat, &stance, v.Gauge, s.random, &s.ids)
	s.link.policed = s.link.policed || s.member.Policed()
	switch move {
	case uplink.Keep:
		s.fitted = now
		if !s.link.policed {
			s.prober.audits = schedule{now, auditEvery/2 + time.Duration(s.random.Float64()*float64(auditEvery/2))}
		}
	case uplink.Climb, uplink.ClimbBest:
		s.proved = Highest(&v.Ladder, min(s.alone.layer, v.Cap))
		if move == uplink.Climb {
			s.proved = max(layer, min(s.proved, Above(&v.Ladder, layer)))
		}
		s.link.capacity = max(s.link.capacity, s.link.toClimb(v.Ladder[s.choice(v)]))
		s.inUse, s.prober.audits = now, schedule{now, 2 * soonest}
	case uplink.Yield:
		lower := Highest(&v.Ladder, layer-1)
		if s.member.Crowded(now) {
			s.alone.layer, s.alone.at, s.alone.presumed, s.proved = max(s.alone.layer, layer), now, true, lower
		} else if !s.tcp && s.inDoubt(now) {
			s.stepDown(now, v, lower)
		}
	}
	return next
}

// forestalled reports whether it is the relay that has kept the viewer from bidding
// for its claim. Stalls that keep time with the beat would do so for good, and so would
// reports that are read after the slot is over.
func (s *Selector) forestalled(now units.Instant, v *View) bool {
	return (s.prober.lagged(now) || v.Deaf) && s.member.LastBid() < s.alone.at && !s.alone.presumed && !s.crowd.known && !s.tcp && !s.overfull()
}

func (s *Selector) stance(now units.Instant, v *View, layer media.Layer) uplink.Stance {
	rung := v.Ladder[layer]
	st := uplink.Stance{
		Wire: Wire(rung), Stay: s.link.toStay(rung), Hold: s.link.toClimb(rung),
		Resumed:   s.crowd.resumed,
		Lone:      v.Site.Lone,
		Newcomer:  now.Sub(s.crowd.began) < newcomer,
		Seasoned:  s.crowd.seasoned(now),
		Unsettled: now.Sub(s.crowd.began) < 2*newcomer,
		Proved:    !s.alone.presumed && now.Sub(s.alone.at) < claimAlone,
		Contested: s.tcp, Alone: s.crowd.slope, Budget: s.conditions(now, v).Budget,
		Busy: s.prober.order().ID != 0 || s.auditing(now, v) || v.Sending == media.NoLayer || now < s.prober.quiet,
	}
	for l := range layer {
		if v.Ladder[l].Live {
			st.Height++
		}
	}
	if s.crowd.known {
		st.Contested = false // the beat has its own test for TCP
	} else if s.hush.on(now) && !s.tcp {
		st.Busy = st.Busy || st.Height == 0 // even this padding can keep a thin link from draining
	}
	st.Hurt = s.crowd.known && st.Height == 0 && now.Sub(s.crowd.broken) < hurtFor
	st.Policed, st.Budgeted = s.link.policed, v.Site.Budgeted
	st.Limit, st.Carried = s.link.limit(), s.crowd.carried
	st.Wanting, st.Granted = Highest(&v.Ladder, v.Cap) > layer, v.Site.Budgeted && v.Site.Allowed > layer
	st.Roomy = st.Height == 0 && s.link.capacity > st.Hold.Times(1.5)
	if st.Height == 0 && !s.crowd.known && !s.tcp && (s.laden(v) || s.link.saturated && s.link.capacity < st.Hold.Times(1.2)) {
		st.Stay, st.Hold = 0, 0 // nothing to give up, and no room for padding
	}
	if best := Highest(&v.Ladder, min(s.alone.layer, v.Cap)); best > layer && v.Ladder[best].Rate > 0 && (s.crowd.known || s.tcp || !s.hush.on(now)) {
		st.Next, st.Best = s.link.toClimb(v.Ladder[Above(&v.Ladder, layer)]), s.link.toClimb(v.Ladder[best])
	}
	return st
}

// auditing reports whether an audit is due or under way. It goes before the beat,
// which would otherwise leave it no gap on a link where every slot fails.
func (s *Selector) auditing(now units.Instant, v *View) bool {
	return !s.crowd.known && s.member.Alert(now) && s.choice(v) > media.Base && (s.prober.purpose == audit || s.auditDue(now, v))
}

// overfull reports whether the link is short of room even for the present layer.
func (s *Selector) overfull() bool { return s.member.Overfull() && !s.tcp }

// scarce reports whether a crowd has filled the link.
func (s *Selector) scarce(now units.Instant) bool {
	return s.crowd.known && (s.member.Overfull() || now.Sub(s.crowd.broken) < 3*hurtFor)
}

// onlyBids reports whether the beat is to stand in for all of the viewer's own
// probes. Its trains are too short for much jitter, and for a policer that it has not met.
func (s *Selector) onlyBids(v *View) bool {
	return s.crowd.known && (!s.link.policed || s.member.Policed() || v.Site.Budgeted) && v.Gauge.Noise < smooth
}

// spare overrules the brake for most of a crowd whose link is a little short.
// All of them see the same queue, and it takes only a few to empty it.
// One whose picture has broken meanwhile, or is about to, or who was spared just now, is not.
func (s *Selector) spare(now units.Instant, v *View, served float64) bool {
	if now.Sub(s.crowd.spared) < lasting {
		return now < s.crowd.spared && v.Broken < s.crowd.spared.Add(-lasting) && v.Spare > reaction/2
	}
	// A step down sheds about two thirds of a viewer's load; aim for the 85% line.
	chance := 1.5 * (1 - share*served)
	if Above(&v.Ladder, s.choice(v)) == media.NoLayer {
		chance *= 2 // the top layer goes first, and few may be on it
	}
	if !s.member.Crowded(now) || s.random.Float64() < chance {
		return false
	}
	s.crowd.spared = now.Add(lasting)
	return true
}
