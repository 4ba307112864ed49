package server

import (
	"net"
	"net/http"
	"testing"
)

type caller struct {
	net.Conn
	from   string
	closed bool
}

func (c *caller) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.from)} }
func (c *caller) Close() error         { c.closed = true; return nil }

func TestOneSiteCannotTakeEveryConnection(t *testing.T) {
	c := newCrowd()
	// admitted opens n connections as an http.Server would, and counts those that stay.
	admitted := func(from string, n int) (stayed int) {
		for range n {
			conn := &caller{from: from}
			if c.track(conn, http.StateNew); conn.closed {
				c.track(conn, http.StateClosed)
			} else {
				stayed++
			}
		}
		return stayed
	}
	for _, tc := range []struct {
		rule, from  string
		opens, want int
	}{
		{"an address has a limit", "203.0.113.7", connectionLimit, addressLimit},
		{"which is not its neighbour's", "203.0.113.8", 1, 1},
		{"an IPv6 network has one", "2001:db8::1", connectionLimit, addressLimit},
		{"for all its addresses", "2001:db8::2", 1, 0},
		{"a local proxy may have all the rest", "::1", connectionLimit, connectionLimit - 2*addressLimit - 1},
	} {
		if got := admitted(tc.from, tc.opens); got != tc.want {
			t.Errorf("%s: %d stayed open, want %d", tc.rule, got, tc.want)
		}
	}
	c.track(&caller{from: "203.0.113.7"}, http.StateClosed)
	if admitted("203.0.113.7", 2) != 1 {
		t.Error("a connection that closed did not make room for one")
	}
}
