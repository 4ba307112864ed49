package backlog

import (
	"math"
	"time"
)

const (
	// spansReviewed is long enough for a queue to have wandered up and down several times.
	spansReviewed = 60
	// errorsDoubted is how many standard errors of a rate are not believed. They understate a
	// wandering queue's luck, since it stays where it is for minutes.
	errorsDoubted = 4
	// sheer is a step that a queue's wandering hardly ever makes.
	sheer = stepped * 3 / 2
	// mostWithheld leaves a source that is on time its picture, whatever its lows have done.
	mostWithheld = 200 * time.Millisecond
	// Lows that scatter by more than mostScatter are no queue's: a backlog has crept, and no line fits.
	mostScatter = 45 * time.Millisecond
)

// hindsight keeps a busy link's drift from wearing away a backlog that was seen to form.
//
// A queue that wanders up for a quarter of an hour passes for a slow clock, and the baseline
// follows it. So for the first hour every span's low is kept, and while they stand a step higher
// than they began, the drift since the start is reckoned afresh, at the least rate that they bear out.
type hindsight struct {
	lows     []point       // the oldest first
	withheld time.Duration // of the drift
	over     bool
}

// restart goes on from a baseline that the lows so far do not lead to.
func (h *hindsight) restart(baseline point) { *h = hindsight{lows: []point{baseline}, over: h.over} }

// review takes a span's low, and the baseline and rate that drift has made of it.
func (h *hindsight) review(low, baseline point, rate slope) {
	h.lows = append(h.lows, low)
	f := fitRuns(h.lows, rate)
	if h.over = len(h.lows) >= spansReviewed; h.over { // what is withheld now stays, so it is the likeliest figure and not the safest
		f.doubt = 0
	}
	if h.withheld = 0; !f.known || f.risen <= sheer || drained(h.lows, max(rate-quartz, 0)) {
		return
	}
	least, under := max(f.rate-f.doubt, min(f.rate, 0)), baseline.offset
	for _, p := range h.lows {
		under = min(under, p.along(least, baseline.at))
	}
	h.withheld = min(baseline.offset-under, mostWithheld)
}

// drained reports whether the lows have sunk further than a queue wanders, without a sheer step. No one line fits such a backlog.
func drained(lows []point, rate slope) bool {
	top := lows[0]
	for i, p := range lows[1:] {
		if (p.offset-lows[i].along(rate, p.at)).Abs() > sheer || top.below(p, rate) {
			top = p
		} else if top.along(rate, p.at)-p.offset > sheer {
			return true
		}
	}
	return false
}

// fit is what the runs of lows between steps show.
type fit struct {
	risen       time.Duration // the sum of the sheer steps
	rate, doubt slope         // the one that best fits all runs, by least squares, and how far it may be out
	known       bool
}

func fitRuns(lows []point, rough slope) (f fit) {
	const leastFreedom = 2
	var xx, xy, yy float64
	freedom := len(lows) - 1
	for from, to := 0, 1; from < len(lows); from, to, freedom = to, to+1, freedom-1 {
		for ; to < len(lows); to++ {
			if step := lows[to].offset - lows[to-1].along(rough, lows[to].at); step.Abs() > stepped {
				if step.Abs() > sheer {
					f.risen += step
				}
				break
			}
		}
		var x, y float64
		for _, p := range lows[from:to] {
			dx, dy := float64(p.at-lows[from].at), float64(p.offset-lows[from].offset)
			x, y, xx, xy, yy = x+dx, y+dy, xx+dx*dx, xy+dx*dy, yy+dy*dy
		}
		n := float64(to - from)
		xx, xy, yy = xx-x*x/n, xy-x*y/n, yy-y*y/n
	}
	if freedom >= leastFreedom && xx > 0 {
		scatter := math.Sqrt(max(0, yy-xy*xy/xx) / float64(freedom))
		f.rate, f.doubt, f.known = slope(xy/xx), slope(errorsDoubted*scatter/math.Sqrt(xx)), scatter <= float64(mostScatter)
	}
	return f
}
