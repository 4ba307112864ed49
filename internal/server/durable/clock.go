package durable

import "time"

const (
	// SteadyFor is how long the wall clock must run without a jump before anything is forgotten by it.
	SteadyFor = time.Hour
	// longestTick is the most between two readings that is no jump.
	longestTick = 5 * time.Minute
)

// Clock gives the time by which old records may be forgotten. The zero value is ready.
type Clock struct {
	last, believed time.Time
	steady         time.Duration
}

// Read takes a reading of the wall clock, which is to come every few seconds. It returns the last that can be believed, or zero.
func (c *Clock) Read(now time.Time) time.Time {
	now = now.Round(0) // or Sub would go by the monotonic clock
	tick := now.Sub(c.last)
	if c.last = now; tick.Abs() > longestTick {
		c.steady = 0
	} else if c.steady += tick; c.steady >= SteadyFor {
		c.believed = now
	}
	return c.believed
}
