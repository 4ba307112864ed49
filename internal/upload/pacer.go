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

	// But a queue is better kept here, where the base and repairs can pass it, so
	// the pace stays near the bottleneck's. It stays above the video's rate, so
	// that a bottleneck too narrow for it shows.
	overBottleneck, overVideo = 1.02, 1.04
	// A report that has lost this share met a queue too short for our bursts. The
	// pace is then eased, and comes back over easeFor.
	overflow, easedFactor = 0.2, 1.2
	easeFor               = 30 * time.Second

	// headStart is how much older a packet must be to go before one of the layer
	// below. With no limit, the lower layers would keep passing a top keyframe on
	// a tight uplink, and stretch it into a freeze.
	headStart = 40 * time.Millisecond
	// But a lower layer that has finished no frame for this long passes anything:
	// at ten frames a second, a top keyframe alone lasts longer than a freeze.
	nearFreeze = 140 * time.Millisecond

	// queueing is the delay from which the uplink is taken to be the limit.
	queueing = 25 * time.Millisecond
	// What may be in flight, beyond a round trip. The higher layers stop well
	// before the base does, so when the uplink shrinks it is they that wait,
	// here, and not everyone in the modem's queue.
	higherAllowance, baseAllowance = 120 * time.Millisecond, 220 * time.Millisecond
	leastWindow                    = 4 * wire.MaxPayload
	// nudgeEvery is how often a sender with a full window draws a report.
	nudgeEvery = 100 * time.Millisecond
	// Frames further apart than sparse are followed by a scrap of padding, which
	// shows a loss at their end without waiting for the next.
	sparse = 45 * time.Millisecond
	// probeDebt is how much of a burst of video a probe makes room for afterwards.
	probeDebt = 200 * time.Millisecond
)

// pacer decides when a publisher's packets leave.
type pacer struct {
	at      units.Instant
	budget  units.Bytes // for video; negative is a debt
	filler  units.Bytes // what a probe still wants sent
	capture media.Timestamp
	held    media.LayerSet
	sentAt  units.Instant
	// exposed says that the loss of the last packet would go unnoticed for long.
	exposed bool
	eased   units.Instant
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

	probing := uplink.probe.rate(now)
	pace := s.pace(now, max(needs[uplink.carried].mean, probing))
	rate := pace
	if s.flight.lastQueue > queueing {
		rate = min(rate, s.flight.deliveryRate(), 2*s.flight.lastRate)
		if s.contested {
			rate = max(rate, needs[uplink.carried].mean.Times(easedFactor))
		}
	}
	p.refill(now, pace, s.flight.clump.Bytes(), probing, s.source.newest)

	l := s.choose(now, rate)
	for ; l != nil && p.budget > 0; l = s.choose(now, rate) {
		p.spend(now, s.sendNext(now, l))
		p.exposed = ladder[media.Base].Interval > sparse
	}
	if l != nil {
		return min(next, p.resumes(now, pace))
	}

	if p.held != 0 {
		if now.Sub(p.sentAt) >= nudgeEvery {
			p.spend(now, s.sendPadding(now, 0))
		}
		return min(next, p.sentAt.Add(nudgeEvery))
	}
	for p.budget > 0 && p.filler > 0 {
		p.spend(now, s.sendPadding(now, int(min(p.filler, wire.MaxPayload))))
	}
	if p.exposed && now.Sub(p.sentAt) >= burst {
		p.spend(now, s.sendPadding(now, 0))
		p.exposed = false
	}
	if p.filler > 0 || p.exposed {
		next = min(next, p.resumes(now, pace))
	}
	return next
}

// choose returns the lane to send from, or nil, and notes which are held back by
// what is in flight. Repairs go first, and then the oldest packet, with a head
// start for the lower layers.
func (s *Sender) choose(now units.Instant, rate units.Bitrate) (chosen *lane) {
	earliest := units.Never
	s.pacer.held = 0
	for i := range s.lanes {
		l, allowance := &s.lanes[i], higherAllowance
		if l.layer == media.Base {
			allowance = baseAllowance
		}
		p := l.peek(now)
		switch {
		case s.flight.inFlight() >= max(rate.In(s.flight.roundTrip()+allowance), leastWindow):
			s.pacer.held = s.pacer.held.With(l.layer)
		case len(l.repairs) > 0 && earliest > 0:
			chosen, earliest = l, 0
		case p != nil && earliest > 1 && i+1 < s.source.Carried() && now.Sub(l.finished) > nearFreeze:
			chosen, earliest = l, 1
		case p != nil && p.Captured.Add(time.Duration(i)*headStart) < earliest:
			chosen, earliest = l, p.Captured.Add(time.Duration(i)*headStart)
		}
	}
	return chosen
}

// refill gives the pacer what has accrued. A probe's padding comes due with each
// capture and leaves right behind it, just as the missing layer would. So if a
// queue or a policer's bucket runs out, it is padding that is lost.
func (p *pacer) refill(now units.Instant, pace units.Bitrate, clump units.Bytes, probing units.Bitrate, capture media.Timestamp) {
	p.budget = min(p.budget+pace.In(min(now.Sub(p.at), time.Second)), max(pace.In(burst), clump-wire.MaxPayload, wire.MaxPayload))
	if capture != p.capture || probing == 0 {
		due := probing.In(min(capture.Sub(p.capture).Abs(), time.Second))
		p.filler = min(max(p.filler, -probing.In(probeDebt)), due) + due
	}
	p.at, p.capture = now, capture
}

func (p *pacer) resumes(now units.Instant, pace units.Bitrate) units.Instant {
	return now.Add(max(burst, pace.TimeFor(-p.budget)))
}

func (s *Sender) pace(now units.Instant, video units.Bitrate) units.Bitrate {
	pace := max(paceFactor*video, leastPace).Times(1 + float64(s.backlog(now))/float64(hurryAfter))
	gentle := video.Times(easedFactor)
	if u := &s.source.uplink; u.policed && !u.probe.running() {
		gentle = video // a probe has emptied the bucket, and only the mean rate gets through
	}
	pace = gentle + (pace - gentle).Times(min(1, float64(now.Sub(s.pacer.eased))/float64(easeFor)))
	return max(min(pace, s.flight.bottleneck.ceiling().Times(overBottleneck)), video.Times(overVideo), 100*units.Kbps)
}

func (p *pacer) spend(now units.Instant, size units.Bytes) {
	p.budget, p.filler, p.sentAt = p.budget-size, p.filler-size, now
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
	sample, ok := s.flight.read(now, packet)
	if !ok {
		return
	}
	if sample.trusted && sample.lost > 2*wire.MaxPayload && sample.lossShare() > overflow {
		s.pacer.eased = now
	}
	needs := needsOf(s.camera.Ladder(now))
	s.contested = s.flight.contested(needs[s.source.Carried()].mean, s.source.uplink.strain < 0)
	sample.contested = s.contested
	if s.source.uplink.observe(now, sample, s.backlog(now), needs) {
		s.flight.trustedFrom = now // what is in flight was sent for more layers
	}
	for _, lost := range s.flight.lost {
		if lost.lane != nil {
			s.repair(now, lost.lane, lost.seq)
		}
	}
}
