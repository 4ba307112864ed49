package server_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const pingAgain = time.Second

// pingOn reports whether a Ping on a subflow is answered, which it is on the session's first connection.
// It is repeated as a viewer's is, since a relay that is held up for session.StaleAfter drops its Pong.
func (f *firm) pingOn(subflow, first *websocket.Conn, stamp control.Stamp) bool {
	ctx, cancel := context.WithTimeout(f.Context(), 10*time.Second)
	defer cancel()
	ping := func() error {
		return subflow.Write(f.Context(), websocket.MessageBinary, control.Ping{Sent: stamp}.Append(nil))
	}
	go func() {
		for tick := time.Tick(pingAgain); ctx.Err() == nil; {
			select {
			case <-tick:
				_ = ping()
			case <-ctx.Done():
			}
		}
	}()
	err := ping()
	for err == nil {
		var datagram []byte
		_, datagram, err = first.Read(ctx)
		if kind, body, _ := control.Parse(datagram); kind == control.KindPong {
			if pong, _ := control.ParsePong(body); pong.Echo == stamp {
				return true
			}
		}
	}
	return false
}

func TestASubflowMustProveThatItIsTheSessions(t *testing.T) {
	f := newFirm(t)
	r, limited := f.lone(), watching("drone")
	limited.Sessions = 1
	bearer := f.token(limited)
	first, greeting := f.openAsAPage(r.url+"/watch/drone", bearer)
	for _, tc := range []struct {
		rule, path, token string
		want              int
	}{
		{"it does not count toward the token's sessions", greeting.Session, bearer, http.StatusCreated},
		{"the session's URL is not enough", greeting.Session, "nonsense", http.StatusUnauthorized},
		{"nor with another camera's token", greeting.Session, f.token(watching("mast")), http.StatusForbidden},
		{"nor is the token", "/session/unknown", bearer, http.StatusNotFound},
	} {
		switch subflow, answer := f.openAsAPage(r.url+tc.path, tc.token); {
		case answer.Status != tc.want:
			t.Errorf("%s: got %d, want %d", tc.rule, answer.Status, tc.want)
		case tc.want != http.StatusCreated:
			f.awaitClosed(subflow)
		case !f.pingOn(subflow, first, 7):
			t.Errorf("%s: a Ping on it went unanswered", tc.rule)
		}
	}
}

func TestSubflowsAreBoundedAndEndSinglyOrWithTheirSession(t *testing.T) {
	f := newFirm(t)
	r, bearer := f.lone(), f.token(watching("drone"))
	first, greeting := f.openAsAPage(r.url+"/watch/drone", bearer)
	var subflows []*websocket.Conn
	quickest := time.Hour
	for i := range control.Stamp(session.MaxSubflows) {
		subflow, _ := f.openAsAPage(r.url+greeting.Session, bearer)
		pinged := time.Now()
		if subflows = append(subflows, subflow); !f.pingOn(subflow, first, i+1) {
			t.Fatalf("subflow %d was not taken", i)
		}
		quickest = min(quickest, time.Since(pinged))
	}
	if quickest >= pingAgain {
		t.Error("no subflow's first Ping was answered")
	}
	oneTooMany, _ := f.openAsAPage(r.url+greeting.Session, bearer)
	f.awaitClosed(oneTooMany)

	subflows[0].CloseNow()
	if !f.pingOn(subflows[1], first, 100) {
		t.Fatal("the session ended with one of its subflows")
	}
	first.CloseNow()
	for _, subflow := range subflows {
		f.awaitClosed(subflow)
	}
}

func TestASubflowEndsWithTheTokenThatOpenedIt(t *testing.T) {
	f := newFirm(t)
	r, bearer := f.lone(), f.token(watching("drone"))
	first, greeting := f.openAsAPage(r.url+"/watch/drone", bearer)
	lasting, _ := f.openAsAPage(r.url+greeting.Session, bearer)
	brief, answer := f.openAsAPage(r.url+greeting.Session, testkit.Must(f.signer.Sign("visitor", watching("drone"), time.Now().Add(3*time.Second))))
	if answer.Status != http.StatusCreated {
		t.Fatalf("it was refused with %d", answer.Status)
	}
	ended, stamp := brief.CloseRead(t.Context()), control.Stamp(0)
	eventually(t, "the subflow ends", func() bool {
		gone := ended.Err() != nil
		if stamp++; !f.pingOn(lasting, first, stamp) {
			t.Fatal("the session, or its other subflow, has ended")
		}
		return gone
	})
}
