package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// headStart is how much older a packet must be to go before one of the layer
	// below. With no limit, the lower layers would keep passing a top keyframe on
	// a tight uplink, and stretch it into a freeze.
	headStart = 40 * time.Millisecond
	// A relay asks for a keyframe within replacedWithin of the last only if that came to nothing. Its
	// viewers have then used up half of the gap that makes a freeze, so the layer below gets no head start.
	replacedWithin = 290 * time.Millisecond
	// But a frame that would otherwise end within nearFreeze of a freeze passes
	// anything: at ten frames a second, a top keyframe alone lasts longer than one.
	freeze, nearFreeze = 200 * time.Millisecond, 40 * time.Millisecond

	// The queue that a packet may be sent into. The higher layers stop well before
	// the base does, so when the uplink shrinks it is they that wait, here, and not
	// everyone in the modem's queue. Alone or adrift, the base stops as soon: a
	// keyframe needs the time for itself, and can skip a backlog only here.
	higherAllowance, baseAllowance = 110 * time.Millisecond, 200 * time.Millisecond
	// A backlog would keep that queue full for seconds, and overflow a short one.
	backlogAllowance = 40 * time.Millisecond
)

// choose returns the lane to send from, or nil, and notes which are held back by
// the queue ahead. Repairs go first, then frames that are about to freeze, and
// then the oldest packet, with a head start for the lower layers.
func (s *Sender) choose(now units.Instant, ladder *media.Ladder) (chosen *lane) {
	const repair, urgent, never = -2 * time.Hour, -time.Hour, time.Hour // places in the order
	g, ceiling := s.governor, s.flight.bottleneck.ceiling()
	wait := s.flight.wait(now, g.besideTCP()) - 3*s.flight.Gauge.Noise
	first, hasty := never, s.haste() > 1
	s.held = 0
	for i := range s.lanes {
		l, allowance, place := &s.lanes[i], higherAllowance, never
		if g.besideTCP() || g.others.mayBeTCP(ceiling) || l.layer == media.Base && g.others.stands(now) {
			allowance = s.spare()
		} else if l.layer == media.Base && !l.adrift && s.governor.carried() > 1 {
			allowance = baseAllowance
		}
		p := l.peek(s.oldestUseful(now))
		behind := p != nil && s.clearing(now, p)
		if behind && !g.others.stands(now) {
			allowance = backlogAllowance
		}
		switch {
		case wait > allowance:
			s.held = s.held.With(l.layer)
		case l.Repairs() > 0 || l.parity.due:
			place = repair
		case behind && i > 0: // live viewers have the lower layers back meanwhile
			place = never - time.Duration(media.MaxLayers-i)
		case p != nil:
			if place = p.Captured.Sub(now); !hasty {
				place += time.Duration(i) * headStart
			}
			if p.Keyframe && i > 0 && s.source != nil && s.source.replacing[l.layer] {
				place -= headStart + time.Millisecond
			}
			if left, near := l.freezesIn(now, ladder[i].Interval, min(s.rate, ceiling)); near {
				place = urgent + left
			}
		}
		if place < first {
			chosen, first = l, place
		}
	}
	return chosen
}

// freezesIn returns how long the lane has to finish its next frame without a
// freeze, and whether at that rate it must hurry. One that is frozen already need not.
func (l *lane) freezesIn(now units.Instant, interval time.Duration, rate units.Bitrate) (left time.Duration, near bool) {
	whole, rest := l.frame()
	left = l.finished.Add(max(freeze, interval+rate.TimeFor(whole))).Sub(now)
	return left, left > -nearFreeze && left < rate.TimeFor(rest)+nearFreeze
}

// skipToKeyframe drops what stands before a keyframe that would otherwise be late.
func (s *Sender) skipToKeyframe(l *lane, rung media.Rung) {
	at := l.track.LastKeyframe()
	next, keyframe := l.track.At(l.next), l.track.At(at)
	if at <= l.next || next == nil || keyframe == nil || s.rate == 0 {
		return
	}
	behind := keyframe.Captured.Sub(next.Captured)
	if behind > 2*rung.Interval && behind+s.flight.queue+s.rate.TimeFor(rung.Keyframe) > s.spare()-viewersPart/2 {
		l.next, l.seam = at, false
	}
}

// backlog returns how long the oldest unsent packet has been waiting.
func (s *Sender) backlog(now units.Instant) (longest time.Duration) {
	for i := range s.lanes {
		if p := s.lanes[i].peek(s.oldestUseful(now)); p != nil {
			longest = max(longest, now.Sub(p.Captured)-s.ageOnArrival(i))
		}
	}
	return longest
}

// ageOnArrival returns how old a layer's newest packet was when this sender got it.
func (s *Sender) ageOnArrival(layer int) time.Duration {
	if s.source != nil {
		return s.source.encoding[layer]
	}
	return s.pull.arrivalAge[layer]
}

// spare returns how long a new packet may wait, here or on the way, before no
// viewer could show it. The relay counts a whole round trip toward its age.
func (s *Sender) spare() time.Duration {
	age := s.camera.ArrivalAge
	if s.source != nil {
		age = s.source.encoding[media.Base]
	}
	return max(tooOld+s.overtime.grace-age-s.flight.Gauge.RTT, harmfulDelay)
}

// oldestUseful returns the capture time before which nothing is worth sending.
func (s *Sender) oldestUseful(now units.Instant) units.Instant {
	return now.Add(min(s.flight.Gauge.RTT/2, tooOld/4) - tooOld - s.overtime.grace)
}
