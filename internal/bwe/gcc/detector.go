package gcc

import "time"

// Usage is what the trend says of the link (§5.4).
type Usage uint8

// The detector's signals.
const (
	Normal   Usage = iota
	Overuse        // a queue is building
	Underuse       // a queue is draining
)

// The constants of §5.4.
const (
	firstThreshold = Trend(12500 * time.Microsecond)
	minThreshold   = Trend(6 * time.Millisecond)
	maxThreshold   = Trend(600 * time.Millisecond)
	spike          = Trend(15 * time.Millisecond) // further over, and the threshold does not follow
	gainUp         = 0.01                         // K_u, for each millisecond
	gainDown       = 0.00018                      // K_d
	sustain        = 10 * time.Millisecond        // a shorter rise is jitter
)

// detector holds the trend against a threshold that follows the link's noise.
// A fixed one would take every TCP sawtooth for overuse, and starve.
type detector struct {
	trend, threshold Trend
	above            bool
	aboveFor         time.Duration
	usage            Usage
}

func (d *detector) update(trend Trend, elapsed time.Duration) {
	wasAbove := d.above
	d.above = trend > d.threshold
	switch {
	case d.above && wasAbove:
		d.aboveFor += elapsed
		if d.aboveFor >= sustain && trend >= d.trend {
			d.usage = Overuse
		}
	case trend < -d.threshold:
		d.usage, d.aboveFor = Underuse, 0
	default:
		d.usage, d.aboveFor = Normal, 0
	}
	d.trend = trend
	d.adapt(max(trend, -trend), elapsed)
}

func (d *detector) adapt(size Trend, elapsed time.Duration) {
	if size-d.threshold > spike {
		return
	}
	gain := gainUp
	if size < d.threshold {
		gain = gainDown
	}
	// After a long gap the draft's step would carry the threshold past its goal.
	step := min(1, gain*float64(elapsed)/float64(time.Millisecond))
	d.threshold = min(max(d.threshold+Trend(step*float64(size-d.threshold)), minThreshold), maxThreshold)
}
