package path

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// leeway is more than any queue can move a packet's delay: a session that is silent for half as long is closed.
	leeway = 2 * time.Minute
	// The delay that leeway is counted from moves by one part in so many of the time
	// that passes. That follows any real clock, and no faster lie.
	anchorCreep = 100
)

// farClock holds the receiver's clock to our own.
//
// Arrival times are only the far end's word, and each report may move them by days. A step
// that no queue explains is taken out, as if the packet had met the same delay as the one
// before. So an honest clock that is set anew costs nothing, and a liar's steps cannot add
// up: every delay stays within leeway of one that only creeps.
type farClock struct {
	sent         units.Instant // the newest packet that it has read; zero before the first
	last, anchor time.Duration // one-way delays, plus the clocks' offset
	stepped      time.Duration // all that was taken out; it may wrap, as a liar's times do
}

// read returns when a packet arrived, on a clock that has made no steps.
func (c *farClock) read(sent units.Instant, arrived time.Duration) time.Duration {
	if c.sent == 0 {
		// Reports of no packets may have wound it anywhere. No honest one starts from a year.
		const year = 365 * 24 * time.Hour
		if arrived.Abs() > year {
			c.stepped = arrived
		}
		c.sent, c.anchor = sent, arrived-c.stepped-time.Duration(sent)
	}
	delay := arrived - c.stepped - time.Duration(sent)
	if (delay - c.anchor).Abs() > leeway {
		c.stepped, delay = c.stepped+delay-c.last, c.last
	}
	if creep := sent.Sub(c.sent) / anchorCreep; creep > 0 {
		c.sent, c.anchor = sent, c.anchor+min(max(delay-c.anchor, -creep), creep)
	}
	c.last = delay
	return delay + time.Duration(sent)
}
