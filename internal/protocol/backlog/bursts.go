package backlog

import (
	"math"
	"time"
)

const (
	// longestBurst is as long as pictures can wait for one, and some of them still be live.
	longestBurst = 400 * time.Millisecond
	mostBursts   = 256
	// A trend must be less than a fast clock's by so many standard errors. One that rises may be twice that.
	sureness = 2
)

// bursts gathers the same evidence as floor, from a source that sends several pictures at a time.
//
// With no backlog, each burst ends with a picture that is less than one interval old. So their offsets are spread over
// a band that wide, and few of them touch its floor. But each shows where the band is, and a backlog that drains tilts it.
type bursts struct {
	last point
	ends []point // of the bursts in a row that keep to one band
}

// observe takes a picture. If that begins a burst, it returns for how long the band is now known to have been level.
func (b *bursts) observe(arrived, offset, step time.Duration) time.Duration {
	end := b.last
	if b.last = (point{arrived, offset}); end == (point{}) || arrived-end.at < step*3/2 {
		return 0
	}
	if n := len(b.ends); n > 0 && end.at-b.ends[n-1].at > longestBurst {
		b.ends = nil
	}
	b.ends = append(b.ends[max(0, len(b.ends)-mostBursts):], end)
	for n, low, high := len(b.ends)-1, end.offset, end.offset; n >= 0; n-- {
		if low, high = min(low, b.ends[n].offset), max(high, b.ends[n].offset); high-low > step+Noise {
			b.ends = b.ends[n+1:]
			break
		}
	}
	if tilt, doubt := trend(b.ends, step); max(-tilt, tilt/2)+sureness*doubt < -float64(fastest) {
		return end.at - b.ends[0].at
	}
	return 0
}

// trend returns the slope of the least squares, and its standard error if the points scatter at least evenly over a band.
func trend(points []point, band time.Duration) (tilt, doubt float64) {
	const least = 8
	if len(points) < least {
		return 0, math.Inf(1)
	}
	var x, y, xx, xy, yy float64
	for _, p := range points {
		at, offset := (p.at - points[0].at).Seconds(), (p.offset - points[0].offset).Seconds()
		x, y, xx, xy, yy = x+at, y+offset, xx+at*at, xy+at*offset, yy+offset*offset
	}
	n := float64(len(points))
	xx, xy, yy = xx-x*x/n, xy-x*y/n, yy-y*y/n
	variance := max((yy-xy*xy/xx)/(n-2), band.Seconds()*band.Seconds()/12)
	return xy / xx, math.Sqrt(variance / xx)
}
