package ramp

import (
	"math"
	"time"
)

// fit returns when the link became full, by least squares on the newest n points,
// and how far they lie from the curve.
//
// A plain queue grows by the ramp's backlog. Other traffic in the queue dilutes that,
// and a shaper's bucket hides the start of it. Each explanation costs a parameter,
// which must earn its keep (Akaike), since it makes the onset far less certain.
func (t *trace) fit(n int, noise time.Duration) (onset, scatter float64) {
	const resolution, earliest = 0.008, 0.9 // seconds
	best, end := math.Inf(1), t.back(0).at
	penalty := 2 * math.Pow((noise+time.Millisecond).Seconds(), 2)
	for at := end - earliest; at < end; at += resolution {
		for _, c := range t.curves(n, at) {
			if cost := c.squares + c.parameters*penalty; cost < best {
				best, onset, scatter = cost, at, math.Sqrt(c.squares/float64(n))
			}
		}
	}
	return onset, scatter
}

type curve struct{ squares, parameters float64 }

// curves returns how well each explanation fits, if the link became full at onset.
func (t *trace) curves(n int, onset float64) [3]curve {
	const mostDiluted = 0.1
	var x, y, xx, xy, yy float64
	for i := range n {
		p := t.back(i)
		b := Backlog(p.at - onset)
		x, y, xx, xy, yy = x+b, y+p.delay, xx+b*b, xy+b*p.delay, yy+p.delay*p.delay
	}
	k := float64(n)
	xx, xy, yy = xx-x*x/k, xy-x*y/k, yy-y*y/k
	scaled := func(by float64) float64 { return max(0, yy-2*by*xy+by*by*xx) }

	rise := (t.back(0).delay + t.back(1).delay) / 2
	bucket := max(0, (Backlog(t.back(0).at-onset)+Backlog(t.back(1).at-onset))/2-(rise-t.back(n-1).delay))
	var r, rr float64
	for i := range n {
		p := t.back(i)
		d := p.delay - max(0, Backlog(p.at-onset)-bucket)
		r, rr = r+d, rr+d*d
	}
	return [...]curve{{scaled(1), 0}, {scaled(min(max(xy/max(xx, 1e-12), mostDiluted), 1)), 1}, {max(0, rr-r*r/k), 1}}
}
