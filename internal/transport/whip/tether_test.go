package whip

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// The far end never answers the first bytes, which are a ClientHello or the request itself.
// Only a reset shows that the kernel holds nothing more of them to repeat.
func TestAnOfferThatIsGivenUpLeavesNoConnection(t *testing.T) {
	offers := map[string]func(context.Context, *Dialer, session.Address){
		"offer": func(ctx context.Context, d *Dialer, to session.Address) {
			d.Signal(ctx, to, session.Request{Role: session.Watch, Camera: "drone"}, "v=0")
		},
		"WebSocket": func(ctx context.Context, d *Dialer, to session.Address) {
			d.Upgrade(ctx, to, session.Request{Role: session.Watch, Camera: "drone"})
		},
	}
	for name, offer := range offers {
		for _, scheme := range []string{"https", "http"} {
			t.Run(name+" by "+scheme, func(t *testing.T) {
				listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
				defer listener.Close()
				listener.(*net.TCPListener).SetDeadline(time.Now().Add(patience))
				ctx, giveUp := context.WithCancel(t.Context())
				defer giveUp()
				go offer(ctx, NewDialer(nil, func(session.Request) string { return "" }), session.Address(scheme+"://"+listener.Addr().String()))
				var conn net.Conn
				for conn == nil { // on a busy host a join begins spare connections, which say nothing
					next := testkit.Must(listener.Accept())
					defer next.Close()
					next.SetDeadline(time.Now().Add(patience / 2))
					if _, err := next.Read(make([]byte, 1)); err == nil {
						conn = next
					}
				}
				giveUp()
				if _, err := io.Copy(io.Discard, conn); !errors.Is(err, syscall.ECONNRESET) {
					t.Errorf("the connection was not reset: %v", err)
				}
			})
		}
	}
}

func TestARequestThatIsGivenUpStopsRepeatingItsSYN(t *testing.T) {
	began, ended := make(chan struct{}), make(chan struct{})
	unanswered := tether(&http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		close(began)
		<-ctx.Done()
		close(ended)
		return nil, ctx.Err()
	}})
	ctx, giveUp := context.WithCancel(t.Context())
	go unanswered.RoundTrip(testkit.Must(http.NewRequestWithContext(ctx, http.MethodGet, "http://relay.example", nil)))
	<-began
	giveUp()
	select {
	case <-ended:
	case <-time.After(patience / 2):
		t.Error("its dial goes on")
	}
}

// The second request takes the first one's connection while its own dial is held up. The third gets the result of that dial.
func TestARequestThatIsGivenUpSparesAConnectionThatWasLentToAnother(t *testing.T) {
	came, answer := make(chan struct{}), map[string]chan struct{}{"/1": make(chan struct{}), "/2": make(chan struct{}), "/3": make(chan struct{})}
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		came <- struct{}{}
		select {
		case <-answer[r.URL.Path]:
		case <-r.Context().Done():
		}
	}))
	defer server.Close()
	dialling := make(chan chan struct{})
	lender := tether(&http.Transport{DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
		proceed := make(chan struct{})
		dialling <- proceed
		select {
		case <-proceed:
			return net.Dial(network, address)
		case <-t.Context().Done():
			return nil, t.Context().Err()
		}
	}})
	defer lender.CloseIdleConnections()
	post := func(ctx context.Context, path string) chan error {
		done := make(chan error, 1)
		go func() {
			response, err := lender.RoundTrip(testkit.Must(http.NewRequestWithContext(ctx, http.MethodPost, server.URL+path, nil)))
			if err == nil {
				response.Body.Close()
			}
			done <- err
		}()
		return done
	}
	post(t.Context(), "/1")
	close(<-dialling)
	<-came
	ctx, giveUp := context.WithCancel(t.Context())
	second := post(ctx, "/2")
	heldUp := <-dialling
	close(answer["/1"])
	<-came
	third := post(t.Context(), "/3")
	<-dialling
	close(heldUp)
	<-came
	giveUp()
	<-second
	time.Sleep(50 * time.Millisecond) // for a reset to be made, if one is
	close(answer["/3"])
	if err := <-third; err != nil {
		t.Errorf("the third request failed with the second: %v", err)
	}
}
