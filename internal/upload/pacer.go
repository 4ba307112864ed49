package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/wire"
)

const (
	// Packets leave at twice the video's rate, in bursts a few milliseconds
	// apart: little delay, and little for a shallow queue to overflow with.
	paceFactor = 2
	leastPace  = 4 * units.Mbps
	burst      = 4 * time.Millisecond
	// The pace doubles for a packet that has waited this long, so that an
	// outsize keyframe is not made late on an uplink that could have carried it.
	hurryAfter = 60 * time.Millisecond

	// queueing is the delay from which the uplink is taken to be the limit.
	queueing = 25 * time.Millisecond
	// What may be in flight, beyond a round trip. The higher layers stop well
	// before the base does, so when the uplink shrinks it is they that wait,
	// here, and not everyone in the modem's queue.
	higherAllowance, baseAllowance = 120 * time.Millisecond, media.Deadline
	leastWindow                    = 4 * wire.MaxPayload
	// nudgeEvery is how often a sender with a full window draws a report.
	nudgeEvery = 100 * time.Millisecond
	// probeDebt is how much of a burst of video a probe makes room for afterwards.
	probeDebt = 200 * time.Millisecond
)

// pacer decides when a publisher's packets leave.
type pacer struct {
	at     units.Instant
	budget units.Bytes // for video; negative is a debt
	filler units.Bytes // what a probe still wants sent
	held   media.LayerSet
	sentAt units.Instant
}

// publish is Advance for a publisher's active session.
func (s *Sender) publish(now units.Instant) units.Instant {
	ladder, uplink, p := s.camera.Ladder(now), &s.source.uplink, &s.pacer
	needs := needsOf(ladder)
	for i := range s.lanes {
		if l := &s.lanes[i]; i >= uplink.carried {
			l.on, l.asked, l.repairs, ladder[i].Live = false, false, l.repairs[:0], false
		} else if !l.on {
			l.start(nil)
		}
	}
	next := s.tell(now, ladder)

	probing := uplink.probeRate(now)
	pace := max(paceFactor*needs[uplink.carried].mean, leastPace, probing.Times(1.25))
	rate := pace
	if s.flight.queue > queueing {
		rate = min(pace, s.flight.deliveryRate())
	}
	pace = pace.Times(1 + float64(s.backlog(now))/float64(hurryAfter))
	elapsed := min(now.Sub(p.at), time.Second)
	p.at, p.held = now, 0
	p.budget = min(p.budget+pace.In(elapsed), pace.In(burst))
	p.filler = min(max(p.filler+probing.In(elapsed), -probing.In(probeDebt)), probing.In(2*burst)+wire.MaxPayload)

	window := func(allowance time.Duration) units.Bytes {
		return max(rate.In(s.flight.roundTrip()+allowance), leastWindow)
	}
	for i := range s.lanes {
		l, limit := &s.lanes[i], window(higherAllowance)
		if l.layer == media.Base {
			limit = window(baseAllowance)
		}
		for p.budget > 0 && s.flight.inFlight() < limit && p.spend(now, s.sendNext(now, l)) {
		}
		if waiting := l.peek(now) != nil || len(l.repairs) > 0; s.flight.inFlight() >= limit {
			p.held = p.held.With(l.layer)
		} else if waiting {
			next = min(next, now.Add(max(burst, pace.TimeFor(-p.budget))))
		}
	}

	switch {
	case p.held != 0:
		if now.Sub(p.sentAt) >= nudgeEvery {
			p.spend(now, s.sendPadding(now, 0))
		}
		next = min(next, p.sentAt.Add(nudgeEvery))
	case probing > 0:
		for p.filler > 0 {
			p.spend(now, s.sendPadding(now, wire.MaxPayload))
		}
		next = min(next, now.Add(max(burst, probing.TimeFor(-p.filler))))
	}
	return next
}

// spend counts a packet against the pace, and reports whether there was one.
func (p *pacer) spend(now units.Instant, size units.Bytes) bool {
	if size == 0 {
		return false
	}
	p.budget, p.filler, p.sentAt = p.budget-size, p.filler-size, now
	return true
}

// backlog returns how long the oldest unsent packet has been waiting.
func (s *Sender) backlog(now units.Instant) (longest time.Duration) {
	for i := range s.lanes {
		if p := s.lanes[i].peek(now); p != nil {
			longest = max(longest, now.Sub(p.Captured)-s.source.encoding[i])
		}
	}
	return longest
}

func (s *Sender) receiveReport(now units.Instant, packet []byte) {
	if sample, ok := s.flight.read(now, packet); ok {
		if s.source.uplink.observe(now, sample, s.backlog(now), needsOf(s.camera.Ladder(now))) {
			s.flight.trustedFrom = now // what is in flight was sent for more layers
		}
	}
}
