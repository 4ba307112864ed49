package server

import (
	"crypto/tls"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/transport/throttle"
)

// One network's handshakes rank at least so far apart, so that its storm holds up nobody else's join.
const handshakeSpacing = time.Second * connectionCost / requestRate

// One that has waited for handshakeWait is dropped. Its client is about to give up, and to work for it would leave none served.
const handshakeWait = requestLimit * 4 / 5

// throttledListener goes beneath TLS.
type throttledListener struct{ net.Listener }

func (l throttledListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &throttledConn{Conn: conn}, nil
}

// throttledConn has TLS take a slot to work on what it has read. It has none while it waits for the far end.
type throttledConn struct {
	net.Conn
	handshake atomic.Pointer[throttle.Handshake] // nil once that is over
}

func (c *throttledConn) Read(b []byte) (int, error) {
	h := c.handshake.Load()
	h.Yield()
	n, err := c.Conn.Read(b)
	if n > 0 && h != nil {
		began := time.Now()
		if h.Step(); time.Since(began) > handshakeWait {
			return 0, os.ErrDeadlineExceeded
		}
	}
	return n, err
}

func (c *throttledConn) Write(b []byte) (int, error) {
	c.handshake.Load().Yield()
	return c.Conn.Write(b)
}

func (c *throttledConn) Close() error {
	c.handshake.Swap(nil).End()
	return c.Conn.Close()
}

// NetConn lets the transport reach the connection that the kernel knows.
func (c *throttledConn) NetConn() net.Conn { return c.Conn }

// beginHandshake ranks a new connection's, if it has TLS. Hold c.mu.
func (c *crowd) beginHandshake(conn net.Conn, from *network) {
	if secure, ok := conn.(*tls.Conn); ok {
		if from.ranked = from.ranked.Add(from.spacing); time.Since(from.ranked) > 0 {
			from.ranked = time.Now()
		}
		secure.NetConn().(*throttledConn).handshake.Store(c.handshakes.Begin(from.ranked))
	}
}

// endHandshake follows a connection's first request.
func endHandshake(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		secure.NetConn().(*throttledConn).handshake.Swap(nil).End()
	}
}
