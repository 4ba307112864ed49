package scavenge

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// standing is how long a queue must last to be more than jitter or a keyframe.
	standing = 150 * time.Millisecond
	// baseMemory outlasts any queue of the transfer's own, and lets a route grow longer.
	baseMemory = 10 * time.Second
	// mostWrites bounds those that are timed at once: a second's.
	mostWrites = int(time.Second / tick)
)

// Alone paces a transfer on a link whose video, if it has any, is sent by others. With no reports
// to go by, it finds the queue as LEDBAT does, by how long its own bytes take to be acknowledged.
type Alone struct {
	// Floor is a rate that it takes whatever the queue, which may be a download's. It is at least the starting rate.
	Floor units.Bitrate
	// Unwatched says that the link is known to carry no video yet, so that no queue is a reason to give way.
	Unwatched bool

	pacer       Pacer
	writes      []write // that are not yet acknowledged, the oldest first
	last        write
	base        units.Least
	queuedSince units.Instant
}

// write is a count of the connection's bytes, and when the last of them was granted.
type write struct {
	end int64
	at  units.Instant
}

// Take is Pacer.Take, given how many bytes the connection has been given, and how many of those are acknowledged.
func (a *Alone) Take(now units.Instant, written, acknowledged int64, ready units.Bytes) (n units.Bytes, wait time.Duration) {
	room := Room{Most: Fastest}
	if a.Unwatched || a.queue(now, written, acknowledged) <= ownQueue+mostJitter {
		a.queuedSince = now
	} else {
		room.Queued, room.Needed, room.Congested = true, true, now.Sub(a.queuedSince) >= standing
	}
	a.pacer.floor = max(a.Floor, cautious)
	if n, wait = a.pacer.Take(now, room, ready); n > 0 {
		a.last.at = now
	}
	return n, min(wait, tick)
}

// queue returns by how much the oldest write's acknowledgement is overdue.
func (a *Alone) queue(now units.Instant, written, acknowledged int64) time.Duration {
	if written > a.last.end && a.last.at != 0 && len(a.writes) < mostWrites {
		a.writes = append(a.writes, write{written, a.last.at})
	}
	a.last = write{end: written}
	for ; len(a.writes) > 0 && a.writes[0].end <= acknowledged; a.writes = a.writes[1:] {
		a.base.Add(now, now.Sub(a.writes[0].at), baseMemory)
	}
	if len(a.writes) == 0 || !a.base.Known() {
		return 0
	}
	return now.Sub(a.writes[0].at) - a.base.Value()
}
