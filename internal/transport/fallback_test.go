package transport

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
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

// A standby's dial is given up after 3 s, and the next standby would be a WebSocket, on a network that has nothing wrong.
func TestARelayThatIsSlowWithDTLSDoesNotCountAgainstUDPThatWorks(t *testing.T) {
	const now = units.Instant(time.Hour)
	for silent, blocked := range map[time.Duration]bool{250 * time.Millisecond: false, 3 * time.Second: true} {
		active := &peer{id: 1, caller: new(caller), state: open, path: new(path), heard: now.Add(-silent)}
		c := &caller{answered: now.Add(-3 * time.Second), lag: session.Lag{Best: new(time.Duration)}}
		stuck := &peer{id: 2, caller: c, path: new(path), heard: now, cancel: func() {}}
		e := offline(now, nil)
		e.dialled[1], e.dialled[2] = active, stuck
		e.remove(stuck)
		if got := e.fallback.skipsUDP(now, session.Request{Purpose: session.Standby}); got != blocked {
			t.Errorf("beside a session that has been silent for %v, UDP counts as blocked: %v", silent, got)
		}
	}
}
