package server_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestAnEdgeDeniesACameraOfItsSiteOnlyIfTheClusterLacksItToo(t *testing.T) {
	f := newFirm(t)
	shore := f.shore()
	f.publish(shore, "ship-spare", footage.Pipeline())
	f.awaitListed(shore, "ship-spare")
	ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"cam*"}, Publish: []string{"ship*"}}, shore.url, 1)
	eventually(t, "a player gets 404 for the one that is off", func() bool {
		return call("POST", ship.relays[0].url+"/whep/ship-crawler", ship.crew(), offer("player")).StatusCode == http.StatusNotFound
	})
	eventually(t, "and the reason for the one that is live ashore", func() bool {
		answer := call("POST", ship.relays[0].url+"/whep/ship-spare", ship.crew(), offer("player"))
		return answer.StatusCode == http.StatusServiceUnavailable && strings.Contains(answer.body, "is live elsewhere")
	})
}
