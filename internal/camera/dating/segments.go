package dating

import (
	"time"

	"github.com/steadycast/steadycast/internal/camera/decode"
)

// segments is what a dater keeps of a playlist, whose pictures come in bursts. They are dated by when their units
// came, since the time that a burst takes to decode would pass for the source's own unevenness.
type segments struct {
	are     bool // what the source comes in
	arrived time.Time
	polled  time.Duration // of the last picture
	saidAt  time.Time
}

// arrival returns the time by which a picture is dated. It never goes back, as that of a B-frame's unit may.
func (s *segments) arrival(p decode.Picture) time.Time {
	s.are, s.polled = p.Unit.Segmented, p.Unit.Polled
	if !s.are {
		return p.Arrived
	}
	if arrived := p.Unit.Arrived.Add(-p.Unit.Polled); arrived.After(s.arrived) {
		s.arrived = arrived
	}
	return s.arrived
}

// mayLog reports whether a new verdict is worth a line. A segment's first pictures are late and its last may not be, again and again.
func (s *segments) mayLog(now time.Time) bool {
	const every = 30 * time.Second
	if s.are && now.Sub(s.saidAt) < every {
		return false
	}
	s.saidAt = now
	return true
}
