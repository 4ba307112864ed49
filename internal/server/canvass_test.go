package server_test

import (
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	natsd "github.com/nats-io/nats-server/v2/server"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestTheListOfCamerasStaysTrueWithoutNATS(t *testing.T) {
	f := newFirm(t)
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	c := onlyByNATS(server.Config{NATS: []string{silent.Addr().String()}})
	home := f.start(c)
	c.Peers = []string{home.url}
	other := f.start(c)
	listed := func() bool {
		return strings.Contains(call("GET", other.url+"/api/cameras", f.token(watching("*")), "").body, `"drone","relays":["`+home.url)
	}
	publisher := f.publish(home, "drone", footage.Pipeline())
	eventually(t, "the other relay lists the camera", listed)
	publisher.Close()
	eventually(t, "it drops the camera", func() bool { return !listed() })
}

func TestTheCamerasOfARelayThatAloneHasNoNATSAreListed(t *testing.T) {
	f := newFirm(t)
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	nats := testkit.Must(natsd.NewServer(&natsd.Options{Host: "127.0.0.1", Port: natsd.RANDOM_PORT, NoSigs: true}))
	defer nats.Shutdown()
	if nats.Start(); !nats.ReadyForConnections(time.Minute) {
		t.Fatal("NATS did not start")
	}
	home := f.start(onlyByNATS(server.Config{NATS: []string{silent.Addr().String()}}))
	c := server.Config{NATS: []string{nats.ClientURL()}, Peers: []string{home.url}}
	other, _ := f.start(c), f.start(c)
	eventually(t, "the others hear each other", func() bool {
		return slices.ContainsFunc(f.overview(other).Relays, func(r overview.Relay) bool { return string(r.Address) == other.url && r.Ready && !r.Isolated })
	})
	f.publish(home, "drone", footage.Pipeline())
	time.Sleep(3 * time.Second) // for a relay's figures are up to a second old, and its peers' word two
	f.awaitListed(other, "drone")
}

// The one relay knows of the other, and cannot reach it.
func TestAClientListsTheCamerasBeyondACut(t *testing.T) {
	f := newFirm(t)
	far := f.lone()
	f.publish(far, "drone", footage.Pipeline())
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	cut := server.Lab{HTTP: roundTripper(func(*http.Request) (*http.Response, error) { return nil, net.ErrClosed })}
	f.awaitListed(f.start(server.Config{NATS: []string{silent.Addr().String()}, Peers: []string{far.url}, Lab: cut}), "drone")
}
