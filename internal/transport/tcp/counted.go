package tcp

import (
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// countedConn counts the bytes that have been written. Beneath TLS and a
// WebSocket, nothing else knows where in the stream a datagram ends.
type countedConn struct {
	net.Conn
	accepted bool // by Counted, so that nothing is written past it
	written  atomic.Int64
	pace     atomic.Pointer[rate.Limiter] // of reading, in bytes; nil for none
	exempt   int                          // bytes that are not to count against that; the reader's own
	sluiced  atomic.Pointer[expiry]       // that takes its writes, and counts them; nil for none
	polled   atomic.Pointer[polled]       // that has taken Conn's place; nil for none
}

func (c *countedConn) Read(b []byte) (int, error) {
	conn, pace := c.Conn, c.pace.Load()
	if polled := c.polled.Load(); polled != nil {
		conn = polled
	}
	if pace == nil {
		return conn.Read(b)
	}
	n, err := conn.Read(b[:min(len(b), pace.Burst())])
	free := min(n, c.exempt)
	c.exempt -= free
	c.sleep(pace.ReserveN(time.Now(), n-free).Delay())
	return n, err
}

// sleep holds up the connection's reader, and never a loop.
func (c *countedConn) sleep(d time.Duration) {
	if polled := c.polled.Load(); polled != nil && d > 0 {
		polled.leaveLoop()
	}
	time.Sleep(d)
}

func (c *countedConn) Close() error {
	err := c.Conn.Close() // first, which is how Adopt learns of it
	if polled := c.polled.Load(); polled != nil {
		return polled.Close()
	}
	return err
}

func (c *countedConn) Write(b []byte) (int, error) {
	if x := c.sluiced.Load(); x != nil {
		return x.hold(b)
	}
	n, err := c.Conn.Write(b)
	c.written.Add(int64(n))
	return n, err
}

// CloseWrite lets an HTTP server end a connection without losing its last response.
func (c *countedConn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

// Counted wraps a listener whose connections may become a WebSocket that
// carries video under a lease. It goes beneath TLS.
func Counted(l net.Listener) net.Listener { return countedListener{l} }

type countedListener struct{ net.Listener }

func (l countedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &countedConn{Conn: conn, accepted: true}, nil
}

// beneathTLS returns the connection that the kernel knows, with its count if it has one.
func beneathTLS(conn net.Conn) *countedConn {
	for {
		switch c := conn.(type) {
		case *countedConn:
			return c
		case interface{ NetConn() net.Conn }: // twice, through a proxy that has TLS of its own
			conn = c.NetConn()
		default:
			return &countedConn{Conn: conn}
		}
	}
}

// Abort is Abandon, and discards what the kernel has yet to send.
func Abort(conn net.Conn) {
	setLinger(beneathTLS(conn).Conn, discard)
	Abandon(conn)
}

// Abandon closes a connection beneath its TLS, whose goodbye could wait for the far end.
func Abandon(conn net.Conn) { beneathTLS(conn).Close() }

// Written returns how many bytes the kernel has been given, of a connection that Counted accepted.
func Written(conn net.Conn) int64 { return beneathTLS(conn).written.Load() }

// Unsent returns how many bytes the kernel has yet to send, or 0 if it cannot say.
func Unsent(conn net.Conn) int64 { return unsent(beneathTLS(conn).Conn) }

// Acknowledged returns how many of the Written bytes the far end has acknowledged.
func Acknowledged(conn net.Conn) int64 { return Written(conn) - unacknowledged(beneathTLS(conn).Conn) }
