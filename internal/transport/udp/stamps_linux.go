package udp

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// maxWait is the longest that a datagram is believed to have waited. No session outlasts such a silence.
const maxWait = 30 * time.Second

// stamps turns the kernel's stamps, which are by the wall clock, into times of arrival.
//
// The wall clock may be set at any time. If that made a Ping seem to have come before it
// was sent, its Pong would understate the camera's clock, and late frames would be shown.
type stamps struct {
	lead int64 // of the wall clock over ours, when the socket was last empty
}

// arrival returns when a datagram came, or else a later time. wall and read are one reading of both clocks.
func (s *stamps) arrival(stamp, wall int64, read units.Instant) units.Instant {
	if stamp == 0 {
		return read
	}
	setForward := max(wall-int64(read)-s.lead, 0)
	return read - units.Instant(min(max(wall-setForward-stamp, 0), int64(maxWait)))
}

// emptied says that all datagrams from before this reading have been taken.
func (s *stamps) emptied(wall int64, read units.Instant) { s.lead = wall - int64(read) }
