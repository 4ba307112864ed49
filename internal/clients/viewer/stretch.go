package viewer

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/failover"
)

const (
	// A stretched lease outlasts the wait for a report by stretchSlack, and is granted stretchStep longer than that.
	stretchSlack, stretchStep = 400 * time.Millisecond, 200 * time.Millisecond
	// A queue that surges is expected to make reports wait for surgeWait. By the time that its depth is known, it is too late to ask.
	surgeWait = 1400 * time.Millisecond
	// longestStretch leaves a failover time for a round trip and a keyframe, within its 3 s.
	longestStretch = 2300 * time.Millisecond
	// From further away, the lease and a failover's round trips must be over within stretchAndTrips.
	// It takes tripsByUDP, and a WebSocket more, to open its window.
	stretchAndTrips, tripsByUDP, tripsByWebSocket = 2800 * time.Millisecond, 2, 3
	// A lease is cut back to what was needed in the last stretchFor, since it slows a failover.
	stretchFor = 2 * time.Second
)

// stretch keeps a lease ahead of a queue on the way back, which the Ping that lengthens it must cross too. A lapse
// would cost a WebSocket its connection, and a session that begins behind a deep queue takes that for distance.
type stretch struct {
	usual   time.Duration // the lease without it, or zero if there is none
	needed  time.Duration // the most since began
	began   units.Instant
	stopped units.Instant // when video last was not flowing
	trips   time.Duration // what those of a failover take, with no queue
}

func (s *stretch) longest() time.Duration {
	return min(max(stretchAndTrips-s.trips, longestLease), longestStretch)
}

// fit takes how long a report may have to wait, and returns the lease to grant in place of granted.
// A stretch begins only if that wait is for a queue.
func (s *stretch) fit(now units.Instant, granted, wait time.Duration, queued bool) time.Duration {
	need := min(wait+stretchSlack, s.longest())
	if s.usual == 0 {
		if !queued || need <= granted {
			return granted
		}
		s.usual = granted
	}
	switch s.needed = max(s.needed, need); {
	case need <= granted && now.Sub(s.began) < stretchFor:
		return granted
	case s.needed <= s.usual:
		granted, s.usual = s.usual, 0
	case need > granted, s.needed+2*stretchStep <= granted:
		granted = min(s.needed+stretchStep, s.longest()).Round(time.Millisecond)
	}
	s.began, s.needed = now, 0
	return granted
}

// lapsed notes that a stretch came too late. The next would too, so the lease is not cut back all the way.
func (s *stretch) lapsed() {
	if s.usual != 0 {
		s.usual = max(s.usual, longestLease)
	}
}

// onlyFar reports whether a round trip is long by distance alone, given the one with no queue. So long a one passes for
// a queue when its viewer joins, and a stretch that outlived the mistake would leave its failover no time.
func onlyFar(trip, unqueued time.Duration) bool {
	const far, jitter = 300 * time.Millisecond, 75 * time.Millisecond
	return unqueued >= far && trip < unqueued+jitter
}

// stretchLease fits the active line's lease to the way back. Only video shows that a relay whose answers are late is alive.
// The viewer counts on a longer lease at once, and on a shorter one only when the relay says that it has it.
func (v *Viewer) stretchLease(now units.Instant, l *failover.Line, flowing bool) {
	const hiccup = 75 * time.Millisecond // the least pause that could pass for a surge
	if now.Sub(v.videoAt) > hiccup {
		v.lease.stretch.stopped = now
	}
	if v.handover != nil || !flowing {
		return
	}
	wait := l.Trip
	queued, surging := v.lines.Queued(now)
	// A relay's pause delays Pings too, but stops its video. A far WebSocket's failover has no time for a lease that is stretched so soon.
	if v.lines.UploadBegins(now) && now.Sub(v.lease.stretch.stopped) > time.Second && !l.Terms.WebSocket {
		queued, surging = true, true
	}
	trip := (v.transit.known + l.Grant.WayBack).Round(20 * time.Millisecond) // each change of the lease costs an epoch
	if surging {
		wait = max(2*wait, surgeWait) // an upload that starts doubles the queue in each round trip
	} else if l.Terms.WebSocket && (queued || !onlyFar(l.Trip, trip)) {
		wait *= 2 // a full queue drops a report, and the rest wait for it to be sent again
	}
	if v.lease.stretch.trips = tripsByUDP * trip; l.Terms.WebSocket {
		v.lease.stretch.trips = tripsByWebSocket * trip
	}
	if length := v.lease.stretch.fit(now, l.Grant.Lease, wait+l.Grant.Quiet, queued); length != l.Grant.Lease {
		v.regrant(l, length)
	} else if v.lease.stretch.usual == 0 {
		v.followQuiet(l)
	}
	if l.Grant.Lease > v.lease.length || l.Pong.Epoch == v.epoch {
		v.lease.resize(l.Grant.Lease)
	}
}
