package gcc

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Gradient compares one packet group with the one before (§5.1).
type Gradient struct {
	Delay   time.Duration // d(i): how much longer this group took
	Elapsed time.Duration // t(i) - t(i-1): between their arrivals
}

const (
	burstTime = 5 * time.Millisecond // §5.2
	// longestFlush ends a group that a draining queue would extend for ever.
	longestFlush = 100 * time.Millisecond
)

type group struct {
	firstSent, sent       units.Instant
	firstArrived, arrived time.Duration
}

// groups merges packets that say the same thing about the queue (§5.2).
type groups struct{ previous, current group }

// add takes the next packet, and returns a Gradient if that completes a group.
func (g *groups) add(sent units.Instant, arrived time.Duration) (Gradient, bool) {
	if c := &g.current; c.sent != 0 {
		if arrived < c.arrived {
			return Gradient{}, false // reordered
		}
		gap := arrived - c.arrived
		flushed := gap < burstTime && gap < sent.Sub(c.sent) && arrived-c.firstArrived < longestFlush
		if sent.Sub(c.firstSent) <= burstTime || flushed {
			c.sent, c.arrived = sent, arrived
			return Gradient{}, false
		}
	}
	before, done := g.previous, g.current
	g.previous, g.current = done, group{sent, sent, arrived, arrived}
	elapsed := done.arrived - before.arrived
	return Gradient{Delay: elapsed - done.sent.Sub(before.sent), Elapsed: elapsed}, before.sent != 0
}
