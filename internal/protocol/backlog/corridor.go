package backlog

import "time"

const (
	// corridorWidth is how far a busy link's delay may wander, and still have its clock's rate found.
	corridorWidth = 250 * time.Millisecond
	// A corridor is trusted from leastLows spans, and keeps mostLows. It ends when outsideFor in a row miss it.
	leastLows, mostLows, outsideFor = 60, 12 * 60, 30
	// swingSpans is long enough for a queue to wander from one side to the other.
	swingSpans = 10
)

// corridor keeps a busy link's luck from adding up.
//
// The drift is followed by the last quarter of an hour, so where a queue wanders the baseline sinks without bound.
// But lows that have kept near one line for hours give the clock's rate far better. If they fall as far as they
// rise, no backlog has formed among them, and the source is as much on time now as at the lowest.
type corridor struct {
	lows    []mark
	outside int
}

// mark is a span's low, and the rates at which every later one is within the corridor's width of it.
type mark struct {
	point
	onTime      bool
	least, most slope
}

// observe takes a span's low and the baseline under it, and returns how far that should move.
func (c *corridor) observe(low point, baseline time.Duration) (move time.Duration) {
	rate, within := c.enter(mark{low, low.offset-baseline <= stepped, fastest, slowest})
	if !within || len(c.lows) < leastLows {
		return 0
	}
	var rise, fall time.Duration
	lowest, onTime := low.offset, false
	for i, m := range c.lows {
		lowest, onTime = min(lowest, m.along(rate, low.at)), onTime || m.onTime
		for _, before := range c.lows[max(0, i-swingSpans):i] {
			swing := m.offset - before.along(rate, m.at)
			rise, fall = max(rise, swing), max(fall, -swing)
		}
	}
	if !onTime || rise > fall+Noise {
		return 0
	}
	return min(max(baseline, lowest-Noise), max(lowest, low.offset-fall)) - baseline // more than a fall may be a change of rate
}

// enter keeps a low unless it is outside, and returns the middle of the rates that fit all.
// The oldest are dropped to make it fit, since a clock's rate changes with the weather.
func (c *corridor) enter(low mark) (rate slope, within bool) {
	narrowed := func(m mark) mark {
		m.least = max(m.least, m.slopeTo(point{low.at, low.offset - corridorWidth}))
		m.most = min(m.most, m.slopeTo(point{low.at, low.offset + corridorWidth}))
		return m
	}
	least, most, from := fastest, slowest, len(c.lows)
	for ; from > max(0, len(c.lows)-mostLows); from-- {
		m := narrowed(c.lows[from-1])
		if max(least, m.least) > min(most, m.most) {
			break
		}
		least, most = max(least, m.least), min(most, m.most)
	}
	if from > 0 && len(c.lows)-from < leastLows {
		if c.outside++; c.outside == outsideFor {
			*c = corridor{}
		}
		return 0, false
	}
	c.lows = c.lows[from:]
	for i, m := range c.lows {
		c.lows[i] = narrowed(m)
	}
	c.lows, c.outside = append(c.lows, low), 0
	return (least + most) / 2, true
}
