package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
)

// AsMeasured makes a Status fit for people to read. Decisions go by cautious figures, which take minutes to
// believe in a longer route, and know nothing of room that has not been probed.
func (f *Feed) AsMeasured(s control.Status) control.Status {
	if trip := f.Gauge.LatestRTT; trip.Known() {
		s.RTTMs = float32(trip.Value()) / float32(time.Millisecond)
	}
	if s.Capacity > 0 {
		s.Capacity = max(s.Capacity, f.Gauge.Received())
	}
	return s
}
