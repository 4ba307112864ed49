package camera

import "time"

// memory is how long the quickest picture sets the standard: between one and
// two of these. It must end, or a source whose clock is slow, or has jumped
// back, would seem later and later for good.
const memory = 10 * time.Second

// captureClock says when pictures were taken, from the source's timestamps.
//
// Stamping each as it arrives would pass off as live the pictures that a stalled
// connection delivers in a rush. So the picture that came quickest is taken to
// have come at once, and the timestamps place the others around it.
type captureClock struct {
	// Each is the earliest, over one span of memory, that the source's clock can have read zero.
	zero, zeroBefore time.Time
	spanBegan        time.Time
	last             time.Time
}

// forget starts on another source's timestamps.
func (c *captureClock) forget() { *c = captureClock{last: c.last} }

// captured returns when a picture was taken. Its results always rise.
func (c *captureClock) captured(arrived time.Time, stamp time.Duration) time.Time {
	zero := arrived.Add(-stamp)
	switch {
	case c.spanBegan.IsZero():
		c.zero, c.zeroBefore, c.spanBegan = zero, zero, arrived
	case arrived.Sub(c.spanBegan) > memory:
		c.zero, c.zeroBefore, c.spanBegan = zero, c.zero, arrived
	default:
		c.zero = earlier(c.zero, zero)
	}
	if c.last = c.last.Add(time.Millisecond); c.last.Before(earlier(c.zero, c.zeroBefore).Add(stamp)) {
		c.last = earlier(c.zero, c.zeroBefore).Add(stamp)
	}
	return c.last
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
