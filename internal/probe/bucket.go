package probe

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

// bucket is how deep a policer would have to be, to be slower than the rate in
// question and yet have passed every train so far.
//
// A relay that is held up every second never sends one train long enough to
// empty a bucket. But a bucket fills slowly, so short trains add up.
type bucket struct {
	drawn time.Duration // in time at that rate
	at    units.Instant // when the last train ended
}

// draw takes a train at twice the rate that began at from. Since the one before, only video was sent.
func (b *bucket) draw(from units.Instant, r Reading, rate, video units.Bitrate) {
	switch {
	case r.Overflow != 0:
		*b = bucket{}
	case r.Length > 0:
		refilled := float64(from.Sub(b.at)) * max(0, 1-float64(video)/float64(rate))
		b.drawn, b.at = max(0, b.drawn-time.Duration(refilled))+r.Length, from.Add(r.Length)
	}
}
