package former

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/wire"
)

const (
	// nudgeEvery is how often a sender that is held back draws a report.
	nudgeEvery = 100 * time.Millisecond
	// Frames further apart than sparse are followed by a scrap of padding, which
	// shows a loss at their end without waiting for the next.
	sparse = 45 * time.Millisecond
	// Packets that have long left singly get a companion, to measure the bottleneck by.
	pairEvery, pairSize = time.Second, 150
)

// publish is Advance for a publisher's active session.
func (s *Sender) publish(now units.Instant) units.Instant {
	ladder := s.camera.Ladder(now)
	carried, sending := s.source.governor.layers(now)
	video := needsOf(ladder)[sending].mean
	for i := range s.lanes {
		ladder[i].Live = ladder[i].Live && i < carried
		switch l := &s.lanes[i]; {
		case i >= sending:
			l.on, l.asked, l.repairs = false, false, l.repairs[:0]
		case l.on:
			s.skipToKeyframe(l, ladder[i])
		default:
			l.start(nil)
		}
	}
	next := s.tell(now, ladder)
	s.planParity(now, &ladder, video)
	return min(next, s.sendBursts(now, s.source.governor.(*uplink), &ladder, video))
}

// sendBursts sends what is due, and returns when more will be.
func (s *Sender) sendBursts(now units.Instant, u *uplink, ladder *media.Ladder, video units.Bitrate) units.Instant {
	p, probing := &s.pacer, u.probe.rate(now)
	p.rate, p.burst = s.pace(now, u, video, probing)
	s.rate = p.rate
	p.refill(now, s.flight.clump.Bytes(), probing, s.source.newest)

	l := s.choose(now, ladder)
	for ; l != nil && p.budget > 0; l = s.choose(now, ladder) {
		p.spend(now, s.sendNext(now, l))
		s.exposed = ladder[media.Base].Interval > sparse
	}
	if p.sentAt == now && now.Sub(p.paired) >= pairEvery {
		p.spend(now, s.sendPadding(now, pairSize))
	}
	if l != nil {
		return p.resumes(now)
	}
	return s.pad(now)
}

// pad sends what padding is due while no video can go, and returns when more will be.
func (s *Sender) pad(now units.Instant) units.Instant {
	p := &s.pacer
	if s.held != 0 {
		if now.Sub(p.sentAt) >= nudgeEvery {
			p.spend(now, s.sendPadding(now, 0))
		}
		return p.sentAt.Add(nudgeEvery)
	}
	for p.budget > 0 && p.filler > 0 {
		p.spend(now, s.sendPadding(now, int(min(p.filler, wire.MaxPayload))))
	}
	if s.exposed && now.Sub(p.sentAt) >= burst {
		p.spend(now, s.sendPadding(now, 0))
		s.exposed = false
	}
	if p.filler > 0 || s.exposed {
		return p.resumes(now)
	}
	return units.Never
}

func (s *Sender) receiveReport(now units.Instant, packet []byte) {
	ladder, u, f := s.camera.Ladder(now), s.source.governor, &s.flight
	l := load{needs: needsOf(ladder), backlog: s.backlog(now)}
	sending := max(l.needs[s.source.Carried()].mean, 100*units.Kbps)
	if u, ok := u.(*uplink); ok {
		sending = max(sending, u.probe.rate(now))
	}
	r, ok := f.read(now, packet, sending, ladder[media.Base].Interval)
	if !ok {
		return
	}
	s.paced.Reported(f.samples)
	l.spare = s.spare()
	for i := range s.lanes {
		l.broke, s.lanes[i].broke = l.broke || s.lanes[i].broke, false
	}
	if u.observe(now, r, f, l) {
		f.restart(now)
	}
	f.repairLost(now)
}
