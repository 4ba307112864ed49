package decode

import (
	"context"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/backlog"
)

// While the agent is kept from running, pictures wait for it, and then seem to have come late. That passes, unless the
// timestamps jump first: a backlog is kept across a jump, and nothing would ever pay this one off.

const (
	Pulse = 20 * time.Millisecond
	// A backlog stands once no picture has been on time for a moment.
	Moment = 500 * time.Millisecond
)

// Stalls adds up the time for which this process has not run.
type Stalls struct {
	mu           sync.Mutex
	ran          time.Time // last
	lost         time.Duration
	began, ended time.Time // the longest stall of the last moment
}

func (s *Stalls) watch(life context.Context) {
	for tick := time.Tick(Pulse); life.Err() == nil; <-tick {
		s.Until(time.Now())
	}
}

// Until takes a time at which it runs, and returns the sum so far.
func (s *Stalls) Until(now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if late := now.Sub(s.ran) - Pulse; !s.ran.IsZero() && late > backlog.Noise {
		if s.lost += late; now.Sub(s.ended) > drainsWithin+late || late > s.ended.Sub(s.began) {
			s.began, s.ended = s.ran, now
		}
	}
	if now.After(s.ran) {
		s.ran = now
	}
	return s.lost
}

// Waited returns how long something that is read now may have waited for this process to run.
func (s *Stalls) Waited(now time.Time) time.Duration {
	s.Until(now)
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.ended) > min(drainsWithin, s.ended.Sub(s.began)) {
		return 0
	}
	return max(0, now.Sub(s.began))
}

// ProcessStalls serves every resting camera, since each one's own timer would cost more than its stream.
var ProcessStalls = sync.OnceValue(func() *Stalls {
	s := new(Stalls)
	go s.watch(context.Background())
	return s
})

// drainsWithin is how long what waited through a stall takes to be read.
const drainsWithin = 300 * time.Millisecond
