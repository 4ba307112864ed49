package server_test

import (
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/footage"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/netem"
)

func TestAViewersOwnBlockedOfferDoesNotTakeItsTokensLastSession(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	f.publish(r, "drone", footage.Pipeline())
	one := f.token(token.Grant{Watch: []string{"drone"}, Sessions: 1})
	v := f.watch(r, "drone", client.WatchConfig{Token: one, Network: client.Network{HTTP: f.network(true)}})
	v.awaitVideo()

	second := f.watch(r, "drone", client.WatchConfig{Token: one, Carrier: client.WebSocket})
	eventually(t, "one that is playing does not give way", func() bool { return strings.Contains(second.Stats().Why, "already has its 1") })
	v.awaitSameSession()
}

func TestARelayWithNoKeysIsNotReady(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	f.write(f.keys)
	r.awaitMetrics(t, "keys 0", "ready 0")
	if ready, alive := call("GET", r.url+"/readyz", "", ""), call("GET", r.url+"/healthz", "", ""); ready.StatusCode != http.StatusServiceUnavailable || alive.StatusCode != http.StatusOK {
		t.Errorf("/readyz gives %d, and /healthz %d", ready.StatusCode, alive.StatusCode)
	}
}

func TestAKeyFileThatHangsKeepsNoSessionAliveAndIsLoud(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	f.publish(r, "drone", footage.Pipeline())
	hung := f.keys + ".fifo" // as on a mount that has died
	if err := syscall.Mkfifo(hung, 0o600); err != nil {
		t.Fatal(err)
	}
	os.Rename(hung, f.keys)
	defer func() { // so that the relay can be closed even if this fails
		writer := testkit.Must(os.OpenFile(f.keys, os.O_RDWR, 0))
		os.Remove(f.keys)
		writer.Close()
	}()
	brief := testkit.Must(f.signer.Sign("", watching("drone"), time.Now().Add(8*time.Second)))
	awaitRefusal(t, f.watch(r, "drone", client.WatchConfig{Token: brief}), "expired")
	r.awaitMetrics(t, "broken_files 1")
	r.Close()
}

func TestADeadSessionGivesUpItsTokensLastPlace(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	f.publish(r, "drone", footage.Pipeline())
	one := f.token(token.Grant{Watch: []string{"drone"}, Sessions: 1})
	network := testkit.Must(link.NewNetwork())
	t.Cleanup(network.Close)
	spec := netem.Spec{Lane: netem.Lane{Capacity: 20 * units.Mbps}}
	wire := link.NewLink(spec, time.Now(), 1)
	f.watch(r, "drone", client.WatchConfig{Token: one, Network: client.Network{HTTP: &link.Gateway{Path: network.NewPath(wire)}}}).awaitVideo()

	spec.Outages = []netem.Outage{{For: time.Hour}}
	wire.Reshape(spec)
	died := time.Now()
	next := f.watch(r, "drone", client.WatchConfig{Token: one})
	eventually(t, "its successor has a session", func() bool { return next.Stats().Relay != "" })
	if waited := time.Since(died); waited > 25*time.Second { // it would time out after 30
		t.Errorf("that took %v", waited)
	}
}
