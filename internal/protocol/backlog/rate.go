package backlog

import (
	"slices"
	"time"
)

// slope is how fast offsets rise, which is how slow the source's clock is.
type slope float64

const (
	// quartz is how far two crystals may differ.
	quartz slope = 200e-6
	// slew is the most by which ntpd and adjtime change a clock's rate, with the error of measuring that over a span.
	slew slope = 500e-6 + 25e-6
	// slowest adds 29.97 frames a second stamped as 30. A slower clock is treated as a backlog.
	slowest = quartz + 1000e-6
	// fastest allows for a poor oscillator too. A faster clock is treated as a backlog that is being sent.
	fastest slope = -2500e-6

	partsOfSpan, spansKept = 12, 16
	// ruled is how near to one line the lows of a span's parts must be to give its rate.
	ruled = 3 * time.Millisecond
	// stepped is how far one span's floor must be from the next to be more than a busy link's luck.
	stepped = 75 * time.Millisecond
)

func (s slope) over(d time.Duration) time.Duration { return time.Duration(float64(s) * float64(d)) }

// plausible reports whether a clock may have this rate, as far as it can be measured.
func (s slope) plausible() bool { return fastest <= s && s <= slowest+quartz/2 }

// point is a picture's offset, and when it came.
type point struct{ at, offset time.Duration }

func (p point) along(s slope, to time.Duration) time.Duration { return p.offset + s.over(to-p.at) }

func (p point) below(q point, s slope) bool { return p.along(s, q.at) < q.offset }

func (p point) slopeTo(q point) slope { return slope(q.offset-p.offset) / slope(max(q.at-p.at, 1)) }

type part struct {
	low  point
	seen bool
}

// floors measures a clock's rate by its quickest pictures: of each part of this span, and of the last spans.
type floors struct {
	parts [partsOfSpan]part
	spans [spansKept]point // the newest first
	kept  int
}

func (f *floors) observe(into time.Duration, p point, s slope) {
	if part := &f.parts[min(max(into*partsOfSpan/span, 0), partsOfSpan-1)]; !part.seen || p.below(part.low, s) {
		part.low, part.seen = p, true
	}
}

// lowest returns this span's quickest picture.
func (f *floors) lowest(s slope) (low point, any bool) {
	for _, part := range f.parts {
		if part.seen && (!any || part.low.below(low, s)) {
			low, any = part.low, true
		}
	}
	return low, any
}

func (f *floors) keep(p point) {
	copy(f.spans[1:], f.spans[:])
	f.spans[0], f.kept = p, min(f.kept+1, spansKept)
}

func (f *floors) full() bool { return f.kept == spansKept }

// under returns the quickest picture of all that are kept.
func (f *floors) under(s slope) point {
	low, _ := f.lowest(s)
	for _, p := range f.spans[:f.kept] {
		if p.below(low, s) {
			low = p
		}
	}
	return low
}

// straight returns this span's rate, if its floor was a line.
func (f *floors) straight() (slope, bool) {
	first := f.parts[0].low
	s := first.slopeTo(f.parts[partsOfSpan-1].low)
	return s, !slices.ContainsFunc(f.parts[:], func(p part) bool {
		return !p.seen || (first.along(s, p.low.at)-p.low.offset).Abs() > ruled
	})
}

// trend returns the median slope between the last spans (Theil and Sen's), but for those across a change of backlog.
func (f *floors) trend() (slope, bool) {
	const leastPairs = 3
	var slopes []slope
	for i := 1; i < f.kept; i++ {
		if f.spans[i-1].at-f.spans[i].at >= span/4 {
			slopes = append(slopes, f.spans[i].slopeTo(f.spans[i-1]))
		}
	}
	if len(slopes) < 2 {
		return 0, false
	}
	rough := median(slopes)
	slopes = slopes[:0]
	for i, newer := range f.spans[:f.kept] {
		for j := i + 1; j < f.kept && (f.spans[j].along(rough, f.spans[j-1].at)-f.spans[j-1].offset).Abs() <= stepped; j++ {
			if newer.at-f.spans[j].at >= span/2 {
				slopes = append(slopes, f.spans[j].slopeTo(newer))
			}
		}
	}
	if len(slopes) < leastPairs {
		return 0, false
	}
	return median(slopes), true
}

// median returns the lower of two middle values, which makes pictures older.
func median(slopes []slope) slope {
	slices.Sort(slopes)
	return slopes[(len(slopes)-1)/2]
}
