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
	mu   sync.Mutex
	ran  time.Time // last
	lost time.Duration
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
		s.lost += late
	}
	if now.After(s.ran) {
		s.ran = now
	}
	return s.lost
}

// onlyStalled reports whether a picture was on time a moment before p, but for our own stalls.
func (d *dater) onlyStalled(p picture) bool {
	lost := p.stalled - d.onTime.stalled
	return !d.onTime.arrived.IsZero() && lost > 0 && p.arrived.Sub(d.onTime.arrived)-lost < moment
}
