package server_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/still"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/lab/footage"
)

// edgeSite is an edge of a firm's cluster. It has the firm's keys, and a secret of its own.
type edgeSite struct {
	*firm
	name, credential, disks string
}

func (f *firm) edge(grant token.Grant, upstream string, relays int) *edgeSite {
	e := &edgeSite{alone(f.T), grant.Edge, filepath.Join(f.TempDir(), "edge.token"), f.TempDir()}
	e.signer, e.keys = f.signer, f.keys
	e.write(e.credential, []byte(f.token(grant)+"\r\n"))
	var peers []string
	for range relays {
		c := server.Config{Upstream: []string{upstream}, EdgeToken: e.credential, Peers: peers, StateDir: filepath.Join(e.disks, strconv.Itoa(len(peers)))}
		if relays > 1 {
			c.BusListen = "127.0.0.1:0" // the first cannot be given the second's port
		}
		peers = append(peers, e.start(c).url)
	}
	for _, r := range e.relays {
		eventually(f.T, "the edge's relays know each other", func() bool {
			return len(get[struct{ Relays []string }](r.url+"/api/relays", e.crew()).Relays) == relays && call("GET", r.url+"/readyz", "", "").StatusCode == http.StatusOK
		})
	}
	return e
}

// crew returns a token for everything at the edge.
func (e *edgeSite) crew() string {
	return e.token(token.Grant{Watch: []string{"*"}, Publish: []string{"*"}, At: e.name})
}

func (e *edgeSite) publish(name string) *client.Publisher {
	clip := footage.Pipeline()
	camera := clip.Camera(0)
	publisher := testkit.Must(client.Publish(client.PublishConfig{
		Relays: []string{e.relays[0].url}, Camera: name, Token: e.crew(), Codec: clip.Codec, Layers: 1,
		OnKeyframeRequest: func(int) { camera.RequestKeyframe(media.Base) },
	}))
	e.Cleanup(publisher.Close)
	repeat(e.T, footage.FrameInterval, func(now time.Time) {
		frame := camera.Next()[media.Base]
		publisher.Write(client.Frame{Keyframe: frame.Keyframe, Captured: now, Data: frame.Data})
	})
	return publisher
}

func (e *edgeSite) awaitList(complete bool, names ...string) {
	e.Helper()
	eventually(e.T, fmt.Sprint("a list of ", names), func() bool {
		list := get[struct {
			Cameras  []struct{ Name string }
			Complete bool
		}](e.relays[0].url+"/api/cameras", e.crew())
		return list.Complete == complete && slices.EqualFunc(list.Cameras, names, func(c struct{ Name string }, name string) bool { return c.Name == name })
	})
}

// shore starts a cluster of one relay that takes edges.
func (f *firm) shore() relay {
	r := f.start(server.Config{StateDir: f.TempDir()})
	eventually(f.T, "ready", func() bool { return call("GET", r.url+"/readyz", "", "").StatusCode == http.StatusOK })
	return r
}

func proved(frame client.Frame) bool { return !frame.Captured.IsZero() }

func TestVideoCrossesAnEdgeBothWaysAndOutlivesEitherOfItsRelays(t *testing.T) {
	f := newFirm(t)
	shore := f.shore()
	f.publish(shore, "mast", footage.Pipeline())
	ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"mast"}, Publish: []string{"deck"}}, shore.url, 2)
	deck := ship.publish("deck")
	ashore, aboard := f.watch(shore, "deck", client.WatchConfig{}), ship.watch(ship.relays[0], "mast", client.WatchConfig{Token: ship.crew()})
	ashore.await("proved ages ashore", proved)
	aboard.await("proved ages aboard", proved)
	for url, bearer := range map[string]string{shore.url + still.Path + "deck": f.token(watching("*")), ship.relays[1].url + still.Path + "mast": ship.crew()} {
		if got := call("GET", url, bearer, ""); got.StatusCode != http.StatusOK {
			t.Errorf("%s: %s %s", url, got.Status, got.body)
		}
	}

	eventually(t, "a standby", func() bool { return deck.Stats().Standby != "" })
	active := string(deck.Stats().Relay)
	ship.relays[slices.IndexFunc(ship.relays, func(r relay) bool { return r.url == active })].Close()
	ashore.await("video ashore again", proved)
	aboard.await("video aboard again", proved)
	if edges := get[overview.Cluster](shore.url+"/api/cluster", f.token(token.Grant{Operate: true})).Edges; len(edges) != 2 || edges[0].Name != "ship" {
		t.Errorf("the operator is shown %+v", edges)
	}
}

