package server_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// A still is paced from 100 kbps upward on a link whose room is not known, so one that is in no hurry has been paced.
// Its camera has just sent another, and so adds no slow start of its own.
func TestAStillIsPacedOnAnEdgesLinkWhileThatCarriesVideo(t *testing.T) {
	f := newFirm(t)
	shore := f.shore()
	p := f.photograph(shore, 100_000)
	_, path := f.frameOf(shore)
	ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"drone"}}, shore.url, 1)
	ship.watch(ship.relays[0], "drone", client.WatchConfig{Token: ship.crew()}).awaitVideo()
	call("GET", shore.url+path, f.token(watching("drone")), "")
	asked := time.Now()
	if got := call("GET", ship.relays[0].url+path, ship.crew(), ""); got.StatusCode != http.StatusOK || got.body != string(*p.last.Load()) {
		t.Fatalf("%s, with %d bytes", got.Status, len(got.body))
	}
	if took := time.Since(asked); took < time.Second {
		t.Errorf("it crossed in %v", took)
	}
}
