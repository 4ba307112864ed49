package archiver

import (
	"math"
	"slices"
	"time"
)

// Frames that gain evenly on their timestamps are fitted to their arrivals, though they may be a queue that drains slowly.
// They would then get positions from after they were taken. So they get none by arrival while anything points to a queue.

// slowStart is longer than most sources take from a call to their first frame.
const slowStart = 2 * time.Second

// mayBeBacklog reports whether the open piece may be such a queue.
func (c *cutter) mayBeBacklog() bool {
	d := c.open
	if d.gain > 0 && c.reported.IsZero() && c.awaited > slowStart && c.firstOffset-d.quickest < c.awaited { // its first frame may have been taken at the call
		return true
	}
	goesOn := c.closed != nil && c.closed.backlog
	if c.untimed != nil || d.Basis == "capture" || !goesOn && d.offset-d.quickest < jitter {
		return false
	} else if c.newest-d.first < gainShows {
		return goesOn
	}
	// A queue keeps its link full, so its frames come by their sizes and not by their timestamps.
	stamps, bytes := d.stamps(), slices.Clone(d.sizes)
	slices.Sort(stamps)
	for n := 1; n < len(bytes); n++ {
		bytes[n] += bytes[n-1]
	}
	return 2*scatter(bytes, d.arrivals) < scatter(stamps, d.arrivals)
}

// scatter returns how far points lie from their least-squares line, as a root of the sum of squares.
func scatter[X int | time.Duration](x []X, y []time.Duration) float64 {
	var meanX, meanY, xx, xy, yy float64
	for n := range x {
		meanX, meanY = meanX+float64(x[n])/float64(len(x)), meanY+float64(y[n])/float64(len(x))
	}
	for n := range x {
		dx, dy := float64(x[n])-meanX, float64(y[n])-meanY
		xx, xy, yy = xx+dx*dx, xy+dx*dy, yy+dy*dy
	}
	return math.Sqrt(max(0, yy-xy*xy/xx))
}
