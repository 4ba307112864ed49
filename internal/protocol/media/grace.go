package media

import (
	"errors"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// A viewer may choose a delayed picture, if the operator allows it. Its grace is how far past
// the Deadline its frames may then be. Everybody else's is zero. See journal/decisions/clients/a-delayed-picture.md.

// LongestDelay is the greatest age that can be allowed.
const LongestDelay = 30 * time.Second

// CheckDelay refuses a delay that somebody has written, unless it is zero or makes a delayed picture.
func CheckDelay(delay time.Duration) error {
	if delay != 0 && (GraceFor(delay) == 0 || delay > LongestDelay) {
		return errors.New(delay.String() + " is no delayed picture's age; give over 400ms and at most 30s, such as 3s")
	}
	return nil
}

// GraceFor returns the grace of a picture that may be up to delay old, in whole milliseconds.
func GraceFor(delay time.Duration) time.Duration {
	return (min(max(delay, Deadline), LongestDelay) - Deadline).Truncate(time.Millisecond)
}

// PastLive reports whether a frame that reaches a relay at that age is too old for any live viewer.
func PastLive(age time.Duration) bool { return age >= Deadline-onward }

// Grace returns the longest that any of the camera's viewers has, from here on.
func (c *Camera) Grace() time.Duration { return c.Tracks[Base].grace }

// SetGrace has the tracks keep their packets for so much longer.
func (c *Camera) SetGrace(grace time.Duration) {
	for l := range c.Tracks {
		c.Tracks[l].grace, c.Tracks[l].arrivals.delayed = grace, grace > 0
	}
}

// lateness keeps the frames that come only for delayed viewers out of a track's Arrival, by which live viewers' layers are chosen.
type lateness struct {
	delayed bool          // there are such viewers
	late    time.Duration // the age at which the newest frame began to come, if it is one of those
	newest  units.Instant
}

// setAside takes a packet, and reports whether it is of such a frame.
func (l *lateness) setAside(now units.Instant, p *Packet) bool {
	const oldestLive = Deadline - 30*time.Millisecond // no hop passes on an older one for a live viewer
	if p.First {
		if l.late, l.newest = now.Sub(p.Captured), now; l.late < oldestLive {
			l.late = 0
		}
	}
	return l.late != 0
}

// Late returns how old its frames are as they come, if only delayed viewers can use them, and otherwise zero.
func (c *Camera) Late(now units.Instant) (age time.Duration) {
	if c.Grace() == 0 {
		return 0
	}
	for l := MaxLayers - 1; l >= 0; l-- { // the lowest has the last word, since it is the soonest
		if a := &c.Tracks[l].arrivals; a.newest != 0 && now.Sub(a.newest) < stopped {
			age = a.late
		}
	}
	return age
}

// Behind returns the lowest layer above the base whose newest frame only delayed viewers can use, or NoLayer.
func (c *Camera) Behind(now units.Instant) Layer {
	const waitsFor = 2 * time.Second // while the layers below it catch up
	for l := Base + 1; l < MaxLayers; l++ {
		if a := &c.Tracks[l].arrivals; a.late != 0 && now.Sub(a.newest) < waitsFor {
			return l
		}
	}
	return NoLayer
}
