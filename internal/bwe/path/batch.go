package path

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// Packets that arrive this close came in one batch.
	together = 300 * time.Microsecond
	// longestBatch keeps a stall from passing for the link's habit.
	longestBatch = 50 * time.Millisecond
)

// batch measures how long the link holds packets to deliver them together.
//
// Noise can miss that. Where frames are nearly a whole number of batches apart,
// each waits a little longer than the last, and the wait looks like a growing queue.
type batch struct {
	holds   time.Duration
	sent    units.Instant // the first packet of the newest batch; zero before there is one
	arrived time.Duration
	span    time.Duration // over which its packets were sent
	resent  bool          // they waited for one that TCP had lost, which is no habit of the link's
}

func (b *batch) add(s *Sample, resent bool) {
	since := s.At.Sub(b.sent)
	if b.sent != 0 && s.Arrived-b.arrived < together {
		if !b.resent {
			b.span = since
		}
		return
	}
	// A queue that empties at once makes a long batch too, but only now and then.
	if span := min(b.span, longestBatch); span > b.holds {
		b.holds += min(span-b.holds, span/8)
	} else if span > 0 {
		b.holds -= (b.holds - span) / 64
	}
	b.sent, b.arrived, b.span, b.resent = s.At, s.Arrived, 0, resent
}
