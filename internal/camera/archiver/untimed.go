package archiver

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera"
)

// A source with no timestamps that comes slowly has either slowed, or is queueing for a thin link. If it then comes faster
// than its own pace, and is back at that with no more frames than it owed, it was a queue. Those frames were taken at that pace.

const (
	// paceShows is how long a source must keep one, and paceDoubt how much two may differ and be the same.
	paceShows, paceDoubt = 2 * time.Second, 0.08
	// leastQueue is more than any jitter.
	leastQueue = 300 * ms
)

// paceOf returns the mean step of those stamps that lie within a time of the last, and the place of the first of them. It is zero if they are too few.
func paceOf(stamps []time.Duration, within time.Duration) (step time.Duration, from int) {
	const enough = 3
	last := len(stamps) - 1
	if last < enough {
		return 0, 0
	}
	from, _ = slices.BinarySearch(stamps, stamps[last]-within)
	from = min(from, last-enough)
	return (stamps[last] - stamps[from]) / time.Duration(last-from), from
}

func samePace(a, b time.Duration) bool { return float64((a - b).Abs()) < paceDoubt*float64(b) }

// steadyPace is paceOf for the last moments. It is zero if they, or those just before them, are uneven.
func steadyPace(stamps []time.Duration) (step time.Duration, from int) {
	step, from = paceOf(stamps, paceShows)
	_, before := paceOf(stamps, paceShows*3/2)
	for n := before; n < len(stamps); n++ {
		if before == 0 || (stamps[n]-stamps[from]-time.Duration(n-from)*step).Abs() > jitter {
			return 0, 0
		}
	}
	return step, from
}

// drained finds the last queue among some stamps that end at a steady pace. It returns the places of its first
// frame and of the first that did not wait, and that pace. They are equal if there is none.
func drained(stamps []time.Duration) (from, to int, step time.Duration) {
	if step, to = steadyPace(stamps); step == 0 {
		return 0, 0, 0
	}
	var longest time.Duration
	for from = to; from > 0; from-- {
		waited := stamps[from-1] - stamps[to] + time.Duration(to-from+1)*step
		if longest = max(longest, waited); waited <= jitter && longest > leastQueue {
			break
		} else if waited <= 0 {
			to, longest = from-1, 0
		}
	}
	if longest <= leastQueue {
		return 0, 0, 0
	}
	return from, to, step
}

// recentStamps returns those of the last piece and of the open one, and how many are of the last.
func (c *cutter) recentStamps() (stamps []time.Duration, fixed int) {
	if c.closed != nil {
		stamps = c.closed.stamps()
	}
	return append(stamps, c.open.stamps()...), len(stamps)
}

// mendUntimed dates anew those frames of the open piece that the later ones have shown to be misdated.
func (c *cutter) mendUntimed() {
	if !c.untimed {
		return
	}
	stamps, fixed := c.recentStamps()
	old := slices.Clone(stamps)
	c.unqueue(stamps, fixed)
	if c.mendSlowing(stamps[fixed:]); !slices.Equal(stamps, old) {
		c.retime(stamps[fixed:])
	}
}

// unqueue moves the frames of a queue that has drained, but for the first so many.
func (c *cutter) unqueue(stamps []time.Duration, fixed int) {
	from, to, step := drained(stamps)
	if to <= fixed {
		return
	}
	own := mayBeOwnPace(stamps[from:to+1], step)
	if before, _ := paceOf(stamps[:from], paceShows); c.closed == nil && stamps[from]-stamps[0] < paceShows && !samePace(before, step) {
		// It has shown no other pace, but no frame is from before the call.
		first := stamps[to] - time.Duration(to)*step
		if first+c.offset < c.called-leastQueue || stamps[0]-first > longestStall || own {
			return
		}
		stamps[0] = min(stamps[0], first)
	} else if !samePace(before, step) {
		return
	}
	from = max(from-1, fixed)
	for n := from; own && n < to; n++ {
		if stamps[n+1]-stamps[n] > leastJump { // it may have paused
			return
		}
	}
	if count := time.Duration(to - from); stamps[to]-stamps[from]-count*step < leastQueue { // or else it has left some out
		step = (stamps[to] - stamps[from]) / count
	} else if own {
		return
	}
	for n := from + 1; n < to; n++ {
		stamps[n] = min(stamps[n], stamps[to]-time.Duration(to-n)*step)
	}
}

// mayBeOwnPace reports whether what seems a queue drains at a rate that cameras have, which a link seldom does.
func mayBeOwnPace(stamps []time.Duration, step time.Duration) bool {
	waits := make([]time.Duration, len(stamps))
	for n, stamp := range stamps {
		waits[n] = stamp - stamps[len(stamps)-1] + time.Duration(len(stamps)-1-n)*step
	}
	peak := slices.Index(waits, slices.Max(waits))
	downTo := func(fifths time.Duration) int {
		return peak + slices.IndexFunc(waits[peak:], func(wait time.Duration) bool { return wait <= waits[peak]*fifths/5 })
	}
	from, to := downTo(4), downTo(1) // its ends are blurred
	return camera.IsUsualRate(to-from, stamps[to]-stamps[from], jitter)
}

// mendSlowing moves a lone frame to its arrival, which passed for one that a stall had let through, once the next two have come as slowly.
func (c *cutter) mendSlowing(stamps []time.Duration) {
	came := c.open.arrivals
	late := func(n int) time.Duration { return came[n] - c.offset - stamps[n] }
	for n := 1; n+2 < len(stamps); n++ {
		if late(n) > leastQueue && late(n+1) < jitter && isPace([]time.Duration{max(came[n]-came[n-1], came[n+1]-came[n]), came[n+1] - came[n], came[n+2] - came[n+1]}, 0) {
			stamps[n] = min(stamps[n]+late(n), stamps[n+1]-ms)
		}
	}
}

// mayBeQueueing reports whether the open piece's frames may yet prove to have waited.
func (c *cutter) mayBeQueueing() bool {
	if !c.untimed {
		return false
	}
	stamps, fixed := c.recentStamps()
	opening, _ := slices.BinarySearch(stamps, stamps[0]+paceShows)
	before, _ := paceOf(stamps[:max(fixed, opening)], paceShows)
	var owed time.Duration
	for n, stamp := range stamps[fixed:] {
		owed = max(owed, stamp-stamps[fixed]-time.Duration(n)*before)
	}
	now, _ := steadyPace(stamps)
	late := c.open.arrivals[len(c.open.arrivals)-1] - c.offset - c.newest
	return late > leastQueue || owed > leastQueue && !samePace(now, before) || c.closed == nil && stamps[0]+c.offset-c.called > leastJump
}
