package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/wire"
)

// probeBacklog is how long a probe cluster may keep a frame waiting. Every viewer waits with it.
const probeBacklog = 40 * time.Millisecond

// sendPaced sends what is due on an estimated uplink, and returns when more will be.
func (s *Sender) sendPaced(now units.Instant, g *estimated, ladder *media.Ladder, video units.Bitrate) units.Instant {
	p := &s.paced
	s.rate, p.Even = g.pace(video.Times(1+s.flight.losses.share()), s.flight.bottleneck.ceiling(), s.backlog(now)), g.Capacity().Limiter == capacity.Shallow
	for {
		l, probing := s.choose(now, ladder), p.Follow(now, g.cluster, false)
		if probing && (s.held != 0 || s.backlog(now) > probeBacklog) {
			p.Cut()
			probing = false
		}
		switch {
		case l != nil && !p.OwesPadding(now):
			if due := p.Due(now, s.nextSize(now, l), true); due > now {
				return due
			}
			p.Sent(now, s.sendNext(now, l), s.rate)
			s.exposed = ladder[media.Base].Interval > sparse
		case probing:
			size := p.Train().Packet
			if due := p.Due(now, size, false); due > now {
				return due
			}
			p.Sent(now, s.sendPadding(now, int(size-session.Overhead)), s.rate)
		default:
			if due := s.nudgeAt(); due > now {
				return due
			}
			p.Sent(now, s.sendPadding(now, 0), s.rate)
			s.exposed = false
		}
	}
}

// nudgeAt returns when to draw a report with a scrap of padding: while video is held
// back, and after a frame whose loss would otherwise go unnoticed for long.
func (s *Sender) nudgeAt() units.Instant {
	switch {
	case s.held != 0:
		return s.sentAt.Add(nudgeEvery)
	case s.exposed:
		return s.sentAt.Add(burst)
	}
	return units.Never
}

// nextSize returns the most that a lane's next packet can take on the wire.
func (s *Sender) nextSize(now units.Instant, l *lane) units.Bytes {
	if p := l.peek(s.oldestUseful(now)); p != nil && len(l.repairs) == 0 && !l.parity.due {
		return header + units.Bytes(len(p.Payload))
	}
	return header + wire.MaxPayload
}
