package client

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// A timer that is later than punctual has waited for a core, and so may a frame for wary afterwards.
	punctual, wary = 10 * time.Millisecond, 5 * time.Second
	// mostStall bounds what is allowed for, or a far viewer on a busy machine would have no picture at all.
	mostStall = 60 * time.Millisecond
)

// starvation follows how late the process has lately been woken. No check of a frame's age
// is atomic with the call that hands it on, so a process that loses its core must leave more room.
type starvation struct {
	due   units.Instant // when the machine asked to be woken
	stall time.Duration
	at    units.Instant
}

// woken takes the start of a turn, and returns the stall to allow for.
func (s *starvation) woken(now units.Instant) time.Duration {
	if now.Sub(s.at) > wary {
		s.stall = 0
	}
	if s.due != 0 && now > s.due {
		if late := min(now.Sub(s.due), mostStall); late > punctual && late >= s.stall {
			s.stall, s.at = late, now
		}
	}
	return s.stall
}

// margin is kept clear before the deadline. A frame that is refused costs a keyframe, and one
// that is let go early costs nothing, so it is only half of the stall.
func (s *starvation) margin() time.Duration { return s.stall / 2 }
