package drill

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/andybalholm/brotli"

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
	case request.URL.Query().Get("quality") == "preview":
		// On the screen, the still that a page shows while it loads could not be told from video.
		return &http.Response{StatusCode: http.StatusNotFound, Header: http.Header{}, Body: http.NoBody}, nil
	case p.page != "" && request.URL.Path == "/":
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"text/html"}}, Body: io.NopCloser(strings.NewReader(p.page))}, nil
	}
	return asOverHTTPS(p.gateway.Load(), request)
}

// asOverHTTPS has an answer cross the link in Brotli. Over a real relay's HTTPS a
// browser takes that, but Chromium does not over the plain HTTP that stands in for it here.
func asOverHTTPS(link http.RoundTripper, request *http.Request) (*http.Response, error) {
	request.Header.Set("Accept-Encoding", "gzip, br")
	response, err := link.RoundTrip(request)
	if err == nil && response.Header.Get("Content-Encoding") == "br" {
		response.Header.Del("Content-Encoding")
		response.Header.Del("Content-Length")
		response.ContentLength, response.Body = -1, struct {
			io.Reader
			io.Closer
		}{brotli.NewReader(response.Body), response.Body}
	}
	return response, err
}

func (p *proxy) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if p.named[address] == nil {
		return nil, errNoRelay
	}
	return p.gateway.Load().DialContext(ctx, network, address)
}
