package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send"
)

const (
	// Packets leave at twice the video's rate: little delay, and little for a shallow queue to overflow with.
	paceFactor, leastPace = 2, 4 * units.Mbps
	// The pace doubles for a packet that has waited this long, so that an
	// outsize keyframe is not made late on an uplink that could have carried it.
	hurryAfter = 60 * time.Millisecond
	farHaste   = 3
	// Packets go gently into a queue that TCP keeps nearly full.
	gentle = 1.5
	// But a queue is better kept here, where the base and repairs can pass it. So
	// the pace keeps to the link's, and drains any queue of our own in about drainIn.
	// It stays above the video's rate, so that a link too narrow for that shows.
	drainIn, mostDrain     = 300 * time.Millisecond, 0.2
	overVideo, slowestPace = 1.03, 100 * units.Kbps

	// probeBacklog is how long a probe cluster may keep a frame waiting. Every viewer waits with it.
	probeBacklog = 40 * time.Millisecond
	// nudgeEvery is how often a sender that is held back draws a report.
	nudgeEvery = 100 * time.Millisecond
	// keepAliveEvery is often enough that either end, even with one lost, takes the other to be there, as it does by video.
	keepAliveEvery = 50 * time.Millisecond
	// Frames further apart than sparse are followed, a moment later, by a scrap of padding,
	// which shows a loss at their end without waiting for the next.
	sparse, moment = 45 * time.Millisecond, 4 * time.Millisecond
	// Packets that have long left singly get a companion, to measure the bottleneck by.
	// It is a moment's worth of video: less would vanish in the reports' resolution.
	pairEvery, leastPair = time.Second, 150
)

// pace returns how fast packets may leave, for video of that rate.
func (s *Sender) pace(now units.Instant, video units.Bitrate) units.Bitrate {
	g, f, late := s.governor, &s.flight, float64(s.backlog(now))/float64(hurryAfter)
	pace := min(max(paceFactor*max(video, s.offered), leastPace).Times(s.haste()+late), s.limit(now, video))
	if g.besideTCP() { // TCP leaves us what we take, so a backlog is ours to clear
		pace = video.Times(gentle * (1 + late/2))
	}
	if pace = min(pace, f.bottleneck.ceiling()); !g.others.queued {
		pace = pace.Times(1 - min(mostDrain, float64(f.queue)/float64(drainIn)))
	}
	least := video.Times(overVideo + f.losses.share())
	if link := f.bottleneck.rate(); video < link && link < least {
		least = video // the link is just enough, and more would overflow a short queue
	}
	return max(pace, least, slowestPace)
}

// haste returns how many times the usual pace the video needs. Viewers in a far region have no time for a keyframe to be spread out.
func (s *Sender) haste() float64 {
	if s.onward > viewersPart && s.spare()-s.onward < 2*hurryAfter {
		return farHaste
	}
	return 1
}

// limit returns the rate at which the uplink is full, or unbounded. Unlike the bottleneck's,
// it takes in a token bucket and others' traffic, and it follows a fall at once.
func (s *Sender) limit(now units.Instant, video units.Bitrate) units.Bitrate {
	g, f := s.governor, &s.flight
	if rate := g.policer.limit(now, video); rate != unbounded || g.others.mayBeTCP(f.bottleneck.ceiling()) {
		return rate // what TCP's slow start leaves us is no limit
	}
	if rate, ok := f.losses.limit(); ok {
		return rate
	}
	if busy := &f.Gauge.Busy; busy.For >= leastMeasure+8*f.Gauge.Noise {
		return busy.Rate()
	}
	return unbounded
}

// dropsBursts reports whether the uplink has no room for a few packets at once.
func (s *Sender) dropsBursts(now units.Instant, video units.Bitrate) bool {
	g := s.governor
	full := g.besideTCP() || s.flight.losses.overflowing
	return full || g.policer.limit(now, video) != unbounded || g.estimate.Limiter == capacity.Shallow
}

// probeHurts reports whether the cluster under way is keeping video waiting for too long.
func (s *Sender) probeHurts(now units.Instant) bool {
	bearable := probeBacklog
	if s.flight.Pacer.Train().Guard != 0 { // behind a policer it holds video back on purpose
		bearable = harmfulDelay
	}
	return s.held != 0 || s.backlog(now) > bearable
}

// sendPaced sends what is due, and returns when more will be.
func (s *Sender) sendPaced(now units.Instant, ladder *media.Ladder, video units.Bitrate) units.Instant {
	p, g := &s.flight.Pacer, s.governor
	s.rate, p.Even = s.pace(now, video), s.dropsBursts(now, video)
	for {
		l, probing := s.choose(now, ladder), p.Follow(now, g.cluster, false)
		if probing && s.probeHurts(now) {
			p.Cut()
			probing = false
		}
		switch {
		case l != nil && !p.OwesPadding(now):
			if due := p.Due(now, s.nextSize(now, l), true); due > now {
				return due
			}
			p.Sent(now, s.sendNext(now, l), s.rate)
			if !probing && now.Sub(s.flight.Paired) >= pairEvery {
				size := min(max(video.In(moment), leastPair), wire.MaxPayload)
				p.Sent(now, s.sendPadding(now, size+session.Overhead), s.rate)
			}
			s.exposed = ladder[media.Base].Interval > sparse
		case probing:
			size := p.Train().Packet
			if due := p.Due(now, size, false); due > now {
				return due
			}
			p.Sent(now, s.sendPadding(now, size), s.rate)
		default:
			if due := s.nudgeAt(ladder); due > now {
				return due
			}
			p.Sent(now, s.sendPadding(now, 0), s.rate)
			s.exposed = false
		}
	}
}

// nudgeAt returns when to draw a report with a scrap of padding: while video is held
// back, after a frame whose loss would otherwise go unnoticed for long, and in place of a base layer that rests or is waking.
func (s *Sender) nudgeAt(ladder *media.Ladder) units.Instant {
	switch {
	case s.held != 0:
		return s.flight.LastSent.Add(nudgeEvery)
	case s.exposed:
		return s.flight.LastSent.Add(moment)
	case s.source == nil:
	case ladder[media.Base].Resting, ladder[media.Base].Live && s.source.rest.allowed.Has(media.Base) && s.lanes[media.Base].adrift:
		return s.flight.LastSent.Add(keepAliveEvery)
	}
	return units.Never
}

// nextSize returns the most that a lane's next packet can take on the wire.
func (s *Sender) nextSize(now units.Instant, l *lane) units.Bytes {
	if p := l.peek(s.oldestUseful(now)); p != nil && l.Repairs() == 0 && !l.parity.due {
		return send.Header + units.Bytes(len(p.Payload))
	}
	return send.Header + wire.MaxPayload
}
