package server_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/transport/whip"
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

// These look like proxies to the relay, which therefore names them.
func TestAListDrawsNoTokenToAnotherWebServer(t *testing.T) {
	f := newFirm(t)
	var peers []string
	var asked sync.Map
	for _, status := range []int{http.StatusOK, http.StatusForbidden, http.StatusNotFound, http.StatusBadGateway} {
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") != "" {
				t.Errorf("one that answers %d is sent a token", status)
			}
			if r.URL.Query().Has("limit") {
				w.WriteHeader(http.StatusBadGateway)
				return
			}
			http.Error(w, "hello", status)
		}))
		t.Cleanup(s.Close)
		peers = append(peers, s.URL)
	}
	named := f.unreachedOf(t, peers...)
	eventually(t, "each is named, since its relay is unaccounted for", func() bool { return len(named()) == len(peers) })
	network := client.Network{HTTP: &http.Transport{DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
		asked.Store("http://"+address, true)
		return net.Dial(network, address)
	}}}
	network.Cameras(t.Context(), f.relays[0].url, f.token(watching("*")))
	for _, peer := range peers {
		if _, ok := asked.Load(peer); !ok {
			t.Errorf("the client never tried %s", peer)
		}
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

// snoop is a web server that is no relay, and notes whether it is shown a token where that counts. It drops the requests for which it is absent.
func snoop(t *testing.T, address string, absent, counts func(*http.Request) bool) *atomic.Bool {
	shown := new(atomic.Bool)
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" && counts(r) {
			shown.Store(true)
		}
		if absent(r) {
			panic(http.ErrAbortHandler)
		}
		http.NotFound(w, r)
	}))
	s.Listener.Close()
	eventually(t, "the address is free", func() bool {
		var err error
		s.Listener, err = net.Listen("tcp", address)
		return err == nil
	})
	s.Start()
	t.Cleanup(s.Close)
	return shown
}

func TestARelayThatStartsSendsNoCredentialsBeforeItsFirstLook(t *testing.T) {
	f := newFirm(t)
	const stranger = "http://127.0.0.1:1"
	var shown atomic.Bool
	var looks atomic.Int32
	c := server.Config{BusListen: "127.0.0.1:0", Peers: []string{stranger}}
	c.Lab.HTTP = roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.Header.Get("Authorization") != "" {
			shown.Store(true)
		} else if looks.Add(1) == 1 {
			time.Sleep(500 * time.Millisecond) // it is some way off
		}
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody, Request: r}, nil
	})
	f.start(c)
	eventually(t, "the relay has wanted it more than once", func() bool { return looks.Load() > 2 })
	if shown.Load() {
		t.Error("it is sent the cluster's credentials")
	}
}

func TestAClientThatKnewADeadRelayTakesNoTokenToItsAddress(t *testing.T) {
	f := newFirm(t)
	first, second := f.twoRelays()
	publisher := f.publish(first, "drone", footage.Pipeline())
	eventually(t, "a standby", func() bool { return publisher.Stats().Standby != "" })
	_, dead := around([]relay{first, second}, publisher.Stats().Relay)
	dead.Close()
	never := func(*http.Request) bool { return false }
	shown := snoop(t, dead.Addrs().HTTP, never, func(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/whip/") })
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if shown.Load() {
			t.Fatal("it is sent the publisher's token")
		}
	}
}

func TestAWebServerThatHasJustTakenAPeersAddressGetsNoCredentialsOfTheCluster(t *testing.T) {
	f := newFirm(t)
	home, dead := f.twoRelays()
	dead.Close()
	look := func(r *http.Request) bool { return r.URL.Path == "/api/cameras" } // it comes just after one, whenever that is
	shown := snoop(t, dead.Addrs().HTTP, look, func(*http.Request) bool { return true })
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if f.overview(home); shown.Load() {
			t.Fatal("it is sent the cluster's credentials")
		}
	}
}

func TestAServerThatForwardsChallengesToALiveRelayGetsNoToken(t *testing.T) {
	f := newFirm(t)
	live, dead := f.twoRelays()
	for name, given := range map[string]relay{"drone": live, "crane": dead} {
		publisher, v := f.publish(given, name, footage.Pipeline()), f.watch(given, name, client.WatchConfig{})
		eventually(t, "standbys", func() bool { return publisher.Stats().Standby != "" && v.Stats().Standby != "" })
	}
	dead.Close()
	var challenges atomic.Int32
	forward := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(live.url)))
	mock := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			t.Errorf("it is sent a token with %s %.6s", r.Method, r.URL.Path)
		}
		if r.URL.Path == whip.ProofPath {
			challenges.Add(1)
		}
		forward.ServeHTTP(w, r)
	}))
	mock.Listener.Close()
	eventually(t, "the address is free", func() bool {
		var err error
		mock.Listener, err = net.Listen("tcp", dead.Addrs().HTTP)
		return err == nil
	})
	mock.Start()
	defer mock.Close()
	eventually(t, "it is challenged again and again", func() bool { return challenges.Load() >= 30 || t.Failed() })
}

func TestAStockClientsTokenIsRedirectedToPlainHTTPOnlyIfAllowed(t *testing.T) {
	f := newFirm(t)
	for allowed, want := range map[bool]int{false: http.StatusCreated, true: http.StatusTemporaryRedirect} {
		f.relays, f.plainHTTP = nil, allowed
		first, _ := f.twoRelays()
		_, other := around(f.relays, f.publish(first, "drone", footage.Pipeline()).Stats().Relay)
		f.awaitListed(other, "drone")
		if got := call("POST", other.url+"/whep/drone?token="+f.token(watching("*")), "", offer("player")); got.StatusCode != want {
			t.Errorf("allowed %v: got %d, want %d", allowed, got.StatusCode, want)
		}
	}
}

// A client takes the list for complete once all that it names have answered, unless it is told of more.
func TestAListThatLeavesAStrangerOutSaysThatItDoesNotKnowAll(t *testing.T) {
	f := newFirm(t)
	var status atomic.Int32
	status.Store(http.StatusBadGateway)
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(int(status.Load())) }))
	t.Cleanup(mock.Close)
	c := server.Config{BusListen: "127.0.0.1:0", Peers: []string{mock.URL}}
	near := f.start(c)
	c.BusRoutes = []string{near.Addrs().Bus}
	f.start(c)
	says := func(word string) bool {
		return strings.Contains(call("GET", near.url+"/api/cameras", f.token(watching("*")), "").body, word)
	}
	eventually(t, "it names what may be a proxy, and knows all", func() bool { return says(mock.URL) && !says("knows_all") })
	status.Store(http.StatusNotFound)
	eventually(t, "the stranger is left out", func() bool { return !says(mock.URL) })
	if !says(`"knows_all":false`) || !says(`"complete":false`) {
		t.Error("the list could pass for complete")
	}
}
