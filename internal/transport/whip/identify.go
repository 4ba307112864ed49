package whip

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"strings"
	"syscall"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Identity is what answers at an address. It guards against an accident, and not against a server that poses as a relay.
type Identity uint8

const (
	// Unknown is silence, or the error of a proxy that may have a relay behind it.
	Unknown Identity = iota
	// Relay answers as one does.
	Relay
	// Stranger is some other web server.
	Stranger
	// Nobody listens there: the connection was refused.
	Nobody
)

// Identify asks an address for its cameras, with no token.
func (d *Dialer) Identify(ctx context.Context, address session.Address) Identity {
	const enough = 1 << 10
	response, body, err := d.do(ctx, http.MethodGet, string(address)+"/api/cameras?limit=0", "", "", enough)
	if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" && errors.Is(failed, syscall.ECONNREFUSED) { // a proxy's is "proxyconnect"
		return Nobody
	} else if err != nil {
		return Unknown
	}
	var problem Problem
	switch status := response.StatusCode; {
	case status == http.StatusOK && strings.Contains(string(body), `"cameras"`),
		status == http.StatusUnauthorized && response.Header.Get("WWW-Authenticate") == "Bearer" && json.Unmarshal(body, &problem) == nil && problem.Error != "":
		return Relay
	case status >= http.StatusInternalServerError, status == http.StatusProxyAuthRequired, status == http.StatusRequestTimeout, status == http.StatusTooManyRequests:
		return Unknown
	}
	return Stranger
}
