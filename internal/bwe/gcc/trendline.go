package gcc

import "time"

// trendMemory is how far back the line is fitted. It is a time, not a count of
// groups, because the base layer makes a sixth as many groups as the top.
const trendMemory = 200 * time.Millisecond

// Trendline is a Filter that fits a line to accumulated delay by least squares,
// with weights that fade. The zero Trendline is ready to use.
type Trendline struct {
	// Weighted sums over past groups, of their time (x) and delay (y) in
	// seconds relative to the newest, which keeps them small for ever.
	n, x, y, xx, xy float64
	groups          int // seen so far, up to the three that a line needs
}

// Update implements Filter.
func (t *Trendline) Update(g Gradient) Trend {
	dx, dy := g.Elapsed.Seconds(), g.Delay.Seconds()
	kept := 1 / (1 + dx/trendMemory.Seconds())
	t.xy = kept * (t.xy - dx*t.y - dy*t.x + t.n*dx*dy)
	t.xx = kept * (t.xx - 2*dx*t.x + t.n*dx*dx)
	t.x = kept * (t.x - t.n*dx)
	t.y = kept * (t.y - t.n*dy)
	t.n, t.groups = kept*t.n+1, min(t.groups+1, 3)

	spread := t.n*t.xx - t.x*t.x
	if t.groups < 3 || spread <= 0 {
		return 0
	}
	return Trend((t.n*t.xy - t.x*t.y) / spread * float64(TrendSpan))
}
