package server_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/footage"
)

// An edge names no relay of the cluster to its clients, since their tokens open only the edge.
func TestThoseOnSiteFallBackOnTheClusterWhenTheirEdgeFails(t *testing.T) {
	if t.Parallel(); testkit.KnownBug(t, `it has had nothing from the cluster`) {
		return
	}
	f := alone(t)
	shore := f.shore()
	f.publish(shore, "mast", footage.Pipeline())
	ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"mast"}}, shore.url, 1)
	aboard := ship.watch(ship.relays[0], "mast", client.WatchConfig{Token: ship.crew()})
	aboard.awaitVideo()
	ship.relays[0].Close()
	time.Sleep(failover)
	if frames := aboard.got(); string(frames[len(frames)-1].Relay) != shore.url {
		t.Error("it has had nothing from the cluster")
	}
}
