package server

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/protocol/session/contain"
)

// panics counts those that the loops contain, and logs as many as a person could
// read: whoever can cause one can cause it again and again.
type panics struct {
	log    *slog.Logger
	budget *rate.Limiter
	count  prometheus.Counter
}

func newPanics(log *slog.Logger) *panics {
	return &panics{log, rate.NewLimiter(0.2, 20), prometheus.NewCounter(prometheus.CounterOpts{
		Name: "steadycast_panics_total", Help: "Panics that closed a session, and not the relay. Each is a bug; the log has its stack.",
	})}
}

func (ps *panics) note(p contain.Panic) {
	ps.count.Inc()
	if ps.budget.Allow() {
		ps.log.Error("a panic was contained; please report it", "session", p.Session, "panic", fmt.Sprint(p.Value), "stack", string(p.Stack))
	}
}

// guard returns nil in a test or a drill, which a panic must fail.
func (s *Server) guard() contain.Guard {
	if lab := s.config.Lab; (testing.Testing() || lab.Tap != nil) && !lab.ContainPanics {
		return nil
	}
	return s.panics.note
}
