package server_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/transport/whip"
	"github.com/steadycast/steadycast/lab/footage"
)

// It is no redirect, though it names another relay: the operator must still read that this one is full.
func TestARefusalThatNamesARelayWithASeatIsLogged(t *testing.T) {
	f := newFirm(t)
	full := f.start(server.Config{BusListen: "127.0.0.1:0", Capacity: 1})
	f.publish(full, "drone", footage.Pipeline())
	f.watch(full, "drone", client.WatchConfig{}).awaitVideo()
	other := f.start(server.Config{BusListen: "127.0.0.1:0", BusRoutes: []string{full.Addrs().Bus}})
	logged := func() int { return strings.Count(f.log.String(), "this relay is full") }
	// The log has a budget, which the refusals before that one may have spent.
	eventually(t, "a refusal names the other relay, and is logged", func() bool {
		before := logged()
		got := call("POST", full.url+"/whep/drone?steered=1&insist=1", f.token(watching("drone")), offer("player"))
		var problem whip.Problem
		_ = json.Unmarshal([]byte(got.body), &problem) // an answer is SDP
		return got.StatusCode == http.StatusServiceUnavailable && string(problem.Relay) == other.url && logged() > before
	})
}
