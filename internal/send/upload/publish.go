package upload

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send"
)

// publish is Advance for a publisher's active session.
func (s *Sender) publish(now units.Instant) units.Instant {
	s.source.follow(now, s.wanted, s.want != 0)
	ladder := s.source.ladder(now)
	carried, sending := s.source.Carried(), s.source.governor.sending(now)
	video := needsOf(flowing(ladder))[sending].mean
	for i := range s.lanes {
		ladder[i].Live = ladder[i].Live && i < carried
		ladder[i].Resting = ladder[i].Resting && i < carried
		switch l := &s.lanes[i]; {
		case i >= sending, s.source.rest.resting.Has(l.layer):
			l.on, l.asked = false, false
			l.Forgo(func(*send.Packet) bool { return false })
		case l.on:
			s.skipToKeyframe(l, ladder[i])
		default:
			l.start(nil)
		}
	}
	next := s.tell(now, ladder)
	s.planParity(now, &ladder, video)
	return min(next, s.sendPaced(now, &ladder, video))
}

func (s *Sender) receiveReport(now units.Instant, packet []byte) {
	ladder, f := s.source.ladder(now), &s.flight
	l := load{needs: needsOf(ladder), sent: needsOf(flowing(ladder)), resting: s.source.rest.resting, watched: s.wanted != 0, backlog: s.backlog(now)}
	sending := max(l.sent[s.source.Carried()].mean, 100*units.Kbps)
	r, ok := f.read(now, packet, sending, ladder[media.Base].Interval)
	if !ok {
		return
	}
	s.flight.Pacer.Reported(f.samples)
	l.spare = s.spare()
	for i := range s.lanes {
		l.broke, s.lanes[i].broke = l.broke || s.lanes[i].broke, false
	}
	if s.source.governor.observe(now, r, f, l) {
		f.restart(now)
	}
	f.repairLost(now, s.lanes)
}
