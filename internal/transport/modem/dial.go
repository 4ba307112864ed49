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
	type result struct {
		by   *Modem
		conn net.Conn
		err  error
	}
	ctx, decided := context.WithCancel(ctx)
	defer decided()
	results, tries := make(chan result), 0
	try := func(m *Modem, wait time.Duration, ownResolver bool) {
		r := result{by: m}
		select {
		case <-time.After(wait):
			if r.conn, r.err = m.dial(ctx, network, address, ownResolver); r.err != nil {
				r.err = fmt.Errorf("by %s: %w", m.Name, r.err)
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
	host, _, _ := net.SplitHostPort(address)
	for i, wait := range s.waits(time.Now()) {
		m := s[i]
		go try(m, wait, false)
		if tries++; net.ParseIP(host) == nil { // the system may be asking for the name by a modem that is dead
			go try(m, wait+headStart, true)
			tries++
		}
	}
	var failures []string
	for ; tries > 0; tries-- {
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
