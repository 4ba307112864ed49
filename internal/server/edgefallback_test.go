package server_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

// moored starts a cluster with the cameras "mast" and "quay", and an edge of one relay that may pull both.
func moored(t *testing.T) (f *firm, shore relay, ship *edgeSite) {
	f = alone(t)
	shore = f.shore()
	f.publish(shore, "mast", footage.Pipeline())
	f.publish(shore, "quay", footage.Pipeline())
	return f, shore, f.edge(token.Grant{Edge: "ship", Watch: []string{"mast", "quay"}, Publish: []string{"deck"}}, shore.url, 1)
}

// watchAboard watches from the edge, and has a token with which to fall back on a relay of the cluster.
func (e *edgeSite) watchAboard(camera string, shore relay, forShore string) *viewer {
	v := e.watch(e.relays[0], camera, client.WatchConfig{Token: e.crew(), Fallback: client.Fallback{Relays: []string{shore.url}, Token: forShore}})
	v.await("video from the edge", sentBy(e.relays[0]))
	return v
}

func sentBy(r relay) func(client.Frame) bool {
	return func(frame client.Frame) bool { return frame.Relay == r.url }
}

func TestThoseOnSiteFallBackOnTheClusterWhenTheirEdgeFails(t *testing.T) {
	f, shore, ship := moored(t)
	aboard, edge := ship.watchAboard("mast", shore, f.token(watching("*"))), ship.relays[0]
	host := f.witness(nil)
	edge.Close()
	failed := time.Now()
	eventually(t, "a frame from the cluster", func() bool { return slices.ContainsFunc(aboard.got(), sentBy(shore)) })
	if took := time.Since(failed); took-host.lost(failed) > failover {
		t.Errorf("its first frame from the cluster came %v after the edge had failed", took)
	}
	aboard.await("video from the cluster", sentBy(shore))
	frames := aboard.got()
	if first := frames[slices.IndexFunc(frames, sentBy(shore))]; first.Reached.Sub(failed) > failover {
		t.Errorf("its first frame from the cluster was captured %v after the edge had failed", first.Reached.Sub(failed))
	}
	if s := aboard.Stats(); !s.FellBack || s.Relay != shore.url || !strings.Contains(s.Why, "the edge has failed") {
		t.Errorf("its stats are %+v", s)
	}

	if err := aboard.Hop("quay"); err != nil {
		t.Fatal(err)
	}
	aboard.await("the other camera", func(frame client.Frame) bool { return frame.Camera == "quay" })
	back := ship.start(server.Config{Listen: edge.Addrs().HTTP, Upstream: []string{shore.url}, EdgeToken: ship.credential, StateDir: t.TempDir()})
	aboard.await("that camera from the edge", func(frame client.Frame) bool { return frame.Camera == "quay" && frame.Relay == back.url })
	eventually(t, "it has left the cluster", func() bool { return !aboard.Stats().FellBack })

	aboard.Close()
	frames = aboard.got()
	for i, frame := range frames[1:] {
		before := frames[i]
		if frame.Relay != before.Relay && (!frame.Keyframe || frame.Session == before.Session) {
			t.Errorf("frame %d is the first from %s, and is no keyframe of a new session", i+1, frame.Relay)
		}
		if frame.Camera == before.Camera && int32(frame.Timestamp-before.Timestamp) <= 0 {
			t.Errorf("frame %d is no later than the one before", i+1)
		}
	}
}

func TestFallingBackOpensOnlyWhatTheTokenForTheClusterDoes(t *testing.T) {
	f, shore, ship := moored(t)
	ship.publish("deck")
	refused := map[string]*viewer{
		"no token":             ship.watchAboard("mast", shore, ""),
		"a token for the edge": ship.watchAboard("mast", shore, ship.crew()),
		"another camera's":     ship.watchAboard("mast", shore, f.token(watching("quay"))),
	}
	local := ship.watchAboard("deck", shore, f.token(watching("*")))
	ship.relays[0].Close()
	for what, v := range refused {
		eventually(t, "a refusal of "+what, func() bool { return strings.Contains(v.Stats().Why, client.ErrRefused.Error()) })
		if slices.ContainsFunc(v.got(), sentBy(shore)) || v.Err() != nil {
			t.Errorf("with %s it has had video from the cluster, or no longer waits for its edge: %v", what, v.Err())
		}
	}
	eventually(t, "word that the edge's camera is out of reach", func() bool {
		s := local.Stats()
		return s.Relay == shore.url && strings.Contains(s.Why, "its own cameras cannot be seen")
	})

	renewed := refused["another camera's"]
	if err := renewed.RenewFallback(t.Context(), f.token(watching("mast"))); err != nil {
		t.Fatal(err)
	}
	renewed.await("video by the new token", sentBy(shore))
	if err := renewed.RenewFallback(t.Context(), ship.crew()); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a token for the edge renewed a session in the cluster: %v", err)
	}
}

func TestAViewerThatItsEdgeRefusesDoesNotFallBack(t *testing.T) {
	f, shore, ship := moored(t)
	narrow := f.token(token.Grant{At: "ship", Watch: []string{"quay"}})
	v := ship.watch(ship.relays[0], "mast", client.WatchConfig{Token: narrow, Fallback: client.Fallback{Relays: []string{shore.url}, Token: f.token(watching("*"))}})
	eventually(t, "a refusal", func() bool { return errors.Is(v.Err(), client.ErrRefused) })
	<-v.Done()
}

func TestOnlyAnEdgesListNamesItsUpstream(t *testing.T) {
	f, shore, ship := moored(t)
	type list struct{ Upstream []string }
	if got := get[list](ship.relays[0].url+"/api/cameras", ship.crew()).Upstream; !slices.Equal(got, []string{shore.url}) {
		t.Errorf("the edge names %q", got)
	}
	if got := call(http.MethodGet, shore.url+"/api/cameras", f.token(watching("*")), ""); strings.Contains(got.body, "upstream") {
		t.Errorf("the cluster says %s", got.body)
	}
}
