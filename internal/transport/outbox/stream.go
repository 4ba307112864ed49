package outbox

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/seal"
)

// Stream is what the outbox knows of one session. It belongs to the loop,
// and needs a Route and a Sealer before anything is sent.
type Stream struct {
	// Route is where its packets go from now on.
	Route      link.Route
	lane       *lane  // where its newest packets are
	serial     uint64 // of their batch
	departures departures
	Sealer     seal.Sealer
}

// Unwritten reports whether the outbox still holds some of its packets.
func (s *Stream) Unwritten() bool { return s.lane != nil && s.lane.holds(s.serial) }

// Lateness returns how much later than decided a packet left, at the least.
func (s *Stream) Lateness(decided units.Instant) time.Duration { return s.departures.lateness(decided) }
