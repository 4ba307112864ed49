package server_test

import (
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
)

func TestAnEdgeLeavesARelayThatIsCutOffFromItsCluster(t *testing.T) {
	ship := newFirm(t).edge(token.Grant{Edge: "ship", Watch: []string{"*"}}, "", 0)
	var inARow atomic.Int32
	c := server.Config{Upstream: []string{"https://cut", "https://whole"}, EdgeToken: ship.credential, StateDir: t.TempDir()}
	c.Lab.HTTP = roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.URL.Path != "/edge/report" {
			return nil, io.EOF
		}
		side := `{"heard": 1, "silent": 0}`
		if inARow.Add(1); r.URL.Host == "cut" {
			side = `{"heard": 0, "silent": 2}`
			inARow.Store(0)
		}
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(side)), Request: r}, nil
	})
	ship.start(c)
	eventually(t, "it reports only to the other", func() bool { return inARow.Load() >= 2 })
}

func TestAnEdgeLeavesAllItsNamedRelaysWhileTheyAreCutOff(t *testing.T) {
	ship := newFirm(t).edge(token.Grant{Edge: "ship", Watch: []string{"*"}}, "", 0)
	var healed atomic.Bool
	var reportsTo atomic.Value
	c := server.Config{Upstream: []string{"https://near"}, EdgeToken: ship.credential, StateDir: t.TempDir()}
	c.Lab.HTTP = roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.URL.Path != "/edge/report" {
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"digest": "any"}`)), Request: r}, nil
		}
		if !r.URL.Query().Has("probe") {
			reportsTo.Store(r.URL.Host)
		}
		side := `{"heard": 1, "silent": 1, "unheard": "https://near"}`
		if healed.Load() {
			side = `{"heard": 2, "silent": 0}`
		} else if r.URL.Host == "near" {
			side = `{"heard": 0, "silent": 2, "unheard": "https://far"}`
		}
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(side)), Request: r}, nil
	})
	ship.start(c)
	eventually(t, "it reports beyond the cut", func() bool { return reportsTo.Load() == "far" })
	healed.Store(true)
	eventually(t, "it comes back", func() bool { return reportsTo.Load() == "near" })
}

func TestAnEdgeStillHasTheCamerasOfTheSideThatItHasLeft(t *testing.T) {
	ship := newFirm(t).edge(token.Grant{Edge: "ship", Watch: []string{"*"}}, "", 0)
	var left atomic.Bool
	c := server.Config{Open: true, Upstream: []string{"https://near"}, EdgeToken: ship.credential, StateDir: t.TempDir()}
	c.Lab.HTTP = roundTripper(func(r *http.Request) (*http.Response, error) {
		status, body := http.StatusOK, map[string]string{
			"near/edge/report":        `{"heard": 0, "silent": 2, "unheard": "https://far"}`,
			"far/edge/report":         `{"heard": 1, "silent": 1, "unheard": "https://near"}`,
			"near/edge/cameras":       `{"digest": "n", "cameras": {"crane": {}}}`,
			"far/edge/cameras":        `{"digest": "f", "cameras": {"mast": {}}}`,
			"near/edge/cameras/crane": `{}`,
		}[r.URL.Host+r.URL.Path]
		if body == "" {
			status = http.StatusServiceUnavailable
		}
		if r.URL.Host == "far" && r.URL.Path == "/edge/report" && !r.URL.Query().Has("probe") {
			left.Store(true)
		}
		return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body)), Request: r}, nil
	})
	s := testkit.Must(server.Start(c))
	t.Cleanup(s.Close)
	edge := string(s.Addrs().URL)
	eventually(t, "it reports beyond the cut", left.Load)
	eventually(t, "it lists the cameras of both sides", func() bool {
		list := call("GET", edge+"/api/cameras", "", "").body
		return strings.Contains(list, "crane") && strings.Contains(list, "mast")
	})
	eventually(t, "it takes a stock player's offer", func() bool {
		return call("POST", edge+"/whep/crane", "", offer("player")).StatusCode == http.StatusCreated
	})
}

func TestAnEdgeThatRestartsWithItsNamedRelaysDeadFindsTheCluster(t *testing.T) {
	f := newFirm(t)
	spare := f.start(server.Config{StateDir: t.TempDir(), BusListen: "127.0.0.1:0", Admin: "127.0.0.1:0"})
	named := f.start(server.Config{StateDir: t.TempDir(), BusListen: "127.0.0.1:0", Listen: settledAddress(t), Peers: []string{spare.url}})
	ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"*"}}, "", 0)
	c := server.Config{Upstream: []string{named.url}, EdgeToken: ship.credential, StateDir: t.TempDir(), Listen: settledAddress(t)}
	first := ship.start(c)
	awaitSpare(t, c.StateDir, spare)
	first.Close()
	named.Close()

	var followed atomic.Bool
	direct := &http.Transport{}
	t.Cleanup(direct.CloseIdleConnections)
	direct.Proxy = func(r *http.Request) (*url.URL, error) { // only to see the requests
		if "http://"+r.URL.Host == spare.url && r.URL.Path == revocation.Path {
			followed.Store(true)
		}
		return nil, nil
	}
	c.Lab.HTTP = direct
	ship.start(c)
	eventually(t, "it reports to the other, and follows its revocations", func() bool {
		return followed.Load() && spare.hearsAnEdge()
	})
}

func TestAnOpenEdgeOutlivesItsNamedRelays(t *testing.T) {
	f := newFirm(t)
	open := func(c server.Config) relay {
		c.Open = true
		s := testkit.Must(server.Start(c))
		t.Cleanup(s.Close)
		return relay{s, string(s.Addrs().URL)}
	}
	spare := open(server.Config{Secret: f.secret, BusListen: "127.0.0.1:0", Admin: "127.0.0.1:0"})
	named := open(server.Config{Secret: f.secret, BusListen: "127.0.0.1:0", Listen: settledAddress(t), Peers: []string{spare.url}})
	disk := t.TempDir()
	open(server.Config{Upstream: []string{named.url}, EdgeToken: f.edge(token.Grant{Edge: "ship", Watch: []string{"*"}}, "", 0).credential, StateDir: disk})
	awaitSpare(t, disk, spare)
	named.Close()
	eventually(t, "it reports to the other", spare.hearsAnEdge)
}

func awaitSpare(t *testing.T, disk string, spare relay) {
	eventually(t, "the edge has saved the other's address", func() bool {
		saved, _ := os.ReadFile(filepath.Join(disk, "members/members-1.json"))
		return strings.Contains(string(saved), spare.url+`"`)
	})
}

func (r relay) hearsAnEdge() bool {
	return strings.Contains(call("GET", "http://"+r.Addrs().Admin+"/metrics", "", "").body, "steadycast_edge_relays 1")
}

func TestAnEdgesProbeLeavesNoRow(t *testing.T) {
	f := newFirm(t)
	shore, ship := f.shore(), f.token(token.Grant{Edge: "ship", Watch: []string{"*"}})
	call("GET", shore.url+`/edge/report?edge=ship&probe=true&load={"relay":"probing"}`, ship, "")
	call("GET", shore.url+`/edge/report?edge=ship&load={"relay":"reporting"}`, ship, "")
	view := func() string { return call("GET", shore.url+"/api/cluster", f.token(token.Everything), "").body }
	if eventually(t, "the report is shown", func() bool { return strings.Contains(view(), "reporting") }); strings.Contains(view(), "probing") {
		t.Error("so is the probe")
	}
}
