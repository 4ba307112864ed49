package server_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

func (f *firm) twoRelays() (first, second relay) {
	first = f.start(server.Config{BusListen: "127.0.0.1:0"})
	second = f.start(server.Config{BusListen: "127.0.0.1:0", BusRoutes: []string{first.Addrs().Bus}})
	for _, r := range f.relays {
		eventually(f.T, "the relays find each other", func() bool {
			relays := f.overview(r).Relays
			return len(relays) == 2 && relays[0].Ready && relays[1].Ready
		})
	}
	return first, second
}

func aliasOf(r relay) string { return strings.Replace(r.url, "127.0.0.1", "localhost", 1) }

// onlyAliases is a network on which no relay is reached by its own name.
func onlyAliases(t *testing.T) client.Network {
	transport := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if !strings.HasPrefix(address, "localhost:") {
			return nil, errors.New("no such host")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	t.Cleanup(transport.CloseIdleConnections)
	return client.Network{HTTP: transport}
}

func TestClientsThatKnowTheRelaysByOtherNamesAreHandedOver(t *testing.T) {
	f := newFirm(t)
	first, second := f.twoRelays()
	aliases := []string{aliasOf(first), aliasOf(second)}
	publisher := testkit.Must(footage.Pipeline().Camera(0).Publish(client.PublishConfig{
		Relays: aliases, Camera: "drone", Token: f.token(token.Everything), Network: onlyAliases(t),
	}))
	defer publisher.Close()
	f.awaitListed(first, "drone")
	var viewers []*client.Viewer
	for _, carrier := range []client.Carrier{client.UDP, client.WebSocket} {
		v := testkit.Must(client.Watch(client.WatchConfig{
			Relays: aliases, Camera: "drone", Token: f.token(token.Everything), Network: onlyAliases(t), Carrier: carrier, OnFrame: func(client.Frame) {},
		}))
		defer v.Close()
		viewers = append(viewers, v)
	}
	eventually(t, "all have a standby", func() bool {
		return publisher.Stats().Standby != "" && viewers[0].Stats().Standby != "" && viewers[1].Stats().Standby != ""
	})
	leaving := first
	if publisher.Stats().Relay == aliasOf(second) {
		leaving = second
	}
	began := time.Now()
	waysToStop["drained"](leaving)
	if took := time.Since(began); took > 20*time.Second {
		t.Errorf("the drain took %v, and so ran to its limit", took)
	}
}

// A balancer sends each request to any relay.
func TestASessionIsRenewedAndEndedAtAnyRelay(t *testing.T) {
	f := newFirm(t)
	home, other := f.twoRelays()
	f.publish(home, "drone", footage.Pipeline())
	forOne := func(minutes time.Duration) string {
		return testkit.Must(f.signer.Sign("ada", token.Grant{Watch: []string{"drone"}, Sessions: 1}, time.Now().Add(minutes*time.Minute)))
	}
	open := func(bearer string) response {
		return call("POST", home.url+"/whep/drone?insist=1", bearer, offer("player"))
	}
	old, renewed := forOne(10), forOne(11)
	path := open(old).Header.Get("Location")
	for _, step := range []struct {
		rule string
		got  response
		want int
	}{
		{"a forged token is refused", call("PATCH", other.url+path, "forged", ""), http.StatusUnauthorized},
		{"a good one is taken", call("PATCH", other.url+path, renewed, ""), http.StatusNoContent},
		{"by the session's own relay", open(renewed), http.StatusTooManyRequests},
		{"candidates are no error", call("PATCH", other.url+path, "", "a=end-of-candidates", "Content-Type", "application/trickle-ice-sdpfrag"), http.StatusNoContent},
		{"nothing is passed on twice", call("DELETE", other.url+path+"?passed=1", "", ""), http.StatusNotFound},
		{"it is ended", call("DELETE", other.url+path, "", ""), http.StatusOK},
		{"at its own relay", call("PATCH", home.url+path, renewed, ""), http.StatusNotFound},
		{"as the other then says too", call("PATCH", other.url+path, renewed, ""), http.StatusNotFound},
	} {
		if step.got.StatusCode != step.want {
			t.Errorf("%s: got %d, want %d", step.rule, step.got.StatusCode, step.want)
		}
	}
}

func TestARenewalIsNotPassedOnToAStrangerAtADeadRelaysAddress(t *testing.T) {
	f := newFirm(t)
	home, other := f.twoRelays()
	f.publish(home, "drone", footage.Pipeline())
	bearer := f.token(watching("drone"))
	path := call("POST", home.url+"/whep/drone?insist=1", bearer, offer("player")).Header.Get("Location")
	home.Close()
	var shown atomic.Bool
	stranger := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.Header.Get("Authorization"), bearer) {
			shown.Store(true)
		}
	}))
	stranger.Listener.Close()
	var err error
	if stranger.Listener, err = net.Listen("tcp", home.Addrs().HTTP); err != nil {
		t.Skipf("the port has been taken: %v", err)
	}
	stranger.Start()
	defer stranger.Close()
	if got := call("PATCH", other.url+path, bearer, ""); got.StatusCode < http.StatusBadRequest || shown.Load() {
		t.Errorf("got %d; the stranger saw the token: %v", got.StatusCode, shown.Load())
	}
}

// A relay behind a NAT or in a container may call itself by an address that is somebody else's for the client.
func TestALoneRelaysOwnNameIsNeverDialled(t *testing.T) {
	f := newFirm(t)
	var asked atomic.Bool
	stranger := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			asked.Store(true)
		}
	}))
	defer stranger.Close()
	r := f.start(server.Config{URL: stranger.URL})
	r.url = "http://" + r.Addrs().HTTP
	publisher := f.publish(r, "drone", footage.Pipeline())
	v := f.watch(r, "drone", client.WatchConfig{})
	v.awaitVideo()
	if err := errors.Join(v.Renew(t.Context(), f.token(watching("drone"))), publisher.Renew(t.Context(), f.token(token.Everything))); err != nil {
		t.Error(err)
	}
	v.awaitSameSession()
	r.Close()
	eventually(t, "the viewer looks for another relay", func() bool { return v.Stats().Relay == "" })
	if time.Sleep(2 * time.Second); asked.Load() {
		t.Error("a token went to the name that the relay gave itself")
	}
}

func TestRequestsWithNoTokenDoNotUseUpWhatRenewalsMayHavePassedOn(t *testing.T) {
	f := newFirm(t)
	home, other := f.twoRelays()
	f.publish(home, "drone", footage.Pipeline())
	bearer := f.token(watching("drone"))
	open := func() string {
		return other.url + call("POST", home.url+"/whep/drone?insist=1", bearer, offer("player")).Header.Get("Location")
	}
	ended := open()
	for n := 0; n < 5000 && call("DELETE", ended, "", "").StatusCode != http.StatusServiceUnavailable; n++ {
	}
	live := open()
	for range 20 {
		if got := call("PATCH", live, bearer, ""); got.StatusCode == http.StatusServiceUnavailable {
			t.Fatal(got.body)
		}
	}
}
