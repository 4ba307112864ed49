package camera

import (
	"context"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/backlog"
)

// While the agent is kept from running, pictures wait for it, and then seem to have come late. That passes, unless the
// timestamps jump first: a backlog is kept across a jump, and nothing would ever pay this one off.

const (
	pulse = 20 * time.Millisecond
	// A backlog stands once no picture has been on time for a moment.
	moment = 500 * time.Millisecond
)

// stalls adds up the time for which this process has not run.
type stalls struct {
	mu           sync.Mutex
	ran          time.Time // last
	lost         time.Duration
	began, ended time.Time // the longest stall of the last moment
}

func (s *stalls) watch(life context.Context) {
	for tick := time.Tick(pulse); life.Err() == nil; <-tick {
		s.until(time.Now())
	}
}

// until takes a time at which it runs, and returns the sum so far.
func (s *stalls) until(now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if late := now.Sub(s.ran) - pulse; !s.ran.IsZero() && late > backlog.Noise {
		if s.lost += late; now.Sub(s.ended) > catchingUp+late || late > s.ended.Sub(s.began) {
			s.began, s.ended = s.ran, now
		}
	}
	if now.After(s.ran) {
		s.ran = now
	}
	return s.lost
}

// waited returns how long something that is read now may have waited for this process to run.
func (s *stalls) waited(now time.Time) time.Duration {
	s.until(now)
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.ended) > min(catchingUp, s.ended.Sub(s.began)) {
		return 0
	}
	return max(0, now.Sub(s.began))
}

// onlyStalled reports whether a picture was on time a moment before p, but for our own stalls.
func (d *dater) onlyStalled(p picture) bool {
	lost := p.stalled - d.onTime.stalled
	return !d.onTime.arrived.IsZero() && lost > 0 && p.arrived.Sub(d.onTime.arrived)-lost < moment
}
