package transport

import (
	"context"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

type closings struct {
	session.Machine
	n int
}

func (c *closings) Closed(units.Instant, session.ID, session.Refusal) { c.n++ }

func TestOnlyLargeAnswersThatAreAllMissingCountAgainstUDP(t *testing.T) {
	const ms = time.Millisecond
	for rule, tc := range map[string]struct {
		trip     time.Duration
		meantime func(e *Endpoint, p *peer, n int)
		narrow   bool
	}{
		"all are missing": {30 * ms, func(*Endpoint, *peer, int) {}, true},
		"behind a queue":  {500 * ms, func(*Endpoint, *peer, int) {}, false},
		"now and then a large packet comes": {30 * ms, func(e *Endpoint, p *peer, n int) {
			if n%(narrowAfter-1) == 0 {
				e.noteSize(p.path, fullSize)
			}
		}, false},
		"a slow camera is shown": {30 * ms, func(e *Endpoint, _ *peer, n int) {
			if n%4 == 0 {
				e.Pictured()
			}
		}, false},
	} {
		c := &caller{request: session.Request{Role: session.Watch}, lag: session.Lag{Best: new(time.Duration)}}
		c.lag.Add(tc.trip)
		c.lag.Add(tc.trip)
		p, machine := &peer{caller: c, state: open, cancel: func() {}}, new(closings)
		p.path = &path{peer: p}
		e := &Endpoint{now: units.Instant(time.Hour), machine: machine}
		e.config.Upgrade = func(context.Context, session.Address, session.Request) (WebSocket, *session.Refusal) {
			panic("dialled")
		}
		for n := range 500 {
			e.now = e.now.Add(trialEvery)
			tc.meantime(e, p, n)
			e.missFull(p)
		}
		if blocked := e.fallback.skipsUDP(e.now, c.request); blocked != tc.narrow || (machine.n == 1) != tc.narrow {
			t.Errorf("%s: UDP counts as blocked: %v, and %d sessions ended", rule, blocked, machine.n)
		}
	}
}
