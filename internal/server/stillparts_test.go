package server_test

import (
	"net/http"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestAStillComesInPartsThroughAProxyThatLimitsBodies(t *testing.T) {
	f := newFirm(t)
	shore, network := f.shore(), new(http.Transport)
	defer network.CloseIdleConnections()
	proxy := roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.ContentLength > 64<<10 {
			r.Body.Close()
			return &http.Response{StatusCode: http.StatusRequestEntityTooLarge, Body: http.NoBody}, nil
		}
		return network.RoundTrip(r)
	})
	p := f.photographBy(client.Network{HTTP: proxy}, shore, 150_000)
	ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"drone"}}, shore.url, 1)
	ashore, crew := f.token(watching("drone")), ship.crew()
	_, path := f.frameOf(shore)
	ship.awaitList(true, "drone")
	for url, bearer := range map[string]string{shore.url: ashore, ship.relays[0].url: crew} {
		if got := call("GET", url+path, bearer, ""); got.StatusCode != http.StatusOK || got.body != string(*p.last.Load()) {
			t.Errorf("%s, with %d bytes: %.100q", got.Status, len(got.body), got.body)
		}
	}
}
