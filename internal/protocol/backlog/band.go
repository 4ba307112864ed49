package backlog

import (
	"math"
	"time"
)

const (
	// longestBurst is as long as pictures can wait for one, and some of them still be live.
	longestBurst = 400 * time.Millisecond
	mostInBand   = 256
	// A trend must be less than a fast clock's by so many standard errors. One that rises may be twice that.
	sureness = 2
)

// band gathers the same evidence as floor, from a source whose quickest pictures are scattered too widely to touch one often.
// Each of them shows where the band is, and a backlog that drains tilts it, or wanders out of it.
type band []point

// observe takes such a picture, and returns for how long the band is known to have been level.
// They may scatter over its width, and are taken to do so at least over another.
func (b *band) observe(p point, width, scatter time.Duration) time.Duration {
	kept := append((*b)[max(0, len(*b)-mostInBand):], p)
	for n, low, high := len(kept)-1, p.offset, p.offset; n >= 0; n-- {
		if low, high = min(low, kept[n].offset), max(high, kept[n].offset); high-low > width {
			kept = kept[n+1:]
			break
		}
	}
	*b = kept
	if tilt, doubt := trend(kept, scatter); max(-tilt, tilt/2)+sureness*doubt < -float64(fastest) {
		return p.at - kept[0].at
	}
	return 0
}

// bursts is the band of a source that sends several pictures at a time. With no backlog, each burst ends with one that is less than an interval old.
type bursts struct {
	last point
	ends band
}

// observe takes any picture.
func (b *bursts) observe(arrived, offset, step time.Duration) time.Duration {
	end := b.last
	if b.last = (point{arrived, offset}); end == (point{}) || arrived-end.at < step*3/2 {
		return 0
	}
	if n := len(b.ends); n > 0 && end.at-b.ends[n-1].at > longestBurst {
		b.ends = nil
	}
	return b.ends.observe(end, step+Noise, step)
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
