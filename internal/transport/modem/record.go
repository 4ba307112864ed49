package modem

import (
	"net"
	"net/http"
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
	// It may only have dialled a relay that was paused. So beside metered ones it is given another chance after so long.
	pardonAfter = 10 * time.Second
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

// Witness returns next, but that each answer which is a relay's speaks for the modem that brought it.
func (s Set) Witness(next http.RoundTripper, isRelays func(*http.Response) bool) http.RoundTripper {
	if len(s) == 0 {
		return next
	}
	return &witness{s, http.Client{Transport: next}, isRelays}
}

type witness struct {
	modems   Set
	next     http.Client
	isRelays func(*http.Response) bool
}

// RoundTrip implements http.RoundTripper.
func (w *witness) RoundTrip(r *http.Request) (*http.Response, error) {
	var by atomic.Pointer[Modem]
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { by.Store(w.modems.owner(got.Conn)) }}
	response, err := w.next.Transport.RoundTrip(r.WithContext(httptrace.WithClientTrace(r.Context(), trace)))
	if m := by.Load(); err == nil && m != nil && w.isRelays(response) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.record = record{heard: m.record.heard}
	}
	return response, err
}

// CloseIdleConnections is what an http.Client calls for its own of that name.
func (w *witness) CloseIdleConnections() { w.next.CloseIdleConnections() }

// owner returns the modem that a connection was dialled by, or nil.
func (s Set) owner(conn net.Conn) *Modem {
	for _, m := range s {
		m.mu.Lock()
		found := slices.ContainsFunc(m.conns, func(c *net.TCPConn) bool { return c.LocalAddr().String() == conn.LocalAddr().String() })
		if m.mu.Unlock(); found {
			return m
		}
	}
	return nil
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
		onlyFree := !slices.ContainsFunc(s, func(other *Modem) bool { return other.Metered == (other == s[i]) })
		if onlyFree && now.Sub(r.lastWon) > pardonAfter {
			continue
		}
		if r.inDoubt(now) && slices.ContainsFunc(records, func(other record) bool { return !other.inDoubt(now) || other.lastWon.Before(r.lastWon) }) {
			waits[i] += answerWithin
		}
	}
	return waits
}
