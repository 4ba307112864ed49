package whip

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

// tethered is a Transport in which a request that is given up sends no more.
//
// An ordinary one lets a dial outlive its request, in case another can use the connection,
// and leaves the kernel to repeat what was written. Through an outage those pile up, however
// few dials a client keeps open, and when it ends they all fill the way back at once.
type tethered struct{ *http.Transport }

// tether ties a Transport's dials to their requests.
func tether(t *http.Transport) tethered {
	connect := t.DialContext
	t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		w := ctx.Value(waiting{}).(*atomic.Pointer[wait]).Load()
		if w == nil {
			return connect(ctx, network, address)
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(w.givenUp, cancel)()
		conn, err := connect(ctx, network, address)
		if err == nil && t.MaxConnsPerHost == 0 { // a bounded few cannot pile up, and the next request is spared their handshakes
			context.AfterFunc(w.givenUp, func() {
				resetOnClose(conn, true)
				conn.Close()
			})
		}
		return conn, err
	}
	return tethered{t}
}

// wait is a request's wait for a connection. Once it has one, what was dialled for it may be serving another.
type wait struct {
	givenUp context.Context
	giveUp  func()
}

// waiting is the key, in a request's context, of its present wait.
type waiting struct{}

// RoundTrip implements http.RoundTripper.
func (t tethered) RoundTrip(r *http.Request) (*http.Response, error) {
	var present atomic.Pointer[wait]
	var used net.Conn
	ctx := httptrace.WithClientTrace(context.WithValue(r.Context(), waiting{}, &present), &httptrace.ClientTrace{
		GetConn: func(string) {
			givenUp, giveUp := context.WithCancel(context.Background())
			present.Store(&wait{givenUp, giveUp})
		},
		GotConn: func(got httptrace.GotConnInfo) {
			present.Store(nil)
			used = got.Conn
			resetOnClose(used, true) // the Transport closes it itself, if no answer comes
		},
	})
	response, err := t.Transport.RoundTrip(r.WithContext(ctx))
	if w := present.Load(); w != nil {
		w.giveUp()
	} else if err == nil {
		resetOnClose(used, false)
	}
	return response, err
}

// resetOnClose says whether a connection's kernel is to drop what it holds when it is closed.
func resetOnClose(conn net.Conn, reset bool) {
	switch conn := conn.(type) {
	case *tls.Conn:
		resetOnClose(conn.NetConn(), reset)
	case *net.TCPConn:
		if reset {
			conn.SetLinger(0)
		} else {
			conn.SetLinger(-1)
		}
	}
}
