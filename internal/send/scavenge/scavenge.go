// Package scavenge paces a transfer that shares a link with live video, so that it takes only what the video leaves.
//
// It is a less-than-best-effort sender, like LEDBAT (RFC 6817). But as a rule it needs no measurements of its own: the video's
// reports already show the link's capacity and queue, many times a second.
package scavenge

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// fill is the share of a link that the video and the transfer may take together.
	fill = 0.95
	// trickle goes on whatever the link is like, so that nobody takes the transfer for dead.
	trickle = 8 * units.Kbps
	// Where the limit is not known, a transfer starts at no less than cautious, and grows by its own rate in each growth.
	cautious, growth = 100 * units.Kbps, 700 * time.Millisecond
	// After congestion it grows so many times more slowly, and is not cut again for settling.
	wariness, settling = 4, 400 * time.Millisecond
	// When the room seems to fall suddenly, so much of it is still tried for so long, while the queue allows.
	recalled, recalledFor = 0.75, 10 * time.Second
	// Fastest is as much as a transfer ever takes.
	Fastest = 20 * units.Mbps

	// A write is one TCP segment, or a tick's worth. IP, TCP and TLS add overhead to it.
	segment, overhead units.Bytes = 1200, 74
	tick, longestWait             = 5 * time.Millisecond, 40 * time.Millisecond

	// ownQueue is what the video may wait behind a transfer that fits: a segment or two on a thin link.
	ownQueue = 30 * time.Millisecond
	// Jitter excuses so much more. A transfer that is too fast makes jitter of its own.
	mostJitter = 15 * time.Millisecond
	// A link that has brought no report for so long, though video is on its way, may have collapsed.
	silence = 300 * time.Millisecond
	// Video that has waited so long to be sent, as behind a keyframe, has the link to itself.
	mostBacklog = 40 * time.Millisecond
)

// Link is what a sender of video knows of its link. Rates are on the wire.
type Link struct {
	Video    units.Bitrate // with its parity, and while the scene moves
	Proved   units.Bitrate // has been seen to pass
	Limit    units.Bitrate // zero if that is not known
	Backlog  time.Duration
	Unheard  units.Instant // when the oldest packet was sent that no report has told of, or Never
	Occupied bool          // by a probe, or by a picture that is starting again
	Idle     bool          // the camera has stopped, so no report will bring the rest up to date
	Gauge    *path.Gauge
}

// Room is what a link has to spare.
type Room struct {
	// Sure is known to be free. Most is all that may be.
	Sure, Most units.Bitrate
	// Congested says that the link is overloaded, and Needed that the video wants all of it for a moment.
	Congested, Needed bool
	// Queued says that it is Needed because the video has just had to wait, perhaps behind the transfer.
	Queued bool
}

// Room returns what the link has to spare.
func (l Link) Room(now units.Instant) Room {
	g, usual := l.Gauge, l.Video
	if !l.Occupied && !l.Idle {
		l.Video = max(l.Video, g.Received()) // an encoder overshoots, and a tunnel adds headers
	}
	r := Room{Sure: max(0, l.Proved.Times(fill)-l.Video), Most: Fastest}
	if l.Limit != 0 {
		r.Most = min(max(0, l.Limit.Times(fill)-l.Video), Fastest)
	}
	if l.Limit != 0 && l.Limit < usual.Times(fill) { // the video itself would not pass, so if no queue shows that, it is a misreading
		r.Most = cautious
	}
	if r.Sure = min(r.Sure, r.Most); l.Idle {
		r.Most = max(r.Most, cautious)
		return r
	}
	bearable := ownQueue + min(g.Held(), mostJitter)
	r.Queued, r.Congested = g.Queue > bearable, min(g.Queue, g.Standing) > bearable || g.Loss.Overflowing()
	r.Needed = l.Occupied || l.Backlog > mostBacklog || r.Queued || l.Unheard < now.Add(-silence-g.Lag)
	return r
}

// Within returns the room that two flows on one link both leave. With many, one is always busy, so only a queue makes it Needed.
// One may have read the limit while the other was probing, so the higher reading holds.
func (r Room) Within(o Room) Room {
	queued, most := r.Queued || o.Queued, max(r.Most, o.Most)
	if most == Fastest {
		most = min(r.Most, o.Most)
	}
	return Room{Sure: min(r.Sure, o.Sure), Most: most, Congested: r.Congested || o.Congested, Needed: queued, Queued: queued}
}

// Likely returns the payload rate that a transfer can expect.
func (r Room) Likely() units.Bitrate {
	rate := (r.Sure + r.Most) / 2
	if r.Most == Fastest {
		rate = max(r.Sure, cautious)
	}
	return payload(max(rate, trickle))
}

func payload(wire units.Bitrate) units.Bitrate {
	return wire.Times(float64(segment) / float64(segment+overhead))
}

// Pacer is for all the transfers on one link. The zero Pacer is ready to use.
type Pacer struct {
	rate      units.Bitrate
	floor     units.Bitrate
	credit    float64 // in bytes
	at, cutAt units.Instant
	most      units.Bitrate // the room, before any sudden fall
	mostAt    units.Instant
}

// Take returns how much of what is ready may be written now. If that is nothing, ask again after the wait.
func (p *Pacer) Take(now units.Instant, room Room, ready units.Bytes) (n units.Bytes, wait time.Duration) {
	if p.at == 0 || now.Sub(p.at) > 2*time.Second {
		*p = Pacer{rate: max(room.Sure, cautious), at: now}
	}
	elapsed := min(now.Sub(p.at), 2*longestWait)
	p.at = now
	rate := payload(max(p.follow(now, room, elapsed), p.floor))
	write := max(segment, rate.In(tick))
	// A timer is always a little late, and what that would lose is kept for the next write.
	p.credit = min(p.credit+float64(rate)*elapsed.Seconds()/8, float64(write+rate.In(tick)))
	if n = min(ready, write); p.credit < float64(n) {
		return 0, min(rate.TimeFor(n-units.Bytes(p.credit)), longestWait)
	}
	p.credit -= float64(n)
	return n, 0
}

// follow returns the rate for this moment.
func (p *Pacer) follow(now units.Instant, room Room, elapsed time.Duration) units.Bitrate {
	// The video's estimator takes this transfer for others' traffic, and may put the link's limit that much lower.
	if room.Most < Fastest && room.Most >= p.most.Times(recalled) || now.Sub(p.mostAt) > recalledFor {
		p.most, p.mostAt = room.Most, now
	}
	if p.most < Fastest {
		room.Most = max(room.Most, p.most.Times(recalled))
	}
	switch {
	case room.Congested && (p.cutAt == 0 || now.Sub(p.cutAt) >= settling):
		p.rate, p.cutAt = p.rate/2, now
	case room.Queued && !room.Congested:
		p.rate = p.rate.Times(1 - 2*elapsed.Seconds()/growth.Seconds())
	case room.Congested || room.Needed:
	case p.cutAt != 0 && p.rate >= room.Sure:
		p.rate = p.rate.Times(1 + elapsed.Seconds()/growth.Seconds()/wariness)
	default:
		p.rate = p.rate.Times(1 + elapsed.Seconds()/growth.Seconds())
	}
	if p.rate = max(min(p.rate, room.Most), cautious/2); room.Congested || room.Needed {
		return trickle
	}
	return max(min(p.rate, room.Most), trickle)
}
