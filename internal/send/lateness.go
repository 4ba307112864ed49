package send

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Lateness returns how much later than its sender decided a packet left, at the least. It is nil for a shell that writes at once.
type Lateness func(id session.ID, decided units.Instant) time.Duration

// Discount takes that out of the delays of a session's samples.
func (l Lateness) Discount(id session.ID, samples []path.Sample) {
	var sent units.Instant
	var late time.Duration
	for i := 0; l != nil && i < len(samples); i++ {
		if s := &samples[i]; !s.Lost {
			if s.At != sent {
				sent, late = s.At, l(id, s.At)
			}
			s.Arrived -= late
		}
	}
}
