package whip

import (
	"context"
	"net"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"sync"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// way learns at which address a request reaches a relay. That may be none that the relay knows of, as behind NAT64.
type way struct {
	host string // in the relay's URL

	mu      sync.Mutex
	proxied bool
	remote  netip.Addr
}

func wayTo(relay session.Address) *way {
	if u, err := url.Parse(string(relay)); err == nil {
		return &way{host: u.Hostname()}
	}
	return new(way)
}

// traced returns a context for the request.
func (w *way) traced(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(hostPort string) { // which is the proxy's, if there is one
			host, _, _ := net.SplitHostPort(hostPort)
			w.mu.Lock()
			defer w.mu.Unlock()
			w.proxied = host != w.host
		},
		GotConn: func(got httptrace.GotConnInfo) {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.remote = link.AddrPort(got.Conn.RemoteAddr()).Addr().WithZone("")
		},
	})
}

// reached returns the address, or zero if only a proxy knows it.
func (w *way) reached() netip.Addr {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.proxied {
		return netip.Addr{}
	}
	return w.remote
}
