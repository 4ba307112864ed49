package server_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
)

// A still is paced from 100 kbps upward on a link whose room is not known, so one that is in no hurry has been paced.
// Its camera has just sent another, and so adds no slow start of its own.
func TestAStillIsPacedOnAnEdgesLinkWhileThatCarriesVideo(t *testing.T) {
	f := newFirm(t)
	shore := f.shore()
	p := f.photograph(shore, 100_000)
	ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"drone"}}, shore.url, 1)
	ashore, crew := f.token(watching("drone")), ship.crew()
	_, path := f.frameOf(shore)
	ship.watch(ship.relays[0], "drone", client.WatchConfig{Token: ship.crew()}).awaitVideo()
	call("GET", shore.url+path, ashore, "")
	asked := time.Now()
	if got := call("GET", ship.relays[0].url+path, crew, ""); got.StatusCode != http.StatusOK || got.body != string(*p.last.Load()) {
		t.Fatalf("%s, with %d bytes", got.Status, len(got.body))
	}
	if took := time.Since(asked); took < time.Second {
		t.Errorf("it crossed in %v", took)
	}
}

func TestAStillIsPacedOnAnEdgesLinkThoughItsRelaySendsNoVideoThere(t *testing.T) {
	f := newFirm(t)
	shore := f.shore()
	p := f.photograph(shore, 500_000)
	ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"drone"}}, shore.url, 1)
	ashore, crew := f.token(watching("drone")), ship.crew()
	_, path := f.frameOf(shore)
	ship.awaitList(true, "drone")
	call("GET", shore.url+path, ashore, "")
	for range 8 { // a busy host may slow some
		asked := time.Now()
		if got := call("GET", ship.relays[0].url+path, crew, ""); got.StatusCode != http.StatusOK || got.body != string(*p.last.Load()) {
			t.Fatalf("%s, with %d bytes", got.Status, len(got.body))
		}
		if took := time.Since(asked); took < 3*time.Second/2 {
			t.Fatalf("it crossed at once, in %v", took)
		}
	}
}

// The edge has two names for the cluster. The first falls silent as it is asked for the still.
func TestAStillAtAnEdgeLeavesARelayThatHasStoppedAnswering(t *testing.T) {
	f := newFirm(t)
	shore := f.shore()
	f.photograph(shore, 1000)
	ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"drone"}}, shore.url, 0)
	crew := ship.crew()
	_, path := f.frameOf(shore)
	var paused atomic.Bool
	network := new(http.Transport)
	defer network.CloseIdleConnections()
	pausing := roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.URL.Hostname() == "127.0.0.1" && (strings.HasPrefix(r.URL.Path, "/edge/still/") || paused.Load()) {
			paused.Store(true)
			<-r.Context().Done()
			return nil, r.Context().Err()
		}
		return network.RoundTrip(r)
	})
	aboard := ship.start(server.Config{
		Upstream: []string{shore.url, strings.Replace(shore.url, "127.0.0.1", "localhost", 1)}, EdgeToken: ship.credential, StateDir: ship.disks, Lab: server.Lab{HTTP: pausing},
	})
	ship.awaitList(true, "drone")
	if got := call("GET", aboard.url+path, crew, ""); got.StatusCode != http.StatusOK || !paused.Load() {
		t.Errorf("%s %.100s; the first was asked: %v", got.Status, got.body, paused.Load())
	}
}
