package tap

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/url"
	"time"
)

// MaxSilent bounds the connections that have yet to be let in. The oldest makes way.
const MaxSilent = 64

// caller is a connection that has spoken, and given the key if there is one. ffmpeg takes only one
// caller, and may wait for ever on a silent one, so it is started only when there is one of these.
type caller struct {
	net.Conn
	rest      io.Reader     // what it says after it is let in
	said      bytes.Buffer  // before it was let in
	roundTrip time.Duration // if that showed it
	// introduce brings ffmpeg to where the caller has got to.
	introduce func(ffmpeg net.Conn) error
	// answered says that the tap has given the caller its answers, so ffmpeg's are dropped.
	answered bool
	// inner is where ffmpeg is to listen. If RTSP may bring video over UDP, it is on the
	// address that was called, since a server names its own as the place for that.
	inner url.URL
}

// awaitCaller listens at u until somebody is let in, and hangs up on everyone else.
func awaitCaller(ctx context.Context, u url.URL, access Access) (*caller, error) {
	listener, err := net.Listen("tcp", address(u))
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	waiting, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	spoke := make(chan *caller)
	admit := func(c *caller) error { return c.admit(u.Scheme, access) }
	go func() { stop(accept(waiting, listener, admit, spoke)) }()

	select {
	case <-waiting.Done():
		return nil, context.Cause(waiting)
	case c := <-spoke:
		host := "127.0.0.1"
		if u.Scheme == "rtsp" && !access.OnlyTCP {
			host, _, _ = net.SplitHostPort(c.LocalAddr().String())
		}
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
func accept(waiting context.Context, listener net.Listener, admit func(*caller) error, spoke chan<- *caller) error {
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
		go hearOut(patience, conn, admit, spoke)
	}
}

// hearOut passes conn on if it is let in while patience lasts, and otherwise closes it.
func hearOut(patience context.Context, conn net.Conn, admit func(*caller) error, spoke chan<- *caller) {
	keep := context.AfterFunc(patience, func() { conn.Close() })
	c := &caller{Conn: conn, rest: conn, introduce: func(net.Conn) error { return nil }}
	if admit(c) == nil && keep() {
		select {
		case spoke <- c:
			return
		case <-patience.Done():
		}
	}
	conn.Close()
}

func (c *caller) admit(scheme string, access Access) error {
	switch scheme {
	case "rtmp":
		return c.admitRTMP(access)
	case "rtsp":
		return c.admitRTSP(access)
	}
	_, err := io.CopyN(&c.said, c.Conn, 1)
	return err
}

func (c *caller) timed(roundTrip time.Duration) { c.roundTrip = roundTrip }

// hearing returns the connection of one who is yet to be let in. What they say is bounded, and kept.
func (c *caller) hearing() net.Conn {
	const most = 64 << 10
	return readFrom{c.Conn, io.TeeReader(io.LimitReader(c.Conn, most), &c.said)}
}

type readFrom struct {
	net.Conn
	reader io.Reader
}

func (r readFrom) Read(b []byte) (int, error) { return r.reader.Read(b) }

// Write passes on what ffmpeg says.
func (c *caller) Write(b []byte) (int, error) {
	if c.answered {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// Read gives back first what was read before the caller was let in.
func (c *caller) Read(b []byte) (int, error) {
	if c.said.Len() == 0 {
		return c.rest.Read(b)
	}
	return c.said.Read(b)
}
