package camera

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// countedFrames stamps the recorded frames of a source that has no timestamps with their arrivals. Its recorder works out when they were taken.
type countedFrames struct {
	called func() time.Time // if that is known
	zero   time.Time        // the first one's arrival
	next   time.Duration
}

func (c *countedFrames) stamp(f *Reencoded) {
	c.zero = cmp.Or(c.zero, f.Arrived)
	if f.Called = c.zero; c.called != nil {
		f.Called = c.called()
	}
	f.PTS = max(c.next, f.Arrived.Sub(c.zero))
	c.next = f.PTS + time.Millisecond
}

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
