package camera

import (
	"math"
	"slices"
	"time"
)

// knownInterval returns one at which the source has been seen, or says, that it takes pictures, or 0.
func (c *counter) knownInterval(stated time.Duration) time.Duration {
	if c.interval > 0 || c.byArrival {
		return c.interval
	}
	return stated
}

// IsUsualRate reports whether a camera may have taken so many pictures in about so long.
func IsUsualRate(pictures int, took, within time.Duration) bool {
	return slices.ContainsFunc(usualRates, func(rate float64) bool {
		return math.Abs(float64(pictures)/rate-took.Seconds()) < min(within, took/8).Seconds()
	})
}
