package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// A camera that heeds requests has made another keyframe within retried, at a moment that may suit better.
	retried = time.Second
	// The next keyframe may come so much later than the last.
	straggleSlack = 15 * time.Millisecond
)

// straggle is how long the wanted layer's keyframes take to reach the relay, once one has come
// too late to switch at. Where all layers keep one period, each of them may queue on the camera's
// uplink behind another layer's. The frames that would overtake it must wait, or no switch is ever made.
type straggle struct {
	since units.Instant // the first that was overtaken; zero if none has been
	age   time.Duration // of the last, which could still have been on time
}

func (s *straggle) note(now, captured units.Instant) {
	if s.age = now.Sub(captured); s.since == 0 {
		s.since = captured
	}
}

// wait returns until what age a frame that was captured then waits for its twin.
func (s *straggle) wait(captured units.Instant) time.Duration {
	if s.since == 0 || captured.Sub(s.since) < retried {
		return 0
	}
	return s.age + straggleSlack
}
