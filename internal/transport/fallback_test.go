package transport

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

func TestOnlyAHandshakeThatStandsBesideQuickChecksCountsAgainstUDP(t *testing.T) {
	const now, ms = units.Instant(time.Hour), time.Millisecond
	for _, tc := range []struct {
		rule                string
		state               state
		age, silent, checks time.Duration
		want                bool
	}{
		{"only small packets pass", connecting, 3 * time.Second, 50 * ms, 30 * ms, true},
		{"a hedge that lost its race", connecting, time.Second, 50 * ms, 30 * ms, false},
		{"a relay that stopped", connecting, 3 * time.Second, 2 * time.Second, 30 * ms, false},
		{"a queue", connecting, 3 * time.Second, 50 * ms, 500 * ms, false},
		{"a session that opened", open, 3 * time.Second, 50 * ms, 30 * ms, false},
	} {
		c := &caller{answered: now.Add(-tc.age), lag: session.Lag{Best: new(time.Duration)}}
		c.lag.Add(tc.checks)
		c.lag.Add(tc.checks)
		p := &peer{caller: c, state: tc.state, path: new(path), heard: now.Add(-tc.silent)}
		if got := p.passesOnlyChecks(now); got != tc.want {
			t.Errorf("%s: it counts: %v", tc.rule, got)
		}
	}
}