func TestAnEdgeDeniesACameraOnlyOnTheClustersWordAndServesItsOwnWithout(t *testing.T) {
	f := newFirm(t)
	shore, clip := f.shore(), footage.Pipeline()
	f.publish(shore, "mast-1", clip)
	f.publish(shore, "secret", clip)
	ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"mast-*"}}, shore.url, 1)
	ship.publish("deck")
	ship.awaitList(true, "deck", "mast-1")
	expect := func(statuses map[string]int) {
		t.Helper()
		for camera, want := range statuses {
			if got := call("POST", ship.relays[0].url+"/whep/"+camera, ship.crew(), offer("player")); got.StatusCode != want {
				t.Errorf("%s: %s %.200s; want %d", camera, got.Status, got.body, want)
			}
		}
	}
	expect(map[string]int{"deck": 201, "mast-1": 201, "mast-2": 404, "secret": 503})
	before := ship.watch(ship.relays[0], "deck", client.WatchConfig{Token: ship.crew()})
	before.awaitVideo()

	shore.Close()
	expect(map[string]int{"deck": 201, "mast-2": 503})
	ship.watch(ship.relays[0], "deck", client.WatchConfig{Token: ship.crew()}).await("a new viewer's video", proved)
	ship.awaitList(false, "deck")
	before.awaitVideo()
}

func TestAnEdgesTokenOpensOnlyWhatAnEdgeNeeds(t *testing.T) {
	f := newFirm(t)
	shore := f.shore()
	grant := token.Grant{Edge: "ship", Watch: []string{"mast", "none*"}, Publish: []string{"deck"}}
	ship := f.edge(grant, shore.url, 1)
	edge, anyone := f.token(grant), f.token(token.Everything)
	for _, tc := range []struct {
		method, url, bearer string
		want                int
	}{
		{"GET", shore.url + "/edge/cameras?edge=ship", edge, 200},
		{"POST", shore.url + "/pull/mast?steered=1&edge=ship", edge, 415}, // it is let in, and has no offer
		{"POST", shore.url + "/whip/deck?steered=1&edge=ship", edge, 415},
		{"POST", shore.url + "/pull/other?steered=1&edge=ship", edge, 403},
		{"POST", shore.url + "/whip/mast?steered=1&edge=ship", edge, 403},
		{"POST", shore.url + "/whip/mast", edge, 403},
		{"POST", shore.url + "/whep/mast", edge, 403},
		{"POST", shore.url + "/pull/mast?steered=1", edge, 401},
		{"POST", shore.url + "/pull/mast?steered=1&edge=office", edge, 403},
		{"POST", shore.url + "/pull/none-mesh?steered=1&insist=1&edge=ship", edge, 403},
		{"GET", shore.url + "/edge/cameras/other?edge=ship", edge, 403},
		{"GET", shore.url + "/edge/still/other?edge=ship", edge, 403},
		{"GET", shore.url + "/peer/members", edge, 401},
		{"GET", shore.url + "/peer/report", ship.secret.Credential("report", time.Now()), 401},
		{"GET", shore.url + "/api/cluster", edge, 403},
		{"POST", shore.url + "/pull/mast?steered=1&edge=ship", anyone, 403},
		{"GET", shore.url + "/api/cameras", ship.crew(), 401},
		{"GET", ship.relays[0].url + "/api/cameras", anyone, 401},
	} {
		if got := call(tc.method, tc.url, tc.bearer, ""); got.StatusCode != tc.want {
			t.Errorf("%s %s: %s %s; want %d", tc.method, tc.url, got.Status, got.body, tc.want)
		}
	}
	eventually(t, "the edge's report", func() bool { return len(get[overview.Cluster](shore.url+"/api/cluster", anyone).Edges) == 1 })
	if relays := call("GET", shore.url+"/api/relays", anyone, "").body; strings.Contains(relays, ship.relays[0].url) {
		t.Errorf("the cluster would have clients take their tokens to the edge: %s", relays)
	}
}

