package transport

import (
	"context"
	"net"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/tcp"
)

// A relay reads so many bytes a second from a WebSocket: ten times the feedback on the fastest
// video. This bounds the frames that make no message, such as pings and empty fragments.
// A publisher's datagrams are not counted, and are bounded by their number alone.
const webSocketRate, webSocketBurst = 128 << 10, 256 << 10

// WebSocket carries a viewer's or a publisher's session where UDP cannot go. Its messages are
// plain RTP and RTCP: the connection is the path, and TLS is the encryption, so
// the session has no ICE, DTLS or SRTP.
type WebSocket struct {
	Messages *websocket.Conn
	Conn     net.Conn // that it is on; a relay's must come from [Counted]
	// Hangup, if set, is called once when a dialled session is over, or an accepted subflow.
	Hangup func()
	// Subflow, if set, dials one more connection for a dialled session.
	Subflow func(context.Context) (WebSocket, error)
	// Name is what a relay that was dialled calls itself, if it said.
	Name session.Address
}

// Close ends the connection, without waiting for the far end.
func (w WebSocket) Close() {
	tcp.Abandon(w.Conn)
	w.Messages.CloseNow()
}

// end closes a subflow that no session has taken.
func (w WebSocket) end() {
	if w.Close(); w.Hangup != nil {
		w.Hangup()
	}
}

// Abandon closes the connection that a WebSocket is on, without waiting for the far end.
func Abandon(conn net.Conn) { tcp.Abandon(conn) }

// Counted wraps a listener whose connections may become a [WebSocket] that
// carries video under a lease. It goes beneath TLS.
func Counted(l net.Listener) net.Listener { return tcp.Counted(l) }

// openOn makes a WebSocket a session's one path. It ends with the session, and the session with it.
func (e *engine) openOn(p *peer, socket WebSocket) {
	if p == nil || p.state != connecting {
		socket.Close()
		return
	}
	e.forgetPaths(p)
	e.release(p)
	if p.dtls != nil { // a dial in a hurry has begun it
		p.dtls.Close()
		p.dtls = nil
	}
	e.dialler.stopChecking(p)
	delete(e.ufrags, p.local.Ufrag)

	var pace *rate.Limiter
	if p.caller == nil {
		pace = rate.NewLimiter(webSocketRate, webSocketBurst)
	}
	var l *tcp.Link
	if p.role == session.Publish { // its video is too much for the loop to read, and it has no subflows
		l = tcp.NewWebSocket(socket.Messages, socket.Conn, pace, &e.count)
		l.ExemptDatagrams()
	} else {
		l, p.subflows = e.linkOn(socket, pace), &subflows{bytes: pace, dial: socket.Subflow}
	}
	p.paths = nil
	p.path = e.pathOf(p, link.Route{Link: l, Addr: l.Remote()})
	p.Route = p.path.Route
	e.open(p, keys{})
	l.Serve(e.intake)
}

// linkOn returns a link for a WebSocket. If bytes is set, it limits reading.
func (e *engine) linkOn(socket WebSocket, bytes *rate.Limiter) *tcp.Link {
	l := tcp.NewWebSocket(socket.Messages, socket.Conn, bytes, &e.count)
	e.webSockets.Adopt(l)
	return l
}

// receiveInClear takes a datagram from a WebSocket.
func (e *engine) receiveInClear(from link.Route, data []byte, arrived units.Instant) {
	switch path := e.routes[from]; {
	case path == nil: // its session has just ended
		e.count.Drop(Stranger, 1)
	case !link.IsRTPOrRTCP(data):
		e.count.Drop(Garbage, 1)
	default:
		e.deliver(path, data, arrived)
	}
}

// isWebSocket reports whether a route is one.
func isWebSocket(r link.Route) bool {
	l, ok := r.Link.(*tcp.Link)
	return ok && l.IsWebSocket()
}
