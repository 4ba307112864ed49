package drill

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/steadycast/steadycast/lab/link"
)

// proxy is a browser's only way out. It leads to the relays, by their own names,
// and nowhere else.
type proxy struct {
	*drill
	gateway atomic.Pointer[link.Gateway] // until the join, one with no links
}

var errNoRelay = errors.New("a drill's browsers can reach only its relays")

func (p *proxy) serve(listener net.Listener) {
	p.gateway.Store(&link.Gateway{Path: p.network.NewPath(), Resolve: p.resolve, Loopback: true})
	p.network.ServeProxy(listener, p, p.dial)
}

// RoundTrip implements http.RoundTripper.
func (p *proxy) RoundTrip(request *http.Request) (*http.Response, error) {
	switch {
	case p.named[request.URL.Host] == nil:
		return nil, errNoRelay
	case p.page != "" && request.URL.Path == "/":
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"text/html"}}, Body: io.NopCloser(strings.NewReader(p.page))}, nil
	}
	return p.gateway.Load().RoundTrip(request)
}

func (p *proxy) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if p.named[address] == nil {
		return nil, errNoRelay
	}
	return p.gateway.Load().DialContext(ctx, network, address)
}