func TestAnEdgeTakesUpANewTokenWithoutARestart(t *testing.T) {
	f := newFirm(t)
	shore := f.shore()
	ship := f.edge(token.Grant{Edge: "ship", Publish: []string{"other"}}, shore.url, 1)
	ship.publish("deck")
	eventually(t, "a refusal", func() bool { return strings.Contains(f.log.String(), "--publish deck") })
	ship.write(ship.credential, []byte(f.token(token.Grant{Edge: "ship", Publish: []string{"deck"}})))
	f.watch(shore, "deck", client.WatchConfig{}).awaitVideo()
}

func TestARevocationReachesAnEdgeAndOutlastsARestartWithNoLink(t *testing.T) {
	f := newFirm(t)
	shore := f.start(server.Config{StateDir: t.TempDir()})
	ship := f.edge(token.Grant{Edge: "ship", Publish: []string{"deck"}}, shore.url, 1)
	status := func(r relay, bearer string) int { return call("GET", r.url+"/api/relays", bearer, "").StatusCode }
	ship.publish("deck")
	f.watch(shore, "deck", client.WatchConfig{}).awaitVideo()
	dismissed := ship.crew()
	ship.watch(ship.relays[0], "deck", client.WatchConfig{Token: dismissed}).awaitVideo()
	f.revoke(shore, dismissed)
	eventually(t, "the viewer's session ends", func() bool { return strings.Contains(ship.log.String(), "ending a session") })
	awaitSaved(t, filepath.Join(ship.disks, "0"), testkit.Must(token.Inspect(dismissed)).ID)

	f.revoke(shore, strings.TrimSpace(string(testkit.Must(os.ReadFile(ship.credential)))))
	eventually(t, "the edge's camera is gone from the cluster", func() bool {
		names, err := client.Cameras(t.Context(), shore.url, f.token(watching("*")))
		return err == nil && len(names) == 0
	})

	shore.Close()
	ship.relays[0].Close()
	again := func(disk string) relay {
		return ship.start(server.Config{Upstream: []string{shore.url}, EdgeToken: ship.credential, StateDir: filepath.Join(ship.disks, disk)})
	}
	empty, kept := again("new"), again("0")
	eventually(t, "it admits its crew", func() bool { return status(kept, ship.crew()) == http.StatusOK })
	if revoked, unknown := status(kept, dismissed), status(empty, dismissed); revoked != http.StatusUnauthorized || unknown != http.StatusServiceUnavailable {
		t.Errorf("the revoked token got %d from the relay that kept its disk, and %d from one with an empty disk", revoked, unknown)
	}
}

