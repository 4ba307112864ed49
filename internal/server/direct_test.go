package server_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/site"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	relays "github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/lab/footage"
)

// onlyByNATS keeps a relay from having any direct session, so that it hears its peers by NATS or not at all.
func onlyByNATS(c server.Config) server.Config {
	c.Lab.Tap = tapOnlyByNATS
	return c
}

func tapOnlyByNATS(shell session.Shell, build func(session.Shell) session.Server) session.Server {
	return refusesMesh{build(dialsNoMesh{shell})}
}

type refusesMesh struct{ session.Server }

func (r refusesMesh) Admit(now units.Instant, id session.ID, request session.Request) *session.Refusal {
	if relays.IsMesh(request) {
		return &session.Refusal{Reason: session.Busy}
	}
	return r.Server.Admit(now, id, request)
}

type dialsNoMesh struct{ session.Shell }

func (d dialsNoMesh) Dial(to session.Address, request session.Request) session.ID {
	id := d.Shell.Dial(to, request)
	if relays.IsMesh(request) {
		d.Close(id)
	}
	return id
}

func TestTheLossOfNATSChangesNothingThatAnOperatorSees(t *testing.T) {
	f := newFirm(t)
	stopNATS := f.threeOnNATS(server.Config{Admin: "127.0.0.1:0", Loops: 2, Lab: thinly})
	for _, r := range f.relays {
		r.awaitMetrics(t, "direct_peers 2")
	}
	stopNATS()
	time.Sleep(5 * time.Second) // for a peer counts as heard for 2.5 s
	for _, name := range oneOnEach(2) {
		f.publish(f.relays[0], name, footage.Pipeline())
	}
	for _, r := range f.relays {
		r.awaitMetrics(t, "bus_connected 0", "isolated 0", "peers 2", "direct_peers 2")
		eventually(t, "all is shown, and a missing camera is known to be", func() bool {
			seen := f.overview(r)
			return len(seen.Relays) == 3 && len(seen.Cameras) == 2 && f.playerGets(r, "crane") == http.StatusNotFound &&
				!slices.ContainsFunc(seen.Relays, func(r overview.Relay) bool { return r.Isolated })
		})
	}
}

func TestARelayThatRestartsWithoutNATSIsFoundByThoseThatKnewIt(t *testing.T) {
	f := newFirm(t)
	c := server.Config{Admin: "127.0.0.1:0", BusListen: "127.0.0.1:0"} // which no route joins
	first := f.start(c)
	f.start(server.Config{Admin: "127.0.0.1:0", Peers: []string{first.url}}).awaitMetrics(t, "peers 1")
	first.Close()
	c.Listen = first.Addrs().HTTP
	f.start(c).awaitMetrics(t, "peers 1", "direct_peers 1")
}

func TestASitesBudgetAddsUpOverTheLoopsOfTwoRelaysWithoutNATS(t *testing.T) {
	f, lodge := newFirm(t), site.Site{}
	// There is room for one viewer of the top layer alone, but not beside another.
	if err := lodge.UnmarshalText([]byte("lodge 127.0.0.0/8 5Mbps")); err != nil {
		t.Fatal(err)
	}
	c := server.Config{Admin: "127.0.0.1:0", BusListen: "127.0.0.1:0", Loops: 2, Lab: thinly, Sites: []site.Site{lodge}}
	c.Peers = []string{f.start(c).url}
	f.start(c)
	for loop, want := range [][media.MaxLayers]int{{0, 0, 1}, {0, 2, 0}} {
		r := f.relays[loop]
		name := homedAt(r, f.relays, 0)
		r.awaitMetrics(t, "ready 1", "peers 1")
		f.publish(r, name, footage.Pipeline())
		f.watch(r, name, client.WatchConfig{})
		eventually(t, "the viewers have their shares", func() bool { all := f.overview(r).Uplinks; return len(all) == 1 && all[0].Viewers == want })
	}
}
