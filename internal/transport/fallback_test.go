package transport

import (
	"context"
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

func TestAPublisherTakesAWebSocketOnlyWhereUDPIsSilentForASecondAndWorksNowhere(t *testing.T) {
	const now, ms = units.Instant(time.Hour), time.Millisecond
	for _, tc := range []struct {
		rule              string
		role              session.Role
		waited, otherLine time.Duration // for a check's answer, and since another session was heard by UDP
		want              bool
	}{
		{"a viewer is in a hurry", session.Watch, 600 * ms, time.Hour, true},
		{"a publisher is not", session.Publish, 900 * ms, time.Hour, false},
		{"UDP is blocked", session.Publish, time.Second, time.Hour, true},
		{"UDP is blocked toward this relay alone", session.Publish, 2 * time.Second, 50 * ms, false},
		{"UDP has just been blocked", session.Publish, time.Second, 1200 * ms, true},
	} {
		var asked session.Request
		e := offline(now, nil)
		e.inbox.wake = func() {}
		e.config.Upgrade = func(_ context.Context, _ session.Address, request session.Request) (WebSocket, *session.Refusal) {
			asked = request
			return WebSocket{}, new(session.Refusal)
		}
		e.dialled[1] = &peer{caller: new(caller), state: open, path: new(path), heard: now.Add(-tc.otherLine)}
		c := &caller{request: session.Request{Role: tc.role, Run: 1, Age: time.Minute}, answered: now.Add(-tc.waited)}
		e.raceWebSocket(&peer{caller: c, ctx: t.Context(), began: min(now, Now()).Add(-tc.waited)}, now)
		e.background.Wait()
		if got := asked.Role != 0; got != tc.want {
			t.Errorf("%s: it dials one: %v", tc.rule, got)
		} else if got && asked.Age < time.Minute+tc.waited {
			t.Errorf("%s: it says that it began %v ago, and would pass for the later of two", tc.rule, asked.Age)
		}
	}
}
