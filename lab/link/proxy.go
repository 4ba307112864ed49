package link

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"time"
)

// Dial is the type of [Gateway.DialContext].
type Dial func(ctx context.Context, network, address string) (net.Conn, error)

// ServeProxy runs an HTTP proxy into gateways, for a client that must go on
// calling servers by their own names. It closes with the network. With a dial it
// also takes CONNECT, which is how a browser opens a WebSocket.
func (n *Network) ServeProxy(listener net.Listener, gateways http.RoundTripper, dial Dial) {
	proxy := &httputil.ReverseProxy{Rewrite: func(*httputil.ProxyRequest) {}, Transport: gateways, ErrorHandler: badGateway}
	n.serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || dial == nil {
			proxy.ServeHTTP(w, r)
			return
		}
		server, err := dial(r.Context(), "tcp", r.Host)
		if err != nil {
			badGateway(w, r, err)
			return
		}
		defer server.Close()
		client, buffered, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer client.Close()
		// Whichever copy fails, both ends are closed, and that is all there is to tell.
		_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
		go func() {
			_, _ = io.Copy(server, buffered)
			server.Close()
		}()
		_, _ = io.Copy(client, server)
	}))
}

func badGateway(w http.ResponseWriter, _ *http.Request, err error) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	http.Error(w, fmt.Sprintf("behind the emulated link: %v", err), http.StatusBadGateway)
}

func (n *Network) serve(listener net.Listener, handler http.Handler) {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(n.ctx, func() { server.Close() })
	go server.Serve(listener)
}
