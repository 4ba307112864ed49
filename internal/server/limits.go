package server

import (
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"
)

const (
	// requestLimit is how long a request may take to arrive: enough for an offer
	// on a link that barely carries the base layer.
	requestLimit = 10 * time.Second
	headerLimit  = 16 << 10
	// connectionLimit bounds the memory that connections take. One address gets
	// an eighth of it, which is several for each viewer in an office of 400.
	connectionLimit = 16384
	addressLimit    = connectionLimit / 8
)

// crowd counts HTTP connections, and closes those over the limits.
type crowd struct {
	mu     sync.Mutex
	total  int
	counts map[netip.Prefix]int
}

func newCrowd() *crowd { return &crowd{counts: map[netip.Prefix]int{}} }

// track is an http.Server's ConnState.
func (c *crowd) track(conn net.Conn, state http.ConnState) {
	if state != http.StateNew && state != http.StateClosed {
		return
	}
	from := site(conn.RemoteAddr())
	c.mu.Lock()
	defer c.mu.Unlock()
	if state == http.StateClosed {
		c.total--
		if c.counts[from]--; c.counts[from] == 0 {
			delete(c.counts, from)
		}
		return
	}
	c.total++
	c.counts[from]++
	// Loopback is a proxy in front of the relay, and speaks for everybody.
	if c.total > connectionLimit || c.counts[from] > addressLimit && !from.Addr().IsLoopback() {
		conn.Close()
	}
}

// site returns the addresses that one client can be taken to command.
func site(address net.Addr) netip.Prefix {
	ip := address.(*net.TCPAddr).AddrPort().Addr().Unmap()
	bits := ip.BitLen()
	if ip.Is6() && !ip.IsLoopback() {
		bits = 64
	}
	prefix, _ := ip.Prefix(bits)
	return prefix
}
