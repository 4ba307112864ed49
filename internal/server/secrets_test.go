package server_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	natsd "github.com/nats-io/nats-server/v2/server"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/lab/footage"
)

// The relays have no --peers, so one that restarts is found only if the bus takes it.
func TestTheClustersSecretChangesWithNoSplit(t *testing.T) {
	t.Parallel()
	for _, bus := range []string{"embedded", "external"} {
		t.Run(bus, func(t *testing.T) {
			f := newFirm(t)
			c := server.Config{BusListen: "127.0.0.1:0"}
			if bus == "external" {
				nats := testkit.Must(natsd.NewServer(&natsd.Options{Host: "127.0.0.1", Port: natsd.RANDOM_PORT, NoSigs: true}))
				t.Cleanup(nats.Shutdown)
				if nats.Start(); !nats.ReadyForConnections(time.Minute) {
					t.Fatal("NATS did not start")
				}
				c = server.Config{NATS: []string{nats.ClientURL()}}
			}
			old, next := f.secret, token.NewSecret()
			last := f.start(c)
			publisher := f.publish(last, "drone", footage.Pipeline())
			v := f.watch(last, "drone", client.WatchConfig{})
			for _, secrets := range [][2]token.Secret{{old, next}, {next, old}, {next, ""}} {
				if f.secret, c.OtherSecret = secrets[0], secrets[1]; bus == "embedded" {
					c.BusRoutes = []string{last.Addrs().Bus}
				}
				fresh := f.start(c)
				for _, r := range []relay{last, fresh} {
					eventually(t, "they are one cluster", func() bool {
						return len(slices.DeleteFunc(f.overview(r).Relays, func(r overview.Relay) bool { return !r.Ready || r.Error != "" })) == 2
					})
				}
				eventually(t, "clients trust both", func() bool {
					watcher, camera := v.Stats(), publisher.Stats()
					return strings.Contains(watcher.Relay+watcher.Standby, fresh.url) && strings.Contains(camera.Relay+camera.Standby, fresh.url)
				})
				var path string
				eventually(t, "a stock player is let in", func() bool {
					path = call("POST", last.url+"/whep/drone?insist=1", f.token(watching("*")), offer("player")).Header.Get("Location")
					return path != ""
				})
				eventually(t, "and can hang up at the other relay", func() bool { return call("DELETE", fresh.url+path, "", "").StatusCode == http.StatusOK })
				waysToStop["drained"](last)
				v.await("video from the next relay", func(frame client.Frame) bool { return frame.Relay == fresh.url })
				last = fresh
			}
			if got := call("GET", last.url+"/peer/report", old.Credential("report", time.Now()), ""); got.StatusCode != http.StatusUnauthorized {
				t.Errorf("afterwards the old secret gets %s", got.Status)
			}
		})
	}
}
