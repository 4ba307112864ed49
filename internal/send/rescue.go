package send

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	lookEvery = 10 * time.Millisecond
	// A packet goes again once its path is rescueAfter late, unless the other has a queue of longestWait.
	rescueAfter, longestWait = 50 * time.Millisecond, 200 * time.Millisecond
	// It also does if it would arrive sooner by leastGain.
	leastGain = 40 * time.Millisecond
	// An idle path is probed every probeEvery, and one that is dead ever less often.
	probeEvery, slowestProbes = 100 * time.Millisecond, 500 * time.Millisecond
)

// Rescue sends again, on another path, the video that is overdue or lost on its own and was captured no sooner than oldest.
// A path that carries nothing gets a scrap of padding on s, which shows whether it works.
// It returns what it sent of each, and when to call it again. The Link must have Several.
func (l *Link) Rescue(now, oldest units.Instant, s *Stream, after media.Timestamp) (video, padding units.Bytes, next units.Instant) {
	p := l.paths
	p.forecast(now)
	next = units.Never
	for n, end := p.told, p.trips.Head(); n < end; n++ {
		t := p.trips.At(n)
		if t == nil || t.abandoned || t.fate == received {
			continue
		}
		if now.Sub(t.sent) < media.Deadline {
			next = now.Add(lookEvery)
		}
		if to := p.rescuer(now, t); to != noPath {
			t.abandoned = true
			video += l.resend(now, oldest, *t, to)
		}
	}
	for on := range noPath {
		r := &p.routes[on]
		if p.open.Has(on) && (!p.metered.Has(on) || r.stalled()) && l.LastSent.Sub(r.lastSent) >= max(probeEvery, min(r.overdue/8, slowestProbes)) {
			p.forced = on
			paired := l.Paired // two packets on different paths measure nothing
			padding += l.SendPadding(now, s, 0, after, false)
			l.Paired = paired
		}
	}
	return video, padding, next
}

// Several reports whether the Link has more paths than one.
func (l *Link) Several() bool { return l.paths != nil }

// others returns the paths on which a packet could go again.
func (p *paths) others(t *trip) session.PathSet {
	return p.working() &^ session.PathSet(0).With(t.on)
}

// mayRescue reports whether a packet is lost, and need be no loss to the Ledger since another path loses less.
func (p *paths) mayRescue(t *trip) bool {
	if !t.passed || t.fate != missing {
		return false
	}
	to := p.quickest(p.forecastAt, units.Bytes(t.size), p.others(t))
	return to != noPath && p.routes[to].gauge.Loss.Recent() < p.routes[t.on].gauge.Loss.Recent()/4
}

// rescuer returns the path on which a packet that has not arrived should go again now, or noPath.
func (p *paths) rescuer(now units.Instant, t *trip) session.Path {
	r, size := &p.routes[t.on], units.Bytes(t.size)
	switch to := p.quickest(now, size, p.others(t)); {
	case to == noPath, p.mayRescue(t):
		return to
	case t.passed:
	case r.overdue > rescueAfter && p.routes[to].free.Sub(now) <= longestWait:
		return to
	case r.delay+t.due.Sub(now) > p.routes[to].wait(now, size)+leastGain: // it is in a queue that has proved slower than was thought
		return to
	}
	return noPath
}

// resend sends the video of a trip on another path, if it has any that is still of use.
func (l *Link) resend(now, oldest units.Instant, t trip, on session.Path) units.Bytes {
	if t.stream == nil {
		return 0
	}
	n, sent := t.stream.Find(t.seq)
	if sent == nil || sent.Arrived || sent.Sent != t.sent {
		return 0
	}
	if p := l.Video(sent); p == nil || p.Captured < oldest {
		return 0
	}
	l.paths.forced = on
	return l.sendAgain(now, t.stream, n, sent)
}

// Overtaken reports whether a packet that the receiver misses may only be on a slower path. Rescue sees to those.
func (l *Link) Overtaken(s *Stream, seq uint16) bool {
	p := l.paths
	if p == nil {
		return false
	}
	_, sent := s.Find(seq)
	if sent == nil {
		return false
	}
	t := p.trips.At(wire.Unwrap(p.trips.Head(), sent.transportSeq))
	return sent.Arrived || t != nil && (!t.passed || t.fate != unreported)
}
