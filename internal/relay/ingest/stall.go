package ingest

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// longestStall is when late frames become a camera's ordinary state, in which a delayed picture needs its holes waited for.
const longestStall = 8 * time.Second

// stall follows the draining of what queued up while a browser's uplink was out.
//
// Packets that overflowed that queue are too old to be shown. A browser that was asked for
// them would pace them out ahead of its fresh frames. See journal/decisions/clients/a-browser-on-a-poor-uplink.md.
type stall struct {
	timelyAt units.Instant // when a frame last began to arrive within the deadline
	late     bool          // the newest did not
}

// sawFrame takes the first packet of a frame.
func (s *stall) sawFrame(arrived, captured units.Instant) {
	s.late = arrived.Sub(captured) > media.Deadline
	if !s.late {
		s.timelyAt = arrived
	}
}

// stalled reports whether a browser's stream is late for the moment. Other encoders have no congestion window, so their backlog need not drain.
func (s *Session) stalled(now units.Instant, st *stream) bool {
	if s.foreign == nil || !s.foreign.trip.departures.known() {
		return false
	}
	return st.stranger.stall.late && now.Sub(st.stranger.stall.timelyAt) < longestStall
}
