package whip

import (
	"bufio"
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
)

// guard is a RoundTripper that writes a credential only into a connection that has proved itself.
// On https:// the certificate is the proof. On http:// a challenge goes first, on the same connection,
// so the address cannot change hands between the two.
type guard struct {
	*Trust
	next http.RoundTripper

	// If next is a Transport, proving is a copy of it that challenges each connection as it dials.
	transport *http.Transport
	proving   http.RoundTripper

	// transfers, if set, carries those of [Dialer.Transfer].
	transfers http.RoundTripper

	// Otherwise next keeps its dials to itself, and these are the connections on which it has lately carried a good answer.
	mu     sync.Mutex
	proved map[provedConn]time.Time
	reuses map[session.Address]int // how many requests have gone into one of those
}

type provedConn struct {
	conn    net.Conn
	address session.Address
}

// Guard returns next, but that it gives credentials only to relays that t accepts. A nil next means the ordinary network.
func (t *Trust) Guard(next http.RoundTripper) http.RoundTripper {
	g := &guard{Trust: t, next: next, proved: map[provedConn]time.Time{}, reuses: map[session.Address]int{}}
	switch next := next.(type) {
	case nil:
		if !t.ofRelay {
			return t.guardOrdinary(0)
		}
		g = t.guardOrdinary(peerConnections)
		g.transfers = t.guardOrdinary(0) // they last minutes, and whoever begins them bounds their number
	case *http.Transport:
		g.transport = next
		g.proving = g.provingCopy()
	}
	return g
}

// RoundTrip implements http.RoundTripper.
func (g *guard) RoundTrip(r *http.Request) (*http.Response, error) {
	if g.transfers != nil && r.Context().Value(transferring{}) == true {
		return g.transfers.RoundTrip(r)
	}
	if r.URL.Scheme == "https" || r.Header.Get("Authorization") == "" {
		return g.next.RoundTrip(r)
	}
	address, err := ParseAddress("http://" + r.URL.Host)
	if err != nil {
		return nil, err
	}
	g.learnKey(r, address)
	if g.transport != nil && !g.proxied(r) {
		return g.proving.RoundTrip(r)
	}
	if err := g.allows(address, IsLoopback(r.URL.Hostname())); err != nil {
		return nil, err
	}
	if g.transport == nil {
		return g.onProvedConn(r, address)
	}
	// A forward proxy chooses its own connections, so the most that can be done is to ask just before.
	if _, err := g.challengeByNext(r, address); err != nil {
		return nil, err
	}
	return g.next.RoundTrip(r)
}

// CloseIdleConnections is what an http.Client calls for its own of that name.
func (g *guard) CloseIdleConnections() {
	for _, each := range []http.RoundTripper{g.next, g.proving, g.transfers} {
		if closer, ok := each.(interface{ CloseIdleConnections() }); ok {
			closer.CloseIdleConnections()
		}
	}
}

func (g *guard) proxied(r *http.Request) bool {
	if g.transport.Proxy == nil {
		return false
	}
	proxy, err := g.transport.Proxy(r)
	return proxy != nil || err != nil
}

// learnKey is for a client that has yet to challenge a relay that it was given: that was on https://, or it had no token then.
func (g *guard) learnKey(r *http.Request, address session.Address) {
	ctx, learnt := context.WithCancel(r.Context())
	defer learnt()
	var asking sync.WaitGroup
	for _, given := range g.introducers(address) {
		asking.Go(func() {
			if _, err := g.challengeByNext(r.WithContext(ctx), given); err == nil {
				learnt()
			}
		})
	}
	asking.Wait()
}

var errNotKept = errors.New("the connection that proved itself was not kept for the token; use https://, or turn keep-alive on in the proxy or RoundTripper")

func (g *guard) provingCopy() *http.Transport {
	proving := g.transport.Clone()
	connect := proving.DialContext
	if connect == nil {
		connect = new(net.Dialer).DialContext
	}
	proving.Proxy = nil
	proving.DialContext = func(ctx context.Context, network, hostPort string) (net.Conn, error) {
		conn, err := connect(ctx, network, hostPort)
		if err != nil {
			return nil, err
		}
		if err := g.challengeConn(ctx, conn, hostPort); err != nil {
			conn.Close()
			return nil, err
		}
		return conn, nil
	}
	return proving
}

