package capacity

import (
	"math"
	"time"
)

const (
	// resolution is the least noise to assume, from timers and the 250 µs tick of reports.
	resolution = 300 * time.Microsecond
	// Jitter holds its value for about so many times its own size, and for at least
	// leastCorrelation. Packets closer together than that do not average it out.
	correlation, leastCorrelation = 4, 10 * time.Millisecond
)

// line is a least-squares fit of a delay on a time, both in seconds.
type line struct{ n, x, y, xx, xy, yy float64 }

func (l *line) add(x, y float64) {
	*l = line{l.n + 1, l.x + x, l.y + y, l.xx + x*x, l.xy + x*y, l.yy + y*y}
}

// fit returns the line's slope and its standard error, for points that span so long.
// A short span can fall inside one lump of jitter and look smooth, so the scatter
// about the line is taken to be at least noise.
func (l *line) fit(span, noise time.Duration) (slope, stderr float64) {
	xx, xy, yy := l.xx-l.x*l.x/l.n, l.xy-l.x*l.y/l.n, l.yy-l.y*l.y/l.n
	if l.n < 4 || xx <= 0 {
		return 0, math.Inf(1)
	}
	slope = xy / xx
	scatter := max(math.Sqrt(max(0, yy-slope*xy)/(l.n-2)), noise.Seconds(), resolution.Seconds())
	independent := min(l.n, max(3, span.Seconds()/max(correlation*scatter, leastCorrelation.Seconds())))
	return slope, scatter / math.Sqrt(independent*xx/l.n)
}

// pool is a mean of one reading from each of several clusters, weighted by their precision.
// The newest cluster's reading is revised at every report.
type pool struct {
	before, newest weighted
	apart          bool // the newest is of something else than those before it
}

type weighted struct{ sum, weight float64 }

// next begins another cluster, and keeps so much of the weight of those before it.
func (p *pool) next(kept float64) {
	if p.apart {
		p.before = weighted{}
	}
	*p = pool{before: weighted{kept * (p.before.sum + p.newest.sum), kept * (p.before.weight + p.newest.weight)}}
}

// with takes the newest cluster's reading, and returns the mean and its standard error.
func (p *pool) with(reading, weight float64) (mean, stderr float64) {
	p.newest = weighted{weight * reading, weight}
	weight += p.before.weight
	return (p.before.sum + p.newest.sum) / weight, 1 / math.Sqrt(weight)
}
