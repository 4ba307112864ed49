package upload

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// publish is Advance for a publisher's active session.
func (s *Sender) publish(now units.Instant) units.Instant {
	s.source.follow(now, s.wanted, s.want != 0)
	if s.source.trim.on {
		s.source.fit(now, s.flight.wait(now, false)+s.backlog(now))
	}
	ladder := s.source.ladder(now)
	carried, sending := s.governor.carried(), s.governor.sending(now)
	video := needsOf(flowing(ladder))[sending].mean
	for i := range s.lanes {
		ladder[i].Live = ladder[i].Live && i < carried
		ladder[i].Resting = ladder[i].Resting && i < carried
		switch l := &s.lanes[i]; {
		case i >= sending, s.source.rest.resting.Has(l.layer):
			l.stop()
		case l.on:
			s.skipToKeyframe(l, ladder[i])
		default:
			l.start(nil)
		}
	}
	// The link has room for the layers that rest. Without their share of the pace, each keyframe would reach its viewers later.
	s.offered = needsOf(ladder)[media.MaxLayers].mean
	next := s.tell(now, s.source.asTold(ladder))
	s.planParity(now, &ladder, video)
	if s.flight.Several() {
		_, _, again := s.flight.Rescue(now, s.oldestUseful(now), &s.lanes[media.Base].Stream, 0)
		next = min(next, again)
	}
	return min(next, s.sendPaced(now, &ladder, video))
}

// load returns the layers on offer, and what they ask of the link.
func (s *Sender) load(now units.Instant) (media.Ladder, load) {
	if s.source == nil {
		ladder := s.camera.Ladder(now)
		return ladder, s.pullLoad(ladder)
	}
	ladder := s.source.ladder(now)
	return ladder, load{needs: needsOf(ladder), sent: needsOf(flowing(ladder)), resting: s.source.rest.resting, watched: s.wanted != 0}
}

func (s *Sender) receiveReport(now units.Instant, packet []byte) {
	ladder, l := s.load(now)
	f := &s.flight
	l.backlog = s.backlog(now)
	sending := max(l.sent[s.governor.carried()].mean, 100*units.Kbps)
	r, ok := f.read(now, packet, sending, ladder[media.Base].Interval)
	if !ok || s.pull.waking { // scraps of padding measure nothing
		return
	}
	s.flight.Pacer.Reported(f.samples)
	l.spare = s.spare()
	if s.source != nil && s.source.trim.on {
		l.trims, l.span, l.wait = true, s.source.span(now), f.wait(now, false)+l.backlog
	}
	for i := range s.lanes {
		l.broke, s.lanes[i].broke = l.broke || s.lanes[i].broke, false
	}
	if s.source == nil {
		s.watchForLimit(now, r, &ladder, sending)
	}
	if s.governed() && s.governor.observe(now, r, f, l) {
		f.restart(now)
	}
	f.repairLost(now, s.lanes)
}
