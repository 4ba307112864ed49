package capacity

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// usual is the rate at which video has got through over the last seconds. It leaves out
// the time that probes took, and that in which packets could not be timed.
type usual struct {
	bytes, seconds float64
	sent           units.Instant
}

const usualMemory = 2 * time.Second

func (u *usual) add(s *path.Sample) {
	gap := min(max(s.At.Sub(cmp.Or(u.sent, s.At)), 0), usualMemory)
	if u.sent = max(u.sent, s.At); s.Train != 0 || s.Doubtful {
		return
	}
	if gap > 0 { // most packets leave with the one before
		kept := 1 - gap.Seconds()/usualMemory.Seconds()
		u.bytes, u.seconds = kept*u.bytes, kept*u.seconds+gap.Seconds()
	}
	if !s.Lost {
		u.bytes += float64(s.Size)
	}
}

// rate is too low for its first second, so that no burst passes for one.
func (u *usual) rate() units.Bitrate { return units.Bitrate(8 * u.bytes / max(u.seconds, 1)) }
