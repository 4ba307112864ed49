package whip

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"

	"github.com/coder/websocket"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
)

const (
	// WebSocketPrefix is the path under which a viewer asks for a WebSocket, before the camera's name.
	WebSocketPrefix = "/watch/"
	// Subprotocol names the framing, and session.WebSocketTerms.
	Subprotocol = "steadycast.1"
	// A page can set no header but the list of subprotocols, so its token goes
	// there. In the URL it would be written to every proxy's log.
	tokenSubprotocol = "bearer."
)

// Greeting is a WebSocket's first message, and its only text. It says what the
// response to an offer would have, since a page cannot read why an upgrade failed.
type Greeting struct {
	Status  int    `json:"status"`
	Session string `json:"session,omitempty"` // with 201: the path at which its token is renewed
	Name    string `json:"name,omitempty"`    // with 201: as NameHeader
	*Problem
}

// WebSocketToken returns the token that a request has among its subprotocols, if any.
func WebSocketToken(r *http.Request) string {
	for offered := range strings.SplitSeq(strings.Join(r.Header.Values("Sec-WebSocket-Protocol"), ","), ",") {
		if token, ok := strings.CutPrefix(strings.TrimSpace(offered), tokenSubprotocol); ok {
			return token
		}
	}
	return ""
}

// Upgrade is a transport.Upgrade.
func (d *Dialer) Upgrade(ctx context.Context, relay session.Address, request session.Request) (transport.WebSocket, *session.Refusal) {
	target, err := url.Parse(string(relay) + WebSocketPrefix + url.PathEscape(request.Camera))
	if err != nil {
		return transport.WebSocket{}, unreachable(relay, err)
	}
	if request.Insist {
		if target.RawQuery = "insist=1"; request.Purpose == session.Standby {
			target.RawQuery += "&standby=1"
		}
	}
	renewals := d.renewals.Load()
	socket, greeting, err := d.dialWebSocket(context.WithValue(ctx, joining{}, request.Purpose == session.Join), d.named(target.String(), request), request)
	switch {
	case err != nil:
		return transport.WebSocket{}, unreachable(relay, err)
	case greeting.Problem != nil:
		return transport.WebSocket{}, d.unlessRenewed(renewals, greeting.refusal(greeting.Status))
	}
	var resource string
	if resource, socket.Hangup = d.remember(target, greeting.Session, request, renewals); resource != "" {
		socket.Subflow = func(ctx context.Context) (transport.WebSocket, error) { return d.subflow(ctx, resource, request) }
	}
	socket.Name, _ = ParseAddress(greeting.Name)
	return socket, nil
}

// dialWebSocket opens one and reads its greeting. If that is a refusal, the connection has been closed.
func (d *Dialer) dialWebSocket(ctx context.Context, target string, request session.Request) (socket transport.WebSocket, greeting Greeting, err error) {
	options := websocket.DialOptions{HTTPClient: &d.http, Subprotocols: []string{Subprotocol}}
	if token := d.tokenFor(ctx, request); token != "" {
		options.HTTPHeader = http.Header{"Authorization": {"Bearer " + token}}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()

	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { socket.Conn = got.Conn }})
	if socket.Messages, _, err = websocket.Dial(traced, target, &options); err != nil {
		return socket, greeting, err
	}
	if socket.Conn == nil {
		socket.Messages.CloseNow()
		return socket, greeting, errors.New("a WebSocket needs a RoundTripper that is built on an http.Transport")
	}
	if greeting, err = readGreeting(ctx, socket.Messages); err != nil || greeting.Problem != nil {
		socket.Close()
	}
	return socket, greeting, err
}

func readGreeting(ctx context.Context, socket *websocket.Conn) (g Greeting, err error) {
	kind, text, err := socket.Read(ctx)
	if err == nil && (kind != websocket.MessageText || json.Unmarshal(text, &g) != nil || (g.Status == http.StatusCreated) == (g.Problem != nil)) {
		err = errors.New("what answered was no relay")
	}
	return g, err
}
