package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

func TestAnIDRevokesWhatItIsTheIDOf(t *testing.T) {
	for id, want := range map[string]revocation.Kind{
		"J3T3UD7GXNYN":                         revocation.Token,
		"3f2b8c1e-5d4a-4b6f-9e7d-1a2b3c4d5e6f": revocation.Token,
		"drone-1-1a7k3m9qx":                    revocation.StreamKey,
	} {
		if e, err := (&revokeCommand{ID: id}).entry(); err != nil || e.Kind != want || e.ID != id {
			t.Errorf("--id %s revokes %+v, with the error %v; want a %s", id, e, err, want)
		}
	}
}

func TestNoTokenForTheClusterIsSentToAnEdge(t *testing.T) {
	edge := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			t.Error("it was sent a token")
		}
		w.WriteHeader(http.StatusUnauthorized)
		json.NewEncoder(w).Encode(whip.Problem{Error: token.ThisIsTheEdge + "ship"})
	}))
	defer edge.Close()
	bearer := testkit.Must(token.NewSigner().Sign("", token.Everything, time.Now().Add(time.Hour)))
	c := revokeCommand{Name: "ada", Operator: operatorAccess{Access: access{Relay: []string{edge.URL}, Token: bearer, PlainHTTP: true}}}
	if err := c.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "--at") {
		t.Errorf("got %v", err)
	}
}

func TestACamerasTokenInTheShellDoesNotHideTheSigningKey(t *testing.T) {
	name := filepath.Join(t.TempDir(), "firm")
	if err := (&keygenCommand{Name: name}).Run(); err != nil {
		t.Fatal(err)
	}
	relay := testkit.Must(server.Start(server.Config{Keys: []string{name + ".pub"}, StateDir: t.TempDir(), Log: testkit.Logger(t)}))
	defer relay.Close()
	cameras := testkit.Must(testkit.Must(readSigner(name+".key")).Sign("", token.Grant{Publish: []string{"drone"}}, time.Now().Add(time.Hour)))
	c := revokeCommand{ID: "T", Operator: operatorAccess{Key: name + ".key", Access: access{Relay: []string{string(relay.Addrs().URL)}, Token: cameras}}}
	if err := c.Run(t.Context()); err == nil {
		t.Error("--token was passed over")
	}
	t.Setenv("STEADYCAST_TOKEN", cameras)
	if err := c.Run(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestAKeyIsMadeWithItsPublicHalfOrNotAtAll(t *testing.T) {
	name := filepath.Join(t.TempDir(), "firm")
	os.WriteFile(name+".pub", []byte("in use"), 0o600)
	if err := (&keygenCommand{Name: name}).Run(); err == nil || !strings.Contains(err.Error(), "firm.pub exists") {
		t.Errorf("got %v", err)
	}
	if left := testkit.Must(os.ReadDir(filepath.Dir(name))); len(left) != 1 || string(testkit.Must(os.ReadFile(name+".pub"))) != "in use" {
		t.Errorf("it left %v", left)
	}
}

func TestACheckDoesNotTakeANamesOlderRevocationForTheLast(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	name := filepath.Join(t.TempDir(), "firm")
	if err := (&keygenCommand{Name: name}).Run(); err != nil {
		t.Fatal(err)
	}
	relay := testkit.Must(server.Start(server.Config{Keys: []string{name + ".pub"}, StateDir: t.TempDir(), Log: testkit.Logger(t)}))
	defer relay.Close()
	lost := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer lost.Close()
	living := string(relay.Addrs().URL)
	for i, step := range []struct {
		at               string
		check, confirmed bool
	}{{living, false, true}, {living, true, true}, {lost.URL, false, false}, {living, true, false}, {living, true, false}, {living, false, true}, {living, true, true}} {
		c := revokeCommand{Name: "ada", Check: step.check, Operator: operatorAccess{Key: name + ".key", Access: access{Relay: []string{step.at}}}}
		if err := c.Run(t.Context()); (err == nil) != step.confirmed {
			t.Errorf("step %d, %+v: %v", i, step, err)
		}
	}
}

func TestATryThatReachedNoRelayLeavesAnUnconfirmedRevocationToBeChecked(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer down.Close()
	c := revokeCommand{Name: "ada", Operator: operatorAccess{Access: access{Relay: []string{down.URL}}}}
	note := c.Operator.noteOf(c.Name)
	note.set(100)
	if err := c.Run(t.Context()); err == nil || note.date() != 100 {
		t.Errorf("after the error %v, a check would look for the date %d", err, note.date())
	}
}
