package server_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestAnEdgeDeniesACameraThatItLacksAndMayNotFetch(t *testing.T) {
	f := newFirm(t)
	ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"cam*"}, Publish: []string{"ship*"}}, f.shore().url, 1)
	eventually(t, "a player gets 404, and the reason", func() bool {
		answer := call("POST", ship.relays[0].url+"/whep/ship-crawler", ship.crew(), offer("player"))
		return answer.StatusCode == http.StatusNotFound && strings.Contains(answer.body, "at this edge")
	})
}
