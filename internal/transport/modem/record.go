package modem

import (
	"context"
	"net"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"
)

// A modem that passes nothing may still accept connections itself, as a dish's accelerator does, or a stick's
// "no service" page. Being nearest, it would win every race. So only a relay's answer speaks for a modem.

const (
	// heardFor is how long an answer by UDP shows that a modem is up.
	heardFor = 2 * time.Second
	// A modem is in doubt if no relay has answered by it within answerWithin of its winning a race. It then waits so long.
	answerWithin = time.Second
)

// record is how a modem has done.
type record struct {
	heard time.Time
	// The first and last races that it has won since a relay last answered by it.
	firstWon, lastWon time.Time
}

func (r record) up(now time.Time) bool { return now.Sub(r.heard) < heardFor }

func (r record) inDoubt(now time.Time) bool {
	return !r.firstWon.IsZero() && now.Sub(r.firstWon) > answerWithin
}

// Heard says that a relay is answering by UDP.
func (m *Modem) Heard() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.record = record{heard: time.Now()}
}

func (m *Modem) won(now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.record.lastWon = now; m.record.firstWon.IsZero() {
		m.record.firstWon = now
	}
}

// Trace returns a context for a request, and what to call if a relay has answered it.
func (s Set) Trace(ctx context.Context) (traced context.Context, answered func()) {
	if len(s) == 0 {
		return ctx, func() {}
	}
	var from atomic.Value
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { from.Store(got.Conn.LocalAddr().String()) }}
	return httptrace.WithClientTrace(ctx, trace), func() {
		for _, m := range s {
			m.mu.Lock()
			if slices.ContainsFunc(m.conns, func(c *net.TCPConn) bool { return from.Load() == c.LocalAddr().String() }) {
				m.record = record{heard: m.record.heard}
			}
			m.mu.Unlock()
		}
	}
}

// waits returns how long each modem waits before it joins a race.
func (s Set) waits(now time.Time) []time.Duration {
	records, waits := make([]record, len(s)), make([]time.Duration, len(s))
	for i, m := range s {
		m.mu.Lock()
		records[i] = m.record
		m.mu.Unlock()
	}
	for i, r := range records {
		if s[i].Metered {
			waits[i] += headStart
		}
		if !r.up(now) && slices.ContainsFunc(records, func(other record) bool { return other.up(now) }) {
			waits[i] += headStart
		}
		if r.inDoubt(now) && slices.ContainsFunc(records, func(other record) bool { return !other.inDoubt(now) || other.lastWon.Before(r.lastWon) }) {
			waits[i] += answerWithin
		}
	}
	return waits
}
