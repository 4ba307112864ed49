package modem

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"
)

// headStart is how long a connection is tried without a metered modem, and by the system's resolver alone.
const headStart = 300 * time.Millisecond

// Dial opens a TCP connection by whichever modem is answered first. Those that are likelier to reach a relay have a head start.
func (s Set) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, _, _ := net.SplitHostPort(address)
	return race(ctx, s.attempts(time.Now(), net.ParseIP(host) == nil), func(ctx context.Context, a attempt) (net.Conn, error) {
		return a.by.dial(ctx, network, address, a.ownResolver)
	})
}

// attempt is one dial in a race.
type attempt struct {
	by          *Modem
	wait        time.Duration
	ownResolver bool
}

// attempts returns the dials of a race for a host, which is given by its name or its address.
func (s Set) attempts(now time.Time, byName bool) (all []attempt) {
	someMetered := slices.ContainsFunc(s, func(m *Modem) bool { return m.Metered })
	for i, wait := range s.waits(now) {
		m := s[i]
		all = append(all, attempt{m, wait, false})
		if someMetered && !m.Metered { // the kernel repeats a lost SYN only after a second, when a metered modem has won
			all = append(all, attempt{m, wait + headStart/4, false}, attempt{m, wait + headStart/2, false})
		}
		if byName { // the system may be asking for the name by a modem that is dead
			all = append(all, attempt{m, wait + headStart, true})
		}
	}
	return all
}

// race returns the first connection that opens, and closes the rest.
func race(ctx context.Context, attempts []attempt, dial func(context.Context, attempt) (net.Conn, error)) (net.Conn, error) {
	type result struct {
		by   *Modem
		conn net.Conn
		err  error
	}
	ctx, decided := context.WithCancel(ctx)
	defer decided()
	results := make(chan result)
	try := func(a attempt) {
		r := result{by: a.by}
		select {
		case <-time.After(a.wait):
			if r.conn, r.err = dial(ctx, a); r.err != nil {
				r.err = fmt.Errorf("by %s: %w", a.by.Name, r.err)
			}
		case <-ctx.Done():
			return
		}
		select {
		case results <- r:
		case <-ctx.Done():
			if r.err == nil {
				r.conn.Close()
			}
		}
	}
	for _, a := range attempts {
		go try(a)
	}
	var failures []string
	for range attempts {
		select {
		case r := <-results:
			if r.err == nil {
				r.by.won(time.Now())
				return r.conn, nil
			}
			failures = append(failures, r.err.Error()) // even a refusal may be the modem's own
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	slices.Sort(failures)
	return nil, errors.New(strings.Join(slices.Compact(failures), "; "))
}

func (m *Modem) dial(ctx context.Context, network, address string, ownResolver bool) (net.Conn, error) {
	at, err := m.Locate()
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{Control: at.bind, LocalAddr: &net.TCPAddr{IP: m.source(at)}}
	if ownResolver {
		dialer.Resolver = &net.Resolver{PreferGo: true, Dial: (&net.Dialer{Control: at.bind}).DialContext}
	}
	conn, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.conns = append(slices.DeleteFunc(m.conns, isClosed), conn.(*net.TCPConn))
	return conn, nil
}

func isClosed(conn *net.TCPConn) bool {
	raw, err := conn.SyscallConn()
	return err != nil || raw.Control(func(uintptr) {}) != nil
}

// HangUp closes the connections of a modem that has died or moved. A request on one that was kept would wait in vain.
func (m *Modem) HangUp() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, conn := range m.conns {
		conn.SetLinger(0)
		conn.Close()
	}
	m.conns = nil
}
