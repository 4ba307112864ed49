package transport

import (
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A stock encoder's video is dated by its round trip, and a handshake that was held up overstates that.
// So a publisher is sent ICE checks for as long as it has not been seen to be near.

const near = 50 * time.Millisecond

// quickest is the least round trip that a publisher has shown. The machine may read it from another loop.
type quickest struct{ trip atomic.Int64 }

// Quickest implements session.Stopwatch.
func (q *quickest) Quickest() time.Duration { return time.Duration(q.trip.Load()) }

// timeAgain takes the terms of a session that is opening.
func (p *peer) timeAgain(terms *session.Terms) {
	if p.caller == nil && p.role == session.Publish && p.several == nil && terms.RoundTrip > near {
		p.quickest = new(quickest)
		p.quickest.trip.Store(int64(terms.RoundTrip))
		terms.Stopwatch = p.quickest
	}
}

// timePath leaves each check its lifetime, so that an answer is to one that was sent only once.
func (e *engine) timePath(p *peer) {
	if p.quickest != nil && p.quickest.Quickest() > near && e.now.Sub(p.path.checked) > checkLifetime {
		e.check(p.path)
	}
}

// timed takes how long after it was first sent a check has been answered.
func (p *peer) timed(on *path, trip time.Duration) {
	if p.quickest != nil && on == p.path && trip < p.quickest.Quickest() {
		p.quickest.trip.Store(int64(max(trip, 0)))
	}
}