func TestTheClusterDeniesNoCameraThatASilentEdgeMayHave(t *testing.T) {
	f := newFirm(t)
	shore := f.stateful(server.Config{StateDir: t.TempDir()}, server.Config{StateDir: t.TempDir()})
	ship := f.edge(token.Grant{Edge: "ship", Publish: []string{"deck-*"}}, shore[0].url, 1)
	says := func(r relay, camera string, status int) bool {
		bearer := f.token(watching(camera))
		got, known := call("POST", r.url+"/whep/"+camera, bearer, offer("player")), status == http.StatusNotFound
		return got.StatusCode == status && (known || strings.Contains(got.body, "the edge ship")) &&
			get[struct{ Complete bool }](r.url+"/api/cameras", bearer).Complete == known
	}
	eventually(t, "the edge has reported", func() bool { return strings.Contains(ship.log.String(), "in touch with the cluster") })
	eventually(t, "404 while it is heard", func() bool { return says(shore[0], "deck-1", 404) && says(shore[1], "deck-1", 404) })
	ship.relays[0].Close()
	eventually(t, "503 from a relay that it never reported to", func() bool { return says(shore[1], "deck-1", 503) && says(shore[1], "quay", 404) })
	late := f.start(server.Config{BusListen: "127.0.0.1:0", BusRoutes: []string{shore[0].Addrs().Bus}, StateDir: t.TempDir()})
	eventually(t, "and from one that starts later", func() bool {
		if call("POST", late.url+"/whep/deck-1", f.token(watching("*")), offer("player")).StatusCode == http.StatusNotFound {
			t.Fatal("it denied the camera")
		}
		return says(late, "deck-1", 503)
	})
	f.revoke(shore[0], strings.TrimSpace(string(testkit.Must(os.ReadFile(ship.credential)))))
	eventually(t, "404 once the edge is revoked", func() bool { return says(shore[1], "deck-1", 404) })
}

func TestAnEdgeForwardsAStockEncoder(t *testing.T) {
	f := newFirm(t)
	shore := f.shore()
	ship := f.edge(token.Grant{Edge: "ship", Publish: []string{"drone"}}, shore.url, 1)
	bareEncoder{offer: "ffmpeg", path: "/whip/drone", payloadType: 106, layers: []int{0}, token: ship.crew()}.publish(ship.firm, ship.relays[0])
	v := f.watch(shore, "drone", client.WatchConfig{})
	v.await("video, with no age from capture", func(frame client.Frame) bool { return !proved(frame) })
	decodes(t, v.got())
}

func awaitSaved(t *testing.T, stateDir, text string) {
	t.Helper()
	eventually(t, text+" is on disk", func() bool {
		files, _ := filepath.Glob(filepath.Join(stateDir, "*.json"))
		return slices.ContainsFunc(files, func(file string) bool {
			saved, _ := os.ReadFile(file)
			return strings.Contains(string(saved), text)
		})
	})
}

func TestASilentEdgeIsKnownAfterTheWholeClusterRestarts(t *testing.T) {
	f := newFirm(t)
	disk := t.TempDir()
	shore := f.start(server.Config{StateDir: disk})
	ship := f.edge(token.Grant{Edge: "ship", Publish: []string{"deck-*"}}, shore.url, 1)
	awaitSaved(t, disk, "deck-*")
	ship.relays[0].Close()
	shore.Close()
	shore = f.start(server.Config{StateDir: disk})
	eventually(t, "ready", func() bool { return call("GET", shore.url+"/readyz", "", "").StatusCode == http.StatusOK })
	if got := call("POST", shore.url+"/whep/deck-1", f.token(watching("*")), offer("player")); got.StatusCode != 503 || !strings.Contains(got.body, "the edge ship") {
		t.Errorf("%s %s", got.Status, got.body)
	}
}

// After a restart it would deny that a silent edge's cameras exist.
func TestARelayWithNoStateDirectoryTakesNoEdge(t *testing.T) {
	f := newFirm(t)
	shore, edge := f.lone(), f.token(token.Grant{Edge: "ship", Publish: []string{"deck"}})
	answer := call("POST", shore.url+"/whip/deck?steered=1&edge=ship", edge, "")
	if answer.StatusCode != http.StatusServiceUnavailable || !strings.Contains(answer.body, "--state-dir") {
		t.Errorf("%s: %s", answer.Status, answer.body)
	}
}
