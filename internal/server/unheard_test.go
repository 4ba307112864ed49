package server_test

import (
	"context"
	"slices"
	"testing"
	"time"

	natsd "github.com/nats-io/nats-server/v2/server"

	"github.com/steadycast/steadycast/internal/overview"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/testkit"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestAnOperatorSeesARelayThatHasDiedButNotOneThatHasLeft(t *testing.T) {
	f := newFirm(t)
	relays := f.cluster()
	signalled, signal := context.WithCancel(t.Context())
	signal()
	relays[1].Wait(signalled)
	relays[2].Close()
	eventually(t, "the dead one is shown with an error, and no figures", func() bool {
		seen := f.overview(relays[0]).Relays
		return len(seen) == 2 && slices.ContainsFunc(seen, func(r overview.Relay) bool {
			return string(r.Address) == relays[2].url && r.Error != "" && !r.Ready
		})
	})
}

func TestAnOperatorSeesTheWholeClusterWithoutNATS(t *testing.T) {
	f := newFirm(t)
	nats := testkit.Must(natsd.NewServer(&natsd.Options{Host: "127.0.0.1", Port: natsd.RANDOM_PORT, NoSigs: true}))
	defer nats.Shutdown()
	if nats.Start(); !nats.ReadyForConnections(time.Minute) {
		t.Fatal("NATS did not start")
	}
	c := server.Config{NATS: []string{nats.ClientURL()}}
	home, other := f.start(c), f.start(c)
	f.publish(home, "drone", footage.Pipeline())
	f.awaitListed(other, "drone")
	nats.Shutdown()
	time.Sleep(5 * time.Second) // for a peer counts as heard for 2.5 s
	eventually(t, "both are shown as isolated, and the camera too", func() bool {
		seen := f.overview(other)
		return len(seen.Relays) == 2 && seen.Relays[0].Isolated && seen.Relays[1].Isolated && len(seen.Cameras) == 1
	})
}
