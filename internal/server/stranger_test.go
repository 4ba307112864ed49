package server_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/testkit"
	"github.com/steadycast/steadycast/lab/footage"
)

// webServer is no relay, and answers everything with one status.
func webServer(t *testing.T, status int) string {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "hello", status) }))
	t.Cleanup(s.Close)
	return s.URL
}

// unreachedOf starts a relay without NATS, and returns a way to ask which peers its list names.
func (f *firm) unreachedOf(t *testing.T, peers ...string) func() []string {
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { silent.Close() })
	r := f.start(server.Config{NATS: []string{silent.Addr().String()}, Peers: peers})
	return func() []string {
		return get[struct{ Unreached []string }](r.url+"/api/cameras", f.token(watching("*"))).Unreached
	}
}

func TestAListDoesNotSendClientsToAnotherWebServer(t *testing.T) {
	f := newFirm(t)
	proxy := webServer(t, http.StatusBadGateway)
	named := f.unreachedOf(t, webServer(t, http.StatusNotFound), webServer(t, http.StatusOK), proxy)
	eventually(t, "only the proxy, which may hide a relay, is named", func() bool { return slices.Equal(named(), []string{proxy}) })
}

func TestAListDoesNotSendClientsToAWebServerThatRefusesTheRelay(t *testing.T) {
	f := newFirm(t)
	const dead = "http://127.0.0.1:1"
	stranger := webServer(t, http.StatusForbidden)
	named := f.unreachedOf(t, stranger, dead)
	eventually(t, "the dead peer is named", func() bool { return slices.Contains(named(), dead) })
	if slices.Contains(named(), stranger) {
		t.Error("clients are sent there")
	}
}

func TestARouteDoesNotSendAPublisherToAnotherWebServer(t *testing.T) {
	f := newFirm(t)
	var called atomic.Bool
	stranger := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/whip/") && r.Header.Get("Authorization") != "" {
			called.Store(true)
		}
		http.NotFound(w, r)
	}))
	defer stranger.Close()
	f.publish(f.start(server.Config{BusListen: "127.0.0.1:0", Peers: []string{stranger.URL}}), "drone", footage.Pipeline())
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if called.Load() {
			t.Fatal("it is sent the publisher's token")
		}
	}
}

// So does a proxy whose relay is starting, or is cut off from it.
func TestARouteDoesNotSendAPublisherToAWebServerThatOnlyFails(t *testing.T) {
	if testkit.KnownBug(t, `it is sent the publisher's token`) {
		return
	}
	f := newFirm(t)
	var called atomic.Bool
	stranger := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/whip/") && r.Header.Get("Authorization") != "" {
			called.Store(true)
		}
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer stranger.Close()
	f.publish(f.start(server.Config{BusListen: "127.0.0.1:0", Peers: []string{stranger.URL}}), "drone", footage.Pipeline())
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if called.Load() {
			t.Fatal("it is sent the publisher's token")
		}
	}
}

func TestAWebServerThatIsKnownForOneGetsNoCredentialsOfTheCluster(t *testing.T) {
	f := newFirm(t)
	var given atomic.Int64
	stranger := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			given.Store(time.Now().UnixNano())
		}
		http.NotFound(w, r)
	}))
	t.Cleanup(stranger.Close)
	named, began := f.unreachedOf(t, stranger.URL), time.Now()
	eventually(t, "it gets none for seconds on end", func() bool {
		named()
		return min(time.Since(began), time.Since(time.Unix(0, given.Load()))) > 4*time.Second
	})
}
