package main

import (
	"log/slog"
	"sync/atomic"
	"time"
)

// silenceLimit spans several of a gateway's requests to each relay, and is well under the time in which one times out.
const silenceLimit = 3 * time.Second

// silenceLog warns once each time that no relay answers a gateway, which may have no publisher to say so.
type silenceLog struct {
	timer   *time.Timer
	failure atomic.Pointer[error] // the last since an answer
}

func newSilenceLog(log *slog.Logger) *silenceLog {
	s := new(silenceLog)
	s.timer = time.AfterFunc(silenceLimit, func() {
		why := "requests go unanswered; is the network up, is --relay right, and does a firewall or a proxy stand in the way?"
		if err := s.failure.Load(); err != nil {
			why = (*err).Error()
		}
		log.Warn("not connected", "why", why)
	})
	return s
}

func (s *silenceLog) answered() {
	s.failure.Store(nil)
	s.timer.Reset(silenceLimit)
}

func (s *silenceLog) failed(err error) { s.failure.Store(&err) }

// fetching pauses it while an answer is coming, which may be long.
func (s *silenceLog) fetching(now bool) {
	if now {
		s.timer.Stop()
	} else {
		s.timer.Reset(silenceLimit)
	}
}
