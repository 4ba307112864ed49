package server

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"

	"github.com/steadycast/steadycast/internal/transport"
)

// callOf returns what a request shows of the address that its client called. It changes only the answer
// to that client, so the client's own word will do.
func callOf(r *http.Request) (call transport.Call) {
	if named, err := netip.ParseAddr((&url.URL{Host: r.Host}).Hostname()); err == nil {
		call.Named = named.Unmap().WithZone("")
	}
	passedOn := r.Header.Get("X-Forwarded-For") != "" || r.Header.Get("Forwarded") != ""
	if local, ok := r.Context().Value(http.LocalAddrContextKey).(net.Addr); ok && !passedOn {
		call.Arrived = addressOf(local.String()).WithZone("")
	}
	return call
}
