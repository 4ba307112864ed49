package gateway

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/archiver"
)

func TestADrainEndsWithItsLastPilotOrItsTime(t *testing.T) {
	type step struct {
		at    time.Duration
		told  bool
		newer newer
	}
	const s, term = time.Second, true
	began, flying := time.Unix(1e9, 0), remains{calls: 1}
	for _, tc := range []struct {
		rule              string
		steps             []step
		left              remains
		ports, calls, end bool
	}{
		{"one that serves never ends", []step{{at: 9000 * s}}, remains{}, true, true, false},
		{"with no pilot, SIGTERM ends it at once", []step{{0, term, noNewer}}, remains{}, true, false, true},
		{"callers first wait for a successor", []step{{0, term, noNewer}, {at: s}}, flying, true, false, false},
		{"and are then answered", []step{{0, term, noNewer}, {at: 59 * s}}, flying, true, true, false},
		{"until its time is up", []step{{0, term, noNewer}, {at: 60 * s}}, flying, true, true, true},
		{"it waits for older processes too", []step{{0, term, noNewer}, {at: 59 * s}}, remains{older: 1}, true, true, false},
		{"and for its last pilot to call again", []step{{0, term, noNewer}, {at: 15 * s}}, remains{leftAt: began.Add(6 * s)}, true, true, false},
		{"but only for 10 s", []step{{0, term, noNewer}, {at: 17 * s}}, remains{leftAt: began.Add(6 * s)}, true, true, true},
		{"and for video that waits for the disk", []step{{0, term, noNewer}, {at: 59 * s}}, remains{unsaved: true}, true, true, false},
		{"which a replaced one keeps for all its time", []step{{0, false, newerServes}, {3599 * s, false, newerServes}}, remains{unsaved: true}, false, false, false},
		{"and no longer", []step{{0, false, newerServes}, {3600 * s, false, newerServes}}, remains{unsaved: true}, false, false, true},
		{"a successor gives it the longer time", []step{{0, term, noNewer}, {s, false, newerServes}, {3600 * s, false, newerServes}}, flying, false, false, false},
		{"which also ends", []step{{0, false, newerServes}, {3600 * s, false, newerServes}}, flying, false, false, true},
		{"it lingers for the requests that it has begun", []step{{0, false, newerServes}, {s, false, newerServes}}, remains{}, false, false, false},
		{"and for a caller who is yet to give a key", []step{{0, false, newerServes}, {9 * s, false, newerServes}}, remains{acceptedAt: began}, false, false, false},
		{"if its successor dies, it serves again", []step{{0, false, newerServes}, {at: 9000 * s}}, remains{}, true, true, false},
		{"unless it had SIGTERM, and then its time begins anew", []step{{0, term, newerServes}, {at: 900 * s}, {at: 959 * s}}, flying, true, true, false},
		{"its successor's SIGTERM is its own", []step{{0, false, newerStops}, {at: 60 * s}}, flying, true, true, true},
		{"until there is a newer one still", []step{{0, false, newerStops}, {s, false, newerServes}, {at: 9000 * s}}, remains{}, true, true, false},
	} {
		d, now := drain{limit: time.Minute, upgradeLimit: time.Hour, phase: serving}, began
		for _, step := range tc.steps {
			d.told, now = d.told || step.told, began.Add(step.at)
			d.review(now, step.newer)
		}
		if end, _ := d.over(now, tc.left); d.hasPorts() != tc.ports || d.takesCalls(now) != tc.calls || end != tc.end {
			t.Errorf("%s: it has the ports %v, takes calls %v, and ends %v", tc.rule, d.hasPorts(), d.takesCalls(now), end)
		}
	}
}

func TestADrainingGatewayTakesOnlyItsOwnPilotsAgain(t *testing.T) {
	r := newRig(t)
	g := r.gateway(func(c *Config) { c.DrainFor = time.Hour })
	key, _ := keyFor("drone")
	newcomer, _ := keyFor("newcomer")
	shown := r.watch("drone")
	r.fly(g, "96", key)
	shown(96)
	g.Drain()
	if status, why := get(g, "/readyz"); status != http.StatusServiceUnavailable || !strings.Contains(why, "draining") {
		t.Errorf("/readyz says %d %s", status, why)
	}
	eventually(t, "a newcomer is hung up on", r.fly(g, "96", newcomer))
	r.awaitLog(errDraining.Error())
	r.fly(g, "104", key)
	if shown(104); g.draining.Err() != nil {
		t.Error("it has not waited for its pilot")
	}
	g.mu.Lock()
	g.drain.limit = 0
	g.mu.Unlock()
	if err := g.Wait(t.Context()); err != nil || !r.logged("time is up") {
		t.Errorf("at the end of its time it returns %v", err)
	}
}

func TestAStatusOfTheFirstVersionIsUnderstood(t *testing.T) {
	var s status
	in := json.NewDecoder(bytes.NewReader(testkit.Must(os.ReadFile("testdata/status-v1.json"))))
	if in.DisallowUnknownFields(); in.Decode(&s) != nil {
		t.Fatal("a field has been renamed or removed, or has another type")
	}
	if c := s.Cameras["drone"]; !c.held() || c.Past.Backlog != time.Second || !s.Uplink.Measured {
		t.Errorf("it is read as %+v", s)
	}
}

func TestTheAlertsUseOnlyMetricsThatAGatewayHas(t *testing.T) {
	r := newRig(t)
	fleet := testkit.Must(archiver.StartFleet(archiver.Config{Dir: t.TempDir(), Log: testkit.Logger(t)}))
	defer fleet.Close()
	_, metrics := get(r.gateway(func(c *Config) { c.Recorders = fleet }), "/metrics")
	used := regexp.MustCompile(prefix+`\w+(\{state="\w+"\})?`).FindAllString(string(testkit.Must(os.ReadFile("../../../deploy/alerts.yaml"))), -1)
	for _, series := range used {
		if !strings.Contains(metrics, "\n"+series+" ") {
			t.Errorf("an alert uses %s", series)
		}
	}
	if len(used) == 0 || !strings.Contains(metrics, `state{state="ready"} 1`) || !strings.Contains(metrics, "loss_timestamp_seconds 0\n") {
		t.Error(metrics)
	}
}

func TestACameraThatHangsKeepsNoGatewayFromClosing(t *testing.T) {
	r := newRig(t)
	g, hang := r.gateway(func(*Config) {}), make(chan struct{})
	defer close(hang)
	g.running.Go(func() { <-hang })
	if g.Close(); !r.logged("has not ended") {
		t.Error("its log does not say so")
	}
}
