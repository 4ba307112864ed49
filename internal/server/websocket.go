package server

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/coder/websocket"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

type connKey struct{}

// withConn is an http.Server's ConnContext. The transport needs a WebSocket's own connection.
func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// admission judges a request for a session on a WebSocket, and returns the session's key.
type admission func(http.ResponseWriter, *http.Request) (accepted resource, key string, no *problem)

// upgradeViewer serves a viewer whose session is to be on a WebSocket.
func (s *Server) upgradeViewer(w http.ResponseWriter, r *http.Request) *problem {
	return s.upgrade(w, r, s.admitViewer)
}

// upgradePublisher serves such a publisher.
func (s *Server) upgradePublisher(w http.ResponseWriter, r *http.Request) *problem {
	return s.upgrade(w, r, s.admitPublisher)
}

var notUpgraded = refuse(http.StatusUpgradeRequired, "this path is for WebSockets; a proxy in front of the relay must pass on the Upgrade header")

func (s *Server) upgrade(w http.ResponseWriter, r *http.Request, admit admission) *problem {
	if !strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
		return notUpgraded
	}
	// The session is judged first, while the connection still counts against its address.
	accepted, key, no := admit(w, r)
	greeting := whip.Greeting{Status: http.StatusCreated, Session: "/session/" + key, Name: string(s.addrs.URL)}
	if no != nil {
		s.refusals.note(r, no)
		greeting = whip.Greeting{Status: no.status, Problem: &no.Problem}
	} else {
		defer close(accepted.carried)
	}
	switch socket, err := greet(w, r, greeting); {
	case err == nil && no == nil:
		s.endpoint.Carry(accepted.id, socket)
	case err == nil:
		socket.Close()
	case no == nil:
		s.end(accepted, session.Refusal{Reason: session.Unreachable, Detail: err.Error()})
	}
	return nil
}

func (s *Server) admitViewer(w http.ResponseWriter, r *http.Request) (accepted resource, key string, no *problem) {
	if !s.config.carriesTCP() {
		return accepted, "", refuse(http.StatusServiceUnavailable, "on this system a relay sends no video over TCP; allow UDP, or run it on Linux")
	}
	query := r.URL.Query()
	want := whip.Request(session.Watch, r.PathValue("camera"), query)
	want.Steered = true
	terms, no := termsFor(query.Get("codecs"))
	if no != nil {
		return accepted, "", no
	}
	return s.admitToWebSocket(w, r, want, terms)
}

func (s *Server) admitPublisher(w http.ResponseWriter, r *http.Request) (accepted resource, key string, no *problem) {
	want, err := whip.PublishRequest(r.PathValue("camera"), r.URL.Query())
	if err != nil {
		return accepted, "", refuse(http.StatusBadRequest, "%v", err)
	}
	accepted, key, no = s.admitToWebSocket(w, r, want, session.PublishTerms(want.Codec, want.Layers))
	if no == nil {
		s.upstream.lookForNamesake(r.Context(), want.Camera)
	}
	return accepted, key, no
}

func (s *Server) admitToWebSocket(w http.ResponseWriter, r *http.Request, want session.Request, terms session.Terms) (accepted resource, key string, no *problem) {
	accepted, no = s.entitle(r, want)
	if no != nil {
		return accepted, "", no
	}
	accepted.viewing, accepted.carried = viewingOf(r.URL.Query(), ""), make(chan struct{})
	want.Holder, want.Viewing = s.asHolder(accepted.pass), accepted.viewing
	if want.Role == session.Publish {
		s.identifyPublisher(&want, r, accepted.pass)
	}
	terms.Remote = forwardedFor(r)
	key, no = s.enrol(w, r, &accepted, func() (session.ID, *session.Refusal) {
		return s.endpoint.Admit(r.Context(), want, terms)
	})
	return accepted, key, no
}

// forwardedFor returns the viewer's address if a proxy on this machine names it, by which its site and its
// neighbours are known. Only the last entry is the proxy's own word.
func forwardedFor(r *http.Request) netip.AddrPort {
	entries := strings.Split(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",")
	last := strings.TrimSpace(entries[len(entries)-1])
	viewer, err := netip.ParseAddr(last)
	if withPort, bad := netip.ParseAddrPort(last); bad == nil { // as some proxies write it
		viewer, err = withPort.Addr(), nil
	}
	if err != nil || !isProxy(addressOf(r.RemoteAddr)) {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(viewer.Unmap().WithZone(""), 0)
}

// termsFor returns the terms for a viewer that can decode the listed codecs, or all if it lists none.
func termsFor(codecs string) (session.Terms, *problem) {
	terms, listed := session.WebSocketTerms(), strings.Split(strings.ToUpper(codecs), ",")
	for codec := range media.Codec(media.Codecs) {
		if codecs != "" && !slices.Contains(listed, codec.String()) {
			terms.Formats[codec] = session.Format{}
		}
	}
	if terms.Formats == [media.Codecs]session.Format{} {
		return terms, refuse(http.StatusBadRequest, "codecs lists neither vp8 nor h264; the player needs a decoder for one of them")
	}
	return terms, nil
}

// greet upgrades the connection, and sends its first message. If it fails, it has answered or closed.
func greet(w http.ResponseWriter, r *http.Request, greeting whip.Greeting) (transport.WebSocket, error) {
	// Any origin may call, as on the rest of the API.
	messages, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{whip.Subprotocol}, InsecureSkipVerify: true})
	if err != nil {
		return transport.WebSocket{}, err
	}
	socket := transport.WebSocket{Messages: messages, Conn: connOf(r)}
	text, _ := json.Marshal(greeting) // it is only strings and a number
	ctx, cancel := context.WithTimeout(context.Background(), requestLimit)
	defer cancel()
	if err = messages.Write(ctx, websocket.MessageText, text); err != nil {
		socket.Close()
	}
	return socket, err
}
