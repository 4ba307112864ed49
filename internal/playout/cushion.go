package playout

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// unnoticed is the longest gap between frames that is aimed for. A freeze
	// begins at 200 ms, and the next hitch may be worse than the last.
	unnoticed = 140 * time.Millisecond
	// mostDelay leaves a late timer some room before the deadline.
	mostDelay = media.Deadline - 50*time.Millisecond
	// hopeless is a lateness that no delay within the deadline could have hidden.
	hopeless    = mostDelay + 400*time.Millisecond
	hitchMemory = 20 * time.Second
	// While the delay builds up, the picture runs this much slower than life.
	slowdown = 1.25
)

// cushion decides how long frames are held before they are shown. A frame that
// comes late leaves a gap only as long as it is later than the ones before were
// shown. So on a link that has lately had hitches, frames are held to the least
// age that would have kept those from being freezes. On any other they are not
// held at all.
type cushion struct {
	worst    units.Least // of lateness, negated
	interval time.Duration
}

// hitch notes that a frame was, or easily could have been, that old when whole.
func (c *cushion) hitch(now units.Instant, age time.Duration) {
	if age < hopeless {
		c.worst.Add(now, -age, hitchMemory)
	}
}

// whole notes a frame that has just been completed, step after the one before.
func (c *cushion) whole(now, captured units.Instant, step time.Duration) {
	if c.interval == 0 || step < c.interval {
		c.interval = step
	} else {
		c.interval += (min(step, 2*c.interval) - c.interval) / 8
	}
	// If frames were missed, it is the first of them that this one stands in for.
	c.hitch(now, now.Sub(captured)+step-c.interval)
}

// due returns when to show a frame, if the one before was shown at previous.
func (c *cushion) due(captured, previous units.Instant) units.Instant {
	delay := min(-c.worst.Value()-max(0, unnoticed-c.interval), mostDelay)
	return min(captured.Add(delay), previous.Add(time.Duration(float64(c.interval)*slowdown)))
}
