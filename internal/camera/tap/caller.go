package tap

import (
	"context"
	"io"
	"net"
	"net/url"
)

// MaxSilent bounds the connections that have yet to speak. The oldest makes way.
const MaxSilent = 64

// caller is a connection that has spoken. ffmpeg takes only one caller, and may
// wait for ever on a silent one, so it is started only when there is one of these.
type caller struct {
	net.Conn
	said []byte
	// inner is where ffmpeg is to listen. It is on the address that was called,
	// since an RTSP server names its own as the place for video over UDP.
	inner url.URL
}

// awaitCaller listens at u until somebody speaks, and hangs up on everyone else.
func awaitCaller(ctx context.Context, u url.URL) (*caller, error) {
	listener, err := net.Listen("tcp", address(u))
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	waiting, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	spoke := make(chan *caller)
	go func() { stop(accept(waiting, listener, spoke)) }()

	select {
	case <-waiting.Done():
		return nil, context.Cause(waiting)
	case c := <-spoke:
		host, _, _ := net.SplitHostPort(c.LocalAddr().String())
		free, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
		if err != nil {
			c.Close()
			return nil, err
		}
		c.inner, c.inner.Host = u, free.Addr().String()
		return c, free.Close()
	}
}

// accept hears out each connection, until the listener is closed.
func accept(waiting context.Context, listener net.Listener, spoke chan<- *caller) error {
	var hangUps [MaxSilent]context.CancelFunc
	for n := 0; ; n = (n + 1) % MaxSilent {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		if hangUps[n] != nil {
			hangUps[n]()
		}
		var patience context.Context
		patience, hangUps[n] = context.WithCancel(waiting)
		go hearOut(patience, conn, spoke)
	}
}

// hearOut passes conn on if it speaks while patience lasts, and otherwise closes it.
func hearOut(patience context.Context, conn net.Conn, spoke chan<- *caller) {
	keep := context.AfterFunc(patience, func() { conn.Close() })
	c := &caller{Conn: conn, said: make([]byte, 1)}
	if _, err := io.ReadFull(conn, c.said); err == nil && keep() {
		select {
		case spoke <- c:
			return
		case <-patience.Done():
		}
	}
	conn.Close()
}

// Read gives back first what was read to find that the caller had spoken.
func (c *caller) Read(b []byte) (int, error) {
	if len(c.said) == 0 {
		return c.Conn.Read(b)
	}
	n := copy(b, c.said)
	c.said = c.said[n:]
	return n, nil
}
