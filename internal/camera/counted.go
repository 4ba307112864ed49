package camera

import (
	"math"
	"slices"
	"time"
)

// A picture with no timestamp was taken no later than it came, nor than one interval before the next was. After a silence
// there are two ways on: what waited in a queue comes faster than it was taken, and a camera that paused goes on at its own pace.

const (
	// behindCount is how late a frame may be and keep to the count without more ado.
	behindCount = 100 * time.Millisecond
	// catchUpShows is how long one that is later waits for those after it. A kill would lose them.
	catchUpShows = 400 * time.Millisecond
)

// countedFrames stamps the recorded frames of a source that has no timestamps.
type countedFrames struct {
	called func() time.Time // if that is known
	zero   time.Time        // the first one's arrival
	last   time.Duration
	any    bool // has been released
	held   []Reencoded
	// Of those that were last released: how late the last was, if they were catching up, and how many times in a row they were too few to tell.
	queue  time.Duration
	sparse int
}

// add takes the next frame, and returns those that can be stamped by now.
func (c *countedFrames) add(f Reencoded, interval time.Duration) (stamped []Reencoded) {
	if c.zero.IsZero() {
		c.zero = f.Arrived
	}
	if len(c.held) > 0 && f.Arrived.Sub(c.held[0].Arrived) > catchUpShows {
		stamped = c.release(interval)
	}
	if c.held = append(c.held, f); c.any && f.Arrived.Sub(c.zero)-c.last-time.Duration(len(c.held))*interval <= behindCount {
		c.queue, c.sparse = 0, 0
		stamped = append(stamped, c.stamp(interval, true)...)
	}
	return stamped
}

// release stamps those that wait, by how they came.
func (c *countedFrames) release(interval time.Duration) []Reencoded {
	n := len(c.held) - 1
	if n < 0 {
		return nil
	}
	const mostSparse = 1 // which a stall may have let through. After that it has slowed
	const fewest = 4     // that may be too few, however short a backlog has made the interval
	counted, late := time.Duration(n)*interval, c.held[n].Arrived.Sub(c.zero)-c.last-time.Duration(n+1)*interval
	gaining := c.held[n].Arrived.Sub(c.held[0].Arrived) < counted*9/10 || late < c.queue-counted/50
	if c.sparse++; counted+interval >= catchUpShows/3 || len(c.held) > fewest {
		c.sparse = 0
	}
	if c.queue = 0; gaining && c.any {
		c.queue = late
	}
	return c.stamp(interval, c.any && (gaining || c.sparse > 0 && c.sparse <= mostSparse))
}

func (c *countedFrames) stamp(interval time.Duration, counting bool) []Reencoded {
	frames := c.held
	c.held = nil
	latest := make([]time.Duration, len(frames))
	for n := len(frames) - 1; n >= 0; n-- {
		if latest[n] = frames[n].Arrived.Sub(c.zero); n+1 < len(frames) {
			latest[n] = min(latest[n], latest[n+1]-interval)
		}
	}
	called := c.zero
	if c.called != nil {
		called = c.called()
	}
	for n := range frames {
		stamp := max(min(c.last+interval, frames[n].Arrived.Sub(c.zero)), c.last+time.Millisecond)
		if !c.any {
			stamp = latest[n]
		} else if !counting {
			stamp = max(stamp, latest[n])
		}
		frames[n].PTS, frames[n].Called, c.last, c.any = stamp, called, stamp, true
	}
	return frames
}

// IsUsualRate reports whether a camera may have taken so many pictures in about so long.
func IsUsualRate(pictures int, took, within time.Duration) bool {
	return slices.ContainsFunc(usualRates, func(rate float64) bool {
		return math.Abs(float64(pictures)/rate-took.Seconds()) < min(within, took/8).Seconds()
	})
}

// rateBesidePause takes a connection's first pictures and their mean rate. If a pause has lowered that, it returns
// the usual rate of those that came in no rush.
func rateBesidePause(first []picture, mean float64) float64 {
	const leastPause, enough = time.Second, 8
	var steps []time.Duration
	for n, p := range first[1:] {
		if step := p.arrived.Sub(first[n].arrived); step.Seconds() > 0.85/slices.Max(usualRates) {
			steps = append(steps, step)
		}
	}
	if len(steps) < enough || slices.Max(steps) < leastPause {
		return mean
	}
	return max(mean, 1/usualStep(steps).Seconds())
}
