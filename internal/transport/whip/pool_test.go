package whip

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// slowPeer is a relay whose TLS handshakes wait until turns is closed.
type slowPeer struct {
	*httptest.Server
	network    http.RoundTripper
	began      chan struct{}
	turns      chan struct{}
	handshakes atomic.Int64
}

func newSlowPeer(t *testing.T) *slowPeer {
	p := &slowPeer{Server: httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})), began: make(chan struct{}, 1000), turns: make(chan struct{})}
	p.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		p.handshakes.Add(1)
		p.began <- struct{}{}
		<-p.turns
		return nil, nil
	}}
	p.StartTLS()
	t.Cleanup(p.Close)
	network := TrustSecret(token.NewSecret(), false).ordinary(peerConnections)
	network.TLSClientConfig = p.Client().Transport.(*http.Transport).TLSClientConfig
	p.network = tether(network)
	return p
}

// ask makes so many requests at once, and returns how many were answered.
func (p *slowPeer) ask(ctx context.Context, n int) int {
	var answered atomic.Int64
	var all sync.WaitGroup
	for range n {
		all.Go(func() {
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, p.URL, nil)
			if response, err := p.network.RoundTrip(request); err == nil {
				response.Body.Close()
				answered.Add(1)
			}
		})
	}
	all.Wait()
	return int(answered.Load())
}

func TestBurstsOfRequestsToAPeerShareAFewConnections(t *testing.T) {
	p := newSlowPeer(t)
	close(p.turns)
	for range 3 {
		if answered := p.ask(t.Context(), 200); answered != 200 {
			t.Fatalf("%d of 200 were answered", answered)
		}
	}
	if n := p.handshakes.Load(); n > peerConnections {
		t.Errorf("they cost %d TLS handshakes", n)
	}
}

func TestRequestsThatGiveUpOnABusyPeerCostItNoFurtherHandshakes(t *testing.T) {
	p := newSlowPeer(t)
	ctx, giveUp := context.WithCancel(t.Context())
	go func() {
		for range peerConnections {
			<-p.began
		}
		giveUp()
	}()
	p.ask(ctx, peerConnections)
	close(p.turns)
	if answered, n := p.ask(t.Context(), 200), p.handshakes.Load(); answered != 200 || n > peerConnections {
		t.Errorf("%d of 200 were answered, for %d TLS handshakes", answered, n)
	}
}

func TestTransfersTakeNoneOfTheConnectionsToAPeer(t *testing.T) {
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Write([]byte("{}")); r.URL.Path == "/slow" {
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}
	}))
	t.Cleanup(peer.Close)
	d := NewDialer(TrustSecret(token.NewSecret(), false).Guard(nil), nil)
	for range 2 * peerConnections {
		response, err := d.Transfer(t.Context(), http.MethodGet, peer.URL+"/slow", "", http.Header{}, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if no := d.Get(t.Context(), session.Address(peer.URL), "/", "", &struct{}{}); no != nil {
			t.Fatal(no.Detail)
		}
	}
}

func TestAQuestionThatIsGivenUpKeepsItsConnectionToAPeer(t *testing.T) {
	var connections atomic.Int64
	asked, answer, idle := make(chan struct{}), make(chan struct{}), make(chan struct{}, 1)
	peer := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/late" {
			close(asked)
			<-answer
		}
		w.Write([]byte("{}"))
	}))
	peer.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	peer.Start()
	t.Cleanup(peer.Close)
	d := NewDialer(TrustSecret(token.NewSecret(), false).Guard(nil), nil)

	ctx, giveUp := context.WithCancel(httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{PutIdleConn: func(error) { idle <- struct{}{} }}))
	go func() {
		<-asked
		giveUp()
	}()
	no := d.Get(ctx, session.Address(peer.URL), "/late", "", &struct{}{})
	close(answer)
	if no == nil || no.Reason != session.Unreachable {
		t.Fatalf("the question that was given up came to %+v", no)
	}
	select {
	case <-idle:
	case <-time.After(2 * lateAnswer):
	}
	if no := d.Get(t.Context(), session.Address(peer.URL), "/", "", &struct{}{}); no != nil || connections.Load() != 1 {
		t.Errorf("the next came to %+v, and the two took %d connections", no, connections.Load())
	}
}
