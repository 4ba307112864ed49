package whip

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestATokenThatIsRenewedWhileAnOfferIsUnderWayIsUsed(t *testing.T) {
	for _, socket := range []bool{false, true} {
		for _, expired := range []bool{false, true} {
			var token atomic.Value
			token.Store("old")
			dialer := NewDialer(nil, func(session.Request) string { return token.Load().(string) })
			renewed := make(chan string, 1)
			relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodPatch {
					renewed <- r.Header.Get("Authorization")
					return
				}
				token.Store("new")
				dialer.Renew(r.Context())
				status, body := http.StatusCreated, `{"status": 201, "session": "/session/1"}`
				if expired {
					status, body = http.StatusUnauthorized, `{"status": 401, "error": "the token has expired"}`
				}
				if !socket {
					w.Header().Set("Location", "/session/1")
					w.WriteHeader(status)
					io.WriteString(w, body)
				} else if conn, err := websocket.Accept(w, r, nil); err == nil {
					defer conn.CloseNow()
					conn.Write(r.Context(), websocket.MessageText, []byte(body))
				}
			}))
			t.Cleanup(relay.Close)

			var no *session.Refusal
			if address, request := session.Address(relay.URL), (session.Request{Role: session.Watch, Camera: "drone"}); socket {
				opened, refusal := dialer.Upgrade(t.Context(), address, request)
				if no = refusal; no == nil {
					opened.Messages.CloseNow()
				}
			} else {
				_, no = dialer.Signal(t.Context(), address, request, "v=0")
			}
			if expired {
				if no == nil || no.Reason == session.Denied {
					t.Errorf("by WebSocket %v: the client holds a new token, and is told %+v", socket, no)
				}
				continue
			}
			select {
			case got := <-renewed:
				if got != "Bearer new" {
					t.Errorf("by WebSocket %v: the session was renewed with %q", socket, got)
				}
			case <-time.After(patience):
				t.Errorf("by WebSocket %v: the session was left to end with the old token", socket)
			}
		}
	}
}
