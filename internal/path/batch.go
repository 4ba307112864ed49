package path

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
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
	sent    units.Instant // the first packet of the newest batch
	arrived time.Duration
}

func (b *batch) add(s *Sample) {
	since := s.At.Sub(b.sent)
	if s.Arrived-b.arrived < together {
		b.holds = max(b.holds, min(since, longestBatch))
		return
	}
	b.holds = max(0, b.holds-since/5000)
	b.sent, b.arrived = s.At, s.Arrived
}
