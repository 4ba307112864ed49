package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/uplink"
)

// How long a proof made alone entitles a viewer to bid. In a crowd it may wait
// long for room, and hundreds proving it afresh would use up what there is.
const claimAlone, claimInCrowd = 11 * time.Second, 90 * time.Second

// newcomer is how long a viewer counts as one, from its start or a step down.
const newcomer = 15 * time.Second

// smooth is the most Noise of a link on which single trains can be trusted.
const smooth = 8 * time.Millisecond

// keepBeat takes part in the beat, and returns when to call it again.
func (s *Selector) keepBeat(now units.Instant, v *View) units.Instant {
	claim := claimAlone
	if s.member.Crowded(now) {
		claim = claimInCrowd
	}
	if s.alone > s.proved && now.Sub(s.aloneAt) > claim && !s.member.Busy() {
		s.alone = s.proved
	}

	layer := s.choice(v)
	stance := s.stance(now, v, layer)
	move, next := s.member.Advance(now, v.Beat, &stance, v.Gauge, s.random, &s.ids)
	switch move {
	case uplink.Keep:
		if !s.link.policed {
			s.prober.audits = schedule{now, auditEvery/2 + time.Duration(s.random.Float64()*float64(auditEvery/2))}
		}
	case uplink.Climb, uplink.ClimbBest:
		s.proved = Highest(&v.Ladder, min(s.alone, v.Cap))
		if move == uplink.Climb {
			s.proved = max(layer, min(s.proved, Above(&v.Ladder, layer)))
		}
		s.link.capacity = max(s.link.capacity, s.link.toClimb(v.Ladder[s.choice(v)]))
		s.inUse, s.prober.audits = now, schedule{now, 2 * soonest}
	case uplink.Yield:
		lower := Highest(&v.Ladder, layer-1)
		if s.member.Crowded(now) {
			s.alone, s.aloneAt, s.presumed, s.proved = max(s.alone, layer), now, true, lower
		} else {
			s.stepDown(now, v, lower)
		}
	}
	return next
}

func (s *Selector) stance(now units.Instant, v *View, layer media.Layer) uplink.Stance {
	rung := v.Ladder[layer]
	st := uplink.Stance{
		Wire: Wire(rung), Stay: s.link.toStay(rung), Hold: s.link.toClimb(rung),
		Newcomer:  now.Sub(s.began) < newcomer,
		Unsettled: now.Sub(s.began) < 2*newcomer,
		Proved:    !s.presumed && now.Sub(s.aloneAt) < claimAlone,
		Contested: s.contest.on, Budget: s.conditions(now, v).Budget,
		Busy: s.prober.order().ID != 0 || s.auditing(now, v) || v.Sending == media.NoLayer || now < s.prober.quiet,
	}
	for l := range layer {
		if v.Ladder[l].Live {
			st.Height++
		}
	}
	st.Stood = s.contest.score > 0 && s.contest.stood
	st.Standing = s.contest.on || st.Stood
	if s.crowded {
		st.Contested = false // the beat has its own test for TCP
	} else if s.contest.undecided() {
		st.Busy = st.Busy || st.Height == 0 // even this padding can keep a thin link from draining
	}
	st.Limit = s.link.limit()
	st.Wanting = Above(&v.Ladder, layer) != media.NoLayer
	st.Roomy = st.Height == 0 && s.link.capacity > st.Hold.Times(1.5)
	if st.Height == 0 && !s.crowded && !s.contest.on && s.link.saturated && s.link.capacity < st.Hold.Times(1.2) {
		st.Stay, st.Hold = 0, 0 // nothing to give up, and no room for padding
	}
	if best := Highest(&v.Ladder, min(s.alone, v.Cap)); best > layer && v.Ladder[best].Rate > 0 && (s.crowded || !s.contest.undecided()) {
		st.Next, st.Best = s.link.toClimb(v.Ladder[Above(&v.Ladder, layer)]), s.link.toClimb(v.Ladder[best])
	}
	return st
}

// auditing reports whether an audit is due or under way. It goes before the beat,
// which would otherwise leave it no gap on a link where every slot fails.
func (s *Selector) auditing(now units.Instant, v *View) bool {
	return !s.crowded && s.member.Alert(now) && s.choice(v) > media.Base && (s.prober.purpose == audit || now >= s.prober.audits.due())
}

// onlyBids reports whether the beat is to stand in for all of the viewer's own
// probes. Its trains are too short for a policer, or for much jitter.
func (s *Selector) onlyBids(v *View) bool {
	return s.crowded && !s.link.policed && v.Gauge.Noise < smooth
}

// spare overrules the brake for most of a crowd whose link is a little short.
// All of them see the same queue, and it takes only a few to empty it.
// One whose picture has broken meanwhile, or who was spared just now, is not.
func (s *Selector) spare(now units.Instant, v *View, served float64) bool {
	if now.Sub(s.spared) < lasting {
		return now < s.spared && v.Broken < s.spared.Add(-lasting)
	}
	// A step down sheds about two thirds of a viewer's load; aim for the 85% line.
	if !s.member.Crowded(now) || s.random.Float64() < 1.5*(1-share*served) {
		return false
	}
	s.spared = now.Add(lasting)
	return true
}
