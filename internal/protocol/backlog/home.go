package backlog

import (
	"cmp"
	"slices"
	"time"
)

// leastDrain is so much faster than a crystal that a wandering queue hardly ever hides such a gain for all the spans that are kept.
const leastDrain = quartz * 5 / 2

// cameHome takes a span's low, and reports whether what passed for a fast clock was a backlog that drained. A clock would
// have gone on gaining. These lows have come to rest, and just where they were when the source was last on time.
func (d *drift) cameHome(low point) bool {
	if low.offset-d.baselineAt(low.at) <= stepped {
		d.home = low
	}
	sunk, took := d.home.offset-d.baseline, d.floors.spans[spansKept-1].at-d.home.at
	if !d.floors.full() || d.home.at == 0 || took <= span || sunk < max(2*stepped, leastDrain.over(took)) {
		return false
	}
	lowest := func(lows []point) time.Duration {
		return slices.MinFunc(lows, func(a, b point) int { return cmp.Compare(a.offset, b.offset) }).offset
	}
	now, before := lowest(d.floors.spans[:spansKept/2]), lowest(d.floors.spans[spansKept/2:])
	return (now-before).Abs() <= Noise && (now-d.home.offset).Abs() <= sheer
}
