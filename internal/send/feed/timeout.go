package feed

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// segment is the least that TCP's window comes down to.
	segment units.Bytes = 1448
	// A wait of timedOut was for the retransmission timer, which runs for 200 ms or more.
	timedOut = 100 * time.Millisecond
)

// timeout keeps one of TCP's retransmission timeouts from causing the next.
//
// On a path so short that one segment a round trip carries the pace, packets wait in the kernel for no other
// reason, and Backlog, which counts in round trips, makes light of them. They would all leave at once when the
// timer ends, and overflow the policer or short queue that stopped them, and so on until the connection is reset.
// Only the base layer is guarded so: a higher one that does this is given up.
type timeout struct {
	since   units.Instant // something has waited; zero if nothing does
	resumes units.Instant
}

// stalledUntil returns when TCP may be given more, if it may not be now.
func (c *connection) stalledUntil(now units.Instant) units.Instant {
	t := &c.timeout
	if c.track.stream.layer > media.Base {
		*t = timeout{}
		return now
	}
	pace := max(c.plan.decision.Pace, leastPace/10)
	if s := c.link.describeConnection(now); s.Waiting && s.Resent > 1 && s.RoundTrip > 0 && pace.In(s.RoundTrip) < segment {
		t.since, c.link.Gauge.Withheld = cmp.Or(t.since, now), now
		return now.Add(unsentRetry)
	}
	if t.since != 0 && now.Sub(t.since) > timedOut { // the kernel has just sent what it held, at one go
		t.resumes = now.Add(min(pace.TimeFor(2*segment), timedOut))
	}
	t.since = 0
	return max(t.resumes, now)
}

// fragile reports whether there has lately been one. Video is then sent evenly, and no faster than it must be.
func (c *connection) fragile(now units.Instant) bool {
	const memory = 20 * time.Second // outlasts the rest between two probes
	return c.timeout.resumes != 0 && now.Sub(c.timeout.resumes) < memory
}
