package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// A connection that loses packets by chance looks at first like one behind a short queue, and what helps the second
// costs the first its rate. But the first loses them all the time, and mostly gets its layer anyway.

const (
	// lowFor leaves time to be on the right layer within 30 s.
	lowFor = 7 * time.Second
	// Chance that is frequent enough to keep a window small all but never spares cleanRun packets in a row.
	cleanRun = 1800
)

// cramping tells whether a TCP connection that has lost packets may be behind a short queue.
type cramping struct {
	low    time.Duration // how much longer it has been held under its best layer than it has been on it
	at     units.Instant
	resent int
	since  int64 // the packets that had been sent when that last grew
}

// add takes the reason for the layer since the last report, and the segments sent again and the packets sent so far.
func (c *cramping) add(now units.Instant, why control.Why, resent int, sent int64) (cramped bool) {
	took := min(now.Sub(c.at), time.Second)
	if why != control.Starting && why != control.Link && why != control.Unsteady && why != control.Shared {
		took = -took
	}
	if resent > c.resent {
		c.resent, c.since = resent, sent
	}
	c.low, c.at = max(c.low+took, 0), now
	return c.low > lowFor || sent-c.since > cleanRun
}
