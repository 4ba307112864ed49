package server_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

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
