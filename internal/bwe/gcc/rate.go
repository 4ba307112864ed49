package gcc

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// Beta is the share of the received rate to fall back to on overuse (§5.5).
	Beta = 0.85
	// minRate keeps a multiplicative increase from starting at nothing.
	minRate = 30 * units.Kbps
)

// rateController is the delay-based controller of §5.5.
type rateController struct {
	rate    units.Bitrate
	last    Usage
	updated units.Instant
	// The mean and variance of the received rate at past decreases. Zero means
	// that there is no sign of where the limit is.
	limit, variance float64
}

func (c *rateController) update(now units.Instant, usage Usage, received units.Bitrate, rtt time.Duration) {
	elapsed := min(now.Sub(c.updated), time.Second)
	switch {
	case usage == Overuse:
		c.rate = min(c.rate, received.Times(Beta))
		c.noteLimit(float64(received))
	case usage == Normal && c.last != Overuse:
		// The draft also cuts the rate to this bound, which would forget a
		// measured capacity whenever a low layer is being sent.
		c.rate = max(c.rate, min(c.increased(elapsed, float64(received), rtt), received.Times(1.5)))
	}
	c.rate = max(c.rate, minRate)
	c.last, c.updated = usage, now
}

func (c *rateController) increased(elapsed time.Duration, received float64, rtt time.Duration) units.Bitrate {
	band := 3 * math.Sqrt(c.variance)
	if received > c.limit+band {
		c.limit, c.variance = 0, 0
	}
	if c.limit == 0 || received < c.limit-band {
		// 1.08 to the power of at most one second is this line to within 0.1%.
		return c.rate.Times(1 + 0.08*elapsed.Seconds())
	}
	const fps, packetBits = 30, 1200 * 8
	frame := float64(c.rate) / fps
	packet := frame / math.Ceil(frame/packetBits)
	responses := min(elapsed.Seconds()/(rtt+100*time.Millisecond).Seconds(), 1)
	return c.rate + units.Bitrate(max(1000, 0.5*responses*packet))
}

func (c *rateController) noteLimit(received float64) {
	const weight = 0.05
	if c.limit == 0 {
		c.limit = received
	}
	off := received - c.limit
	c.limit += weight * off
	c.variance += weight * (off*off - c.variance)
}
