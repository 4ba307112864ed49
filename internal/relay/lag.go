package relay

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send/feed"
)

const (
	// stall is the least lateness that the relay takes for its own fault.
	stall = feed.Late
	// The relay is behind, and takes no newcomers, while it has been stalled
	// for more than behindShare of about the last lagMemory.
	lagMemory   = 2 * time.Second
	behindShare = 0.4
	// Past swampedShare, few frames leave in time.
	swampedShare = 0.6
	// When a chorus of viewers all fall silent at once, for hushGaps times the
	// usual gap, their reports are waiting somewhere that the relay cannot see.
	// After longestHush they are not waiting, but lost.
	chorus, hushGaps          = 3, 8
	shortestHush, longestHush = 60 * time.Millisecond, time.Second
	// Quiet viewers may be heard only at their Pings, and those may be in step.
	quietHush = 265 * time.Millisecond
)

// lag is what the relay knows of its own lateness, which a feed would
// otherwise take for a queue on its viewer's link.
type lag struct {
	due units.Instant // when Advance should next be called
	// from and until are the newest span of lateness. Feeds pick it up by its
	// serial when they next run, so a stall costs no pass over them all.
	from, until units.Instant
	serial      uint64
	// held says that it has a stall in it, and is not only writes that each trailed by a little.
	held bool
	// What was sent in this span, the newest such, may never have been written.
	unwritten span
	// writes is the shell's last spans. On a busy machine several come between two
	// runs of a feed, which would put all but the newest down to its link.
	writes  [16]span
	written uint64 // how many there have been

	viewerHeard units.Instant
	usualGap    time.Duration // between datagrams from any viewer

	stalled       time.Duration // a decaying sum
	stalledAt     units.Instant
	lost, longest time.Duration // see takeStalls
	latestWrite   time.Duration
	wokeAt        units.Instant // from a stall so long that others may have given the relay up
	now           units.Instant
}

// stalls is what a loop has lost to them since it was last asked.
type stalls struct {
	total   time.Duration
	longest time.Duration // of them, or of the waits of its datagrams
	last    units.Instant // when the newest ended, however long ago
	write   time.Duration // the most that one trailed its decision by
}

func (l *lag) takeStalls() stalls {
	taken := stalls{l.lost, l.longest, l.stalledAt, l.latestWrite}
	l.lost, l.longest, l.latestWrite = 0, 0, 0
	return taken
}

type span struct{ from, until units.Instant }

// Delayed implements session.Server.
func (r *Relay) Delayed(from, until units.Instant) {
	r.lag.wrote(span{from, until})
	r.late(from, until)
	r.lag.latestWrite = max(r.lag.latestWrite, until.Sub(from))
}

func (l *lag) write(n uint64) *span { return &l.writes[n%uint64(len(l.writes))] }

func (l *lag) wrote(s span) {
	if last := l.write(l.written - 1); l.written > 0 && s.from <= last.until {
		*last = span{min(s.from, last.from), max(s.until, last.until)}
		return
	}
	*l.write(l.written) = s
	l.written++
}

// missed calls tell with the late writes that the newest span has displaced,
// from the one numbered since. It returns the number to go on from.
func (l *lag) missed(since uint64, tell func(from, until units.Instant)) uint64 {
	n := max(since, l.written-min(l.written, uint64(len(l.writes))))
	for ; n < l.written && l.write(n).until < l.from; n++ {
		tell(l.write(n).from, l.write(n).until)
	}
	return n
}

func (r *Relay) late(from, until units.Instant) {
	r.lag.note(from, until)
	if stale := until.Add(-session.StaleAfter); stale > from {
		u := &r.lag.unwritten
		if from > u.until || stale.Sub(u.from) > media.Deadline {
			u.from = from
		}
		u.from, u.until = min(u.from, from), max(u.until, stale)
	}
	if until.Sub(from) >= stall {
		r.stalled(from, until)
	}
}

// noteLag looks for the signs of lateness that need no help from the shell: a
// missed deadline, a datagram that waited to be read, and a hush.
func (r *Relay) noteLag(now, arrived units.Instant) {
	l := &r.lag
	l.now = now
	if l.due != units.Never && now.Sub(l.due) >= stall {
		r.late(l.due, now)
		l.due = now
	}
	if now.Sub(arrived) >= stall {
		l.note(arrived, now)
		l.longest = max(l.longest, now.Sub(arrived))
	}
	if r.feeds >= chorus && l.hushed(now, r.strain.trains.Quiet()) && now.Sub(l.until) >= stall {
		l.note(now.Add(-stall), now)
	}
}

func (l *lag) heardViewer(now units.Instant) {
	l.usualGap += (min(now.Sub(l.viewerHeard), longestHush/hushGaps) - l.usualGap) / 64
	l.viewerHeard = now
}

func (l *lag) hushed(now units.Instant, quiet bool) bool {
	silent, shortest := now.Sub(l.viewerHeard), shortestHush
	if quiet {
		shortest = quietHush
	}
	return silent >= max(shortest, hushGaps*l.usualGap) && silent < longestHush
}

func (l *lag) note(from, until units.Instant) {
	held := until.Sub(from) >= stall
	if from <= l.until {
		if from >= l.from && until <= l.until && (l.held || !held) {
			return
		}
		from, until, held = min(from, l.from), max(until, l.until), held || l.held
	}
	l.from, l.until, l.held = from, until, held
	l.serial++
}

func (r *Relay) stalled(from, until units.Instant) {
	l := &r.lag
	if until <= l.stalledAt {
		return
	}
	if r.counts.Stalls++; until.Sub(from) > goneAfter {
		l.wokeAt = until
	}
	lost := until.Sub(max(from, l.stalledAt))
	l.lost, l.longest = l.lost+lost, max(l.longest, until.Sub(from))
	// One long pause says little about the load that follows it.
	l.stalled = l.decayed(until) + min(lost, lagMemory/4)
	l.stalledAt = until
}

// catchingUp reports whether the newest span is a stall, prolonged only by reading the reports that came during it.
// The relay has then sent next to nothing while they were unread.
func (l *lag) catchingUp() bool {
	return l.stalledAt > l.from && l.until.Sub(l.stalledAt) < feed.Unread
}

func (l *lag) decayed(now units.Instant) time.Duration {
	return time.Duration(float64(l.stalled) * math.Exp(-max(0, now.Sub(l.stalledAt).Seconds())/lagMemory.Seconds()))
}

func (l *lag) behind() bool { return l.decayed(l.now).Seconds() > behindShare*lagMemory.Seconds() }

// recent returns the length of the newest span, unless it is long past.
func (l *lag) recent(now units.Instant) time.Duration {
	if now.Sub(l.until) > lagMemory {
		return 0
	}
	return min(l.until.Sub(l.from), lagMemory)
}
