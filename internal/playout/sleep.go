package playout

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

// Sleep finds the time for which the computer was suspended. The monotonic clock
// leaves that out, so frames that waited through it would pass for new. The wall
// clock does not, and if it was merely set forward the cost is one keyframe.
type Sleep struct {
	lead    int64 // of the wall clock over the monotonic, at the last reading
	lasted  time.Duration
	noticed units.Instant
}

// shortestSleep is more than NTP slews a clock by between two frames.
const shortestSleep = 10 * time.Millisecond

// Since takes a reading of both clocks, the wall's in Unix nanoseconds, and returns
// how long the computer may have slept since t.
func (s *Sleep) Since(t, now units.Instant, wall int64) time.Duration {
	lead := wall - int64(now)
	if gained := time.Duration(lead - s.lead); s.lead != 0 && gained > shortestSleep {
		s.lasted, s.noticed = gained, now
	}
	if s.lead = lead; t >= s.noticed {
		return 0
	}
	return s.lasted
}
