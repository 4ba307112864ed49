package playout

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Sleep finds the time for which the computer was suspended. The monotonic clock
// leaves that out, so frames that waited through it would pass for new. The wall
// clock does not, and if it was merely set forward the cost is one keyframe.
type Sleep struct {
	// Woke, if set, is told of each sleep as it is noticed: see [Gate.Slept].
	Woke func(now units.Instant, slept time.Duration)
	// Grace is the most that frames may have.
	Grace time.Duration

	// The wall clock's lead over the monotonic at the last reading, and the most that it has lately been.
	lead, highest time.Duration
	read          units.Instant

	lasted  time.Duration
	noticed units.Instant
}

const (
	// shortestSleep is more than NTP slews a clock by between two frames.
	shortestSleep = 10 * time.Millisecond
	// A lead that dips by up to coarsest and soon comes back is no sleep: a browser may
	// round its clocks so, or the process have waited between reading the two.
	coarsest = 100 * time.Millisecond
)

// Read takes a reading of both clocks. The wall's is in Unix nanoseconds, and is taken first.
func (s *Sleep) Read(now units.Instant, wall int64) {
	lead := time.Duration(wall - int64(now))
	usual := lead
	if s.read != 0 {
		usual = max(s.lead, s.highest-now.Sub(s.read)/20)
	}
	s.lead, s.highest, s.read = lead, min(max(lead, usual), lead+coarsest), now
	slept := lead - usual
	if slept <= shortestSleep {
		return
	}
	if now.Sub(s.noticed) > media.Deadline+s.Grace { // or a frame may have waited through both
		s.lasted = 0
	}
	if s.lasted, s.noticed = s.lasted+slept, now; s.Woke != nil {
		s.Woke(now, slept)
	}
}

// Since takes a reading as Read does, and returns how long the computer may have slept since t.
func (s *Sleep) Since(t, now units.Instant, wall int64) time.Duration {
	if s.Read(now, wall); t > s.noticed {
		return 0
	}
	return s.lasted
}

// Slept says that the clock has stood still for a time, at some point before now. It may be
// called from Deliver. Frames that have been dated already are for [Sleep.Since] to age.
func (g *Gate) Slept(now units.Instant, d time.Duration) { g.time.Slept(now, d) }

// Urgent reports whether no Pong has told the time since the last sleep: see [control.Ping].
func (g *Gate) Urgent() bool { return g.time.Urgent }
