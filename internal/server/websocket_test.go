package server_test

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/transport/whip"
	"github.com/steadycast/steadycast/lab/footage"
)

// openAsAPage opens a WebSocket with no header but its subprotocols, and returns its greeting.
func (f *firm) openAsAPage(url, bearer string) (socket *websocket.Conn, greeting whip.Greeting) {
	socket, _, err := websocket.Dial(f.Context(), url, &websocket.DialOptions{
		Subprotocols: []string{whip.Subprotocol, "bearer." + bearer}, HTTPHeader: http.Header{"Origin": {"https://elsewhere.example"}},
	})
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { socket.CloseNow() })
	kind, text, err := socket.Read(f.Context())
	if err != nil || kind != websocket.MessageText || json.Unmarshal(text, &greeting) != nil || socket.Subprotocol() != whip.Subprotocol {
		f.Fatalf("the first message on %q was %v %q: %v", socket.Subprotocol(), kind, text, err)
	}
	return socket, greeting
}

// awaitClosed reads until the relay closes a WebSocket.
func (f *firm) awaitClosed(socket *websocket.Conn) {
	for {
		if _, _, err := socket.Read(f.Context()); err != nil {
			return
		}
	}
}

func TestAWebSocketsGreetingSaysWhatAnOffersStatusWould(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	limited := watching("drone")
	limited.Sessions = 1
	once := f.token(limited)
	for _, tc := range []struct {
		rule, path, token string
		want              int
	}{
		{"a good token", "drone?codecs=vp8", once, http.StatusCreated},
		{"it counts toward the token's sessions", "drone", once, http.StatusTooManyRequests},
		{"a bad token", "drone", "nonsense", http.StatusUnauthorized},
		{"another camera's token", "mast", f.token(watching("drone")), http.StatusForbidden},
		{"no codec of ours", "drone?codecs=av1", f.token(watching("drone")), http.StatusBadRequest},
	} {
		socket, greeting := f.openAsAPage(r.url+"/watch/"+tc.path, tc.token)
		if accepted := tc.want == http.StatusCreated; greeting.Status != tc.want || (greeting.Problem == nil) != accepted {
			t.Errorf("%s: got %d %+v, want %d", tc.rule, greeting.Status, greeting.Problem, tc.want)
		} else if !accepted {
			f.awaitClosed(socket)
		}
	}
	if got := call("GET", r.url+"/watch/drone", once, "").StatusCode; got != http.StatusUpgradeRequired {
		t.Errorf("a plain request got %d", got)
	}
}

func TestAWebSocketAndItsSessionEndTogether(t *testing.T) {
	f := newFirm(t)
	r, bearer := f.lone(), f.token(watching("drone"))
	for name, end := range map[string]func(socket *websocket.Conn, session string){
		"closed":  func(s *websocket.Conn, _ string) { s.CloseNow() },
		"deleted": func(_ *websocket.Conn, session string) { call("DELETE", session, "", "") },
		"text":    func(s *websocket.Conn, _ string) { s.Write(f.Context(), websocket.MessageText, []byte("hello")) },
		"huge":    func(s *websocket.Conn, _ string) { s.Write(f.Context(), websocket.MessageBinary, make([]byte, 4096)) },
	} {
		socket, greeting := f.openAsAPage(r.url+"/watch/drone", bearer)
		session := r.url + greeting.Session
		renewed := func() bool { return call("PATCH", session, bearer, "").StatusCode == http.StatusNoContent }
		if !renewed() {
			t.Fatal("an open session's token could not be renewed")
		}
		end(socket, session)
		f.awaitClosed(socket)
		eventually(t, name+": the session is gone", func() bool { return !renewed() })
	}
}

func TestVideoOnAWebSocketDecodes(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	f.publish(r, "drone", footage.Pipeline())
	v := f.watch(r, "drone", client.WatchConfig{Carrier: client.WebSocket})
	v.await("a higher layer", func(frame client.Frame) bool { return frame.Layer > 0 })
	if err := v.Renew(t.Context(), f.token(watching("*"))); err != nil {
		t.Error(err)
	}
	v.awaitSameSession()
	decodes(t, v.got())
}

func TestAViewerThatFloodsItsWebSocketOnlyHoldsUpItself(t *testing.T) {
	f := newFirm(t)
	socket, _ := f.openAsAPage(f.lone().url+"/watch/drone", f.token(watching("drone")))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	const buffers = 16 << 20 // more than the two kernels hold between them
	for sent, report := 0, append([]byte{0x80, 201}, make([]byte, 2000)...); socket.Write(ctx, websocket.MessageBinary, report) == nil; sent += len(report) {
		if sent > buffers {
			t.Fatal("the relay read a flood as fast as it came")
		}
	}
}
