package media

import "time"

// Slowest is the longest that a live camera takes over a frame.
const Slowest = 3 * time.Second

// slowing finds a camera that has slowed so far that its layer would end between any two frames.
// A loss is followed by a keyframe, so a wait that ends with a delta frame is the camera's own.
type slowing struct {
	last time.Duration // such a wait, if no frame has come promptly since
	pace time.Duration // once there have been two
}

// note takes the wait before a frame.
func (s *slowing) note(wait time.Duration, keyframe bool) {
	switch {
	case wait < stopped/2 || wait > Slowest:
		*s = slowing{}
	case !keyframe:
		s.last, s.pace = wait, min(s.last, wait)
	}
}
