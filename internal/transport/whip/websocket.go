package whip

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"

	"github.com/coder/websocket"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
)

const (
	// WebSocketPrefix is the path under which a viewer asks for a WebSocket, before the camera's name.
	WebSocketPrefix = "/watch/"
	// PublishPrefix is the same for a publisher.
	PublishPrefix = "/publish/"
	// Subprotocol names the framing, and session.WebSocketTerms or session.PublishTerms.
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

// webSocketURL returns where a relay takes a request for a session on a WebSocket.
func webSocketURL(relay session.Address, request session.Request) string {
	request.Steered, request.Starts, request.FalseStart = false, 0, false // the first goes without saying, and the others are for a handshake
	prefix, query := WebSocketPrefix, queryOf(request)
	if request.Role == session.Publish {
		prefix = PublishPrefix
		query.Set("codec", strings.ToLower(request.Codec.String()))
		query.Set("layers", strconv.Itoa(request.Layers))
	}
	return withQuery(string(relay)+prefix+url.PathEscape(request.Camera), query)
}

// PublishRequest reads a publisher's request for a WebSocket, whose query says what an offer would have.
func PublishRequest(camera string, query url.Values) (session.Request, error) {
	query = maps.Clone(query)
	query.Set("steered", "1")
	request := Request(session.Publish, camera, query)
	if request.Edge != "" {
		return request, errors.New("an edge cannot publish on a WebSocket; let UDP pass between it and the cluster")
	}
	request.Layers, _ = strconv.Atoi(query.Get("layers"))
	if request.Layers < 1 || request.Layers > media.MaxLayers {
		return request, fmt.Errorf("layers is %.20q; give from 1 to %d", query.Get("layers"), media.MaxLayers)
	}
	for codec := range media.Codec(media.Codecs) {
		if strings.EqualFold(query.Get("codec"), codec.String()) {
			request.Codec = codec
			return request, nil
		}
	}
	return request, fmt.Errorf("codec is %.20q; give vp8 or h264", query.Get("codec"))
}

// Upgrade is a transport.Upgrade.
func (d *Dialer) Upgrade(ctx context.Context, relay session.Address, request session.Request) (transport.WebSocket, *session.Refusal) {
	target, err := url.Parse(webSocketURL(relay, request))
	if err != nil {
		return transport.WebSocket{}, unreachable(relay, err)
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
