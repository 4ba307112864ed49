package server

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/tcp"
	"github.com/steadycast/steadycast/internal/transport/throttle"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// One network's handshakes rank at least so far apart, so that its storm holds up nobody else's join.
const handshakeSpacing = time.Second * connectionCost / requestRate

// One that has waited for handshakeWait is dropped. Its client is about to give up, and to work for it would leave none served.
const handshakeWait = requestLimit * 4 / 5

// Clients give up much sooner if another relay answers. So after patientFor, it is worth asking whether one still waits.
const patientFor = 50 * time.Millisecond

// So many pulls a second go ahead of those who wait.
const firstPullRate, firstPullBurst = 25, 250

// No picture waits for a standby or a list, so those go after the handshakes that come up to yieldFor later.
const yieldFor = time.Second

// offerWork is about what it takes to make an offer, or to judge and answer one. listingWork is that to encode and compress one camera of a list.
const offerWork, listingWork = 500 * time.Microsecond, 2 * time.Microsecond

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
	waited    time.Duration                      // for slots
	rank      time.Time                          // the handshake's, until a request has taken it over; crowd.mu guards it
}

func (c *throttledConn) Read(b []byte) (int, error) {
	h := c.handshake.Load()
	h.Yield()
	n, err := c.Conn.Read(b)
	if n > 0 && h != nil {
		began := time.Now()
		if h.Step(); time.Since(began) > handshakeWait {
			h.Forgo()
			return 0, os.ErrDeadlineExceeded
		}
		if c.waited += time.Since(began); c.waited > patientFor && tcp.Abandoned(c.Conn) {
			h.Forgo()
			return 0, net.ErrClosed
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
		throttled := secure.NetConn().(*throttledConn)
		throttled.rank = from.nextRank()
		throttled.handshake.Store(c.handshakes.Begin(throttled.rank))
	}
}

func (n *network) nextRank() time.Time {
	if n.ranked = n.ranked.Add(n.spacing); time.Since(n.ranked) > 0 {
		n.ranked = time.Now()
	}
	return n.ranked
}

// queueList has a list of so many cameras wait among the handshakes. It returns early if the client has gone.
func (c *crowd) queueList(ctx context.Context, cameras int) {
	c.handshakes.Pass(ctx, time.Now().Add(yieldFor), time.Duration(cameras)*listingWork)
}

// queue has a request for a session wait among the handshakes. It reports false if the client has gone meanwhile.
// Pulls wait at the relay that makes them.
func (c *crowd) queue(r *http.Request) bool {
	if r.Method != http.MethodPost && r.Header.Get("Upgrade") == "" || strings.HasPrefix(r.URL.Path, whip.Prefix(session.Pull)) {
		return true
	}
	var rank time.Time
	c.mu.Lock()
	if secure, ok := r.Context().Value(connKey{}).(*tls.Conn); ok { // a connection's first has waited once already
		throttled := secure.NetConn().(*throttledConn)
		rank, throttled.rank = throttled.rank, rank
	}
	if rank.IsZero() {
		rank = c.sender(r).nextRank()
	}
	c.mu.Unlock()
	if whip.Request(session.Watch, "", r.URL.Query()).Purpose == session.Standby {
		rank = rank.Add(yieldFor)
	}
	return c.handshakes.Pass(r.Context(), rank, offerWork)
}

// offerToPeer is a transport.Signal. Offers for cameras take turns with the handshakes, since each that is missing is sought
// all over. The sessions by which relays know of each other do not wait.
func (s *Server) offerToPeer(ctx context.Context, to session.Address, request session.Request, offer string) (transport.Answer, *session.Refusal) {
	if !relay.IsNeighbour(request) && !s.crowd.handshakes.Pass(ctx, s.crowd.rankOfPull(), offerWork) {
		return transport.Answer{}, &session.Refusal{Reason: session.Busy, Detail: "this relay is too far behind to ask"}
	}
	if request.Edge != "" {
		return s.upstream.dialer.Signal(ctx, to, request, offer)
	}
	if relay.IsNeighbour(request) {
		return s.peers.Signal(ctx, to, request, offer)
	}
	return s.pullOffers.signal(ctx, to, request, offer)
}

// rankOfPull lets a few pulls a second go first, or they would be given up before their turn came.
func (c *crowd) rankOfPull() time.Time {
	if c.firstPulls.Allow() {
		return time.Time{}
	}
	return time.Now()
}

// endHandshake follows a connection's first request.
func endHandshake(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		secure.NetConn().(*throttledConn).handshake.Swap(nil).End()
	}
}