func (g *guard) challengeConn(ctx context.Context, conn net.Conn, hostPort string) error {
	host, _, _ := net.SplitHostPort(hostPort)
	address, _ := ParseAddress("http://" + hostPort) // RoundTrip has parsed it
	if err := g.allows(address, IsLoopback(host) || OnMachine(conn)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	keep := context.AfterFunc(ctx, func() {
		resetOnClose(conn, true)
		conn.Close()
	})
	var closes bool
	err := g.challenge(ctx, address, ends(conn.LocalAddr(), conn.RemoteAddr()), func(r *http.Request) (*http.Response, error) {
		if err := r.Write(conn); err != nil {
			return nil, err
		}
		response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxProof)), r)
		closes = err == nil && response.Close
		return response, err
	})
	switch {
	case !keep():
		return ctx.Err()
	case err != nil:
		return err
	case closes:
		return errNotKept
	}
	transport.Progressed(ctx)
	return nil
}

// challengeByNext challenges on behalf of a request. It also returns the connection that next chose, if it says.
func (g *guard) challengeByNext(r *http.Request, address session.Address) (conn net.Conn, err error) {
	// It ends with the request, whose traces must take only its dial for their own.
	ctx, cancel := context.WithCancel(context.WithValue(context.Background(), joining{}, r.Context().Value(joining{})))
	defer cancel()
	defer context.AfterFunc(r.Context(), cancel)()
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { conn = got.Conn }}
	if own := httptrace.ContextClientTrace(r.Context()); own != nil {
		trace.ConnectDone = own.ConnectDone
	}
	err = g.challenge(httptrace.WithClientTrace(ctx, trace), address, "", func(challenge *http.Request) (*http.Response, error) {
		if upgrade := r.Header["Upgrade"]; upgrade != nil && g.transport == nil { // a Transport keeps the connections for those apart
			challenge.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": upgrade}
		}
		return g.next.RoundTrip(challenge)
	})
	if err == nil {
		transport.Progressed(r.Context())
	}
	return conn, err
}

// onProvedConn challenges, and then makes the request. If next chooses a connection for it that has
// not proved itself, as when another request has just taken that one, it is closed before anything is written.
// It gives up only after several tries in which no other request got such a connection either.
func (g *guard) onProvedConn(r *http.Request, address session.Address) (*http.Response, error) {
	const tries = 8
	for failed := 0; failed < tries; failed++ {
		reuses := g.reusesAt(address)
		conn, err := g.challengeByNext(r, address)
		if err != nil {
			return nil, err
		}
		g.noteProved(provedConn{conn, address}, time.Now())
		var closed bool
		try := r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
			if closed = !g.reuse(provedConn{got.Conn, address}); closed {
				got.Conn.Close()
			}
		}}))
		if r.GetBody != nil {
			if try.Body, err = r.GetBody(); err != nil {
				return nil, err
			}
		}
		if response, err := g.next.RoundTrip(try); err == nil || !closed {
			return response, err
		}
		if g.reusesAt(address) != reuses {
			failed--
		}
	}
	return nil, errNotKept
}

func (g *guard) noteProved(c provedConn, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.proved, func(_ provedConn, at time.Time) bool { return now.Sub(at) > time.Minute })
	g.proved[c] = now
}

// reuse reports whether a connection that a request has got is proved.
func (g *guard) reuse(c provedConn) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	_, ok := g.proved[c]
	if ok {
		g.reuses[c.address]++
	}
	return ok
}

func (g *guard) reusesAt(address session.Address) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.reuses[address]
}

// IsRelays reports whether an answer is a relay's, and not a page of something on the way. It is no proof.
func IsRelays(r *http.Response) bool {
	return r.TLS != nil || r.StatusCode == http.StatusSwitchingProtocols || strings.Contains(r.Header.Get("Access-Control-Expose-Headers"), NameHeader)
}
