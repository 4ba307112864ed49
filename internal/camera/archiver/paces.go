package archiver

import (
	"slices"
	"sort"
	"time"
)

// Plot the arrivals of a camera's frames against their numbers. While it keeps one pace they were taken along a straight line,
// and none came before it was taken. So that line lies beneath them all, and those which did not wait are on it.
// A line that is touched again and again is taken for such a pace.

const (
	// A pace shows in paceShows, and by leastTouches.
	paceShows, leastTouches = 2 * time.Second, 4
	// touching is how far above its line a frame may come and not have waited.
	touching = 50 * ms
	// leastQueue is more than any jitter.
	leastQueue = 300 * ms
	// No camera takes pictures under leastStep apart.
	leastStep = 8 * ms
)

// arrivals are those of a connection's frames, in order.
type arrivals []time.Duration

// pace is such a line.
type pace struct{ zero, step time.Duration }

func paceThrough(n int, at, step time.Duration) pace { return pace{at - time.Duration(n)*step, step} }

func (p pace) at(n int) time.Duration { return p.zero + time.Duration(n)*p.step }

func samePace(a, b time.Duration) bool { return (a - b).Abs() < b*2/25 }

// run is some frames that kept a pace, which may be the camera's or a link's. Its first and last did not wait.
type run struct {
	pace
	from, to, touches int
}

func (r run) length() time.Duration { return r.at(r.to) - r.at(r.from) }

// doubt returns how far its line may be out, at a frame before it.
func (r run) doubt(n int) time.Duration {
	return 3*touching + touching*time.Duration(r.from-n)/time.Duration(r.to-r.from)
}

// runs returns them in order. The frames between two kept no pace for long enough.
func (a arrivals) runs() (runs []run) {
	for from := 0; from+leastTouches <= len(a); {
		r := a.longestRun(from)
		if r.touches == 0 {
			from = a.after(a[from] + leastQueue)
			continue
		}
		runs, from = append(runs, r), r.to+1
	}
	return runs
}

// after returns the place of the first that came after a time.
func (a arrivals) after(at time.Duration) int {
	n, _ := slices.BinarySearch(a, at+1)
	return n
}

// longestRun returns the one that begins at about that place, if any does. For ever more frames it tries
// the line that lies closest beneath them, which is the edge of their convex hull that spans their middle.
func (a arrivals) longestRun(from int) (best run) {
	const longestSought = 30 * time.Second
	slope := func(i, j int) time.Duration { return (a[j] - a[i]) / time.Duration(j-i) }
	hull, window := []int{from}, paceShows*3/4
	for n := from + 1; n < len(a) && window < longestSought+2*best.length(); n++ {
		for len(hull) > 1 && slope(hull[len(hull)-2], hull[len(hull)-1]) >= slope(hull[len(hull)-1], n) {
			hull = hull[:len(hull)-1]
		}
		if hull = append(hull, n); n+1 < len(a) && a[n+1]-a[from] < window {
			continue
		}
		window = max(window, a[n]-a[from]) * 5 / 4
		edge := sort.SearchInts(hull, (from+n)/2+1)
		if step := slope(hull[edge-1], hull[edge]); step >= leastStep*9/10 {
			if r := a.runAlong(paceThrough(hull[edge], a[hull[edge]], step), from); r.touches > 0 && r.touches >= best.touches {
				best = r
			}
		}
	}
	return best
}

// runAlong returns the frames from about a place on that keep a pace, or none if they are too few to show it.
func (a arrivals) runAlong(p pace, from int) (shown run) {
	r := run{pace: p}
	var widest time.Duration // gap between touches
	for n := from; n < len(a); n++ {
		wait := a[n] - p.at(n)
		if wait < -touching/2 || wait > leastQueue || r.touches == 0 && a[n]-a[from] > paceShows/2 {
			break
		} else if wait > touching {
			continue
		} else if r.touches == 0 {
			r.from, r.to = n, n
		}
		widest = max(widest, p.at(n)-p.at(r.to))
		if r.to, r.touches = n, r.touches+1; r.touches >= leastTouches && r.length() >= max(paceShows, 2*widest) {
			shown = r
		}
	}
	return shown
}
