package server_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	natsd "github.com/nats-io/nats-server/v2/server"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestAnOperatorSeesARelayThatHasDiedButNotOneThatHasLeft(t *testing.T) {
	f := newFirm(t)
	relays := f.cluster()
	signalled, signal := context.WithCancel(t.Context())
	signal()
	relays[1].Wait(signalled)
	relays[2].Close()
	eventually(t, "the dead one is shown with an error, and no figures", func() bool {
		seen := f.overview(relays[0]).Relays
		return len(seen) == 2 && slices.ContainsFunc(seen, func(r overview.Relay) bool {
			return string(r.Address) == relays[2].url && r.Error != "" && !r.Ready
		})
	})
}

func TestAnOperatorSeesTheWholeClusterWithoutNATS(t *testing.T) {
	f := newFirm(t)
	nats := testkit.Must(natsd.NewServer(&natsd.Options{Host: "127.0.0.1", Port: natsd.RANDOM_PORT, NoSigs: true}))
	defer nats.Shutdown()
	if nats.Start(); !nats.ReadyForConnections(time.Minute) {
		t.Fatal("NATS did not start")
	}
	c := onlyByNATS(server.Config{NATS: []string{nats.ClientURL()}})
	home, other := f.start(c), f.start(c)
	f.publish(home, "drone", footage.Pipeline())
	f.awaitListed(other, "drone")
	nats.Shutdown()
	time.Sleep(5 * time.Second) // for a peer counts as heard for 2.5 s
	eventually(t, "both are shown as isolated, and the camera too", func() bool {
		seen := f.overview(other)
		return len(seen.Relays) == 2 && seen.Relays[0].Isolated && seen.Relays[1].Isolated && len(seen.Cameras) == 1
	})
}

func TestAnotherNameForARelayIsNotTakenForOneThatHasLostNATS(t *testing.T) {
	f := newFirm(t)
	c := server.Config{BusListen: "127.0.0.1:0"}
	home := f.start(c)
	c.BusRoutes, c.Peers = []string{home.Addrs().Bus}, []string{strings.Replace(home.url, "127.0.0.1", "localhost", 1)}
	other := f.start(c)
	f.publish(home, "drone", footage.Pipeline())
	f.awaitListed(other, "drone")
	time.Sleep(8 * time.Second) // by when that name has been missed on the Bus
	bearer := f.token(watching("*"))
	eventually(t, "a camera that nobody publishes gets 404, and the list has only true names", func() bool {
		return call("POST", other.url+"/whep/crane?insist=1", bearer, offer("player")).StatusCode == http.StatusNotFound &&
			!strings.Contains(call("GET", other.url+"/api/cameras", bearer, "").body, `["http://localhost`)
	})
}

// Without NATS nobody is gone, and a relay listens for only three of its peers.
func TestWithoutNATSAListNamesEveryPeerThatDoesNotAnswer(t *testing.T) {
	f := newFirm(t)
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	c := onlyByNATS(server.Config{NATS: []string{silent.Addr().String()}})
	c.Peers = []string{f.start(c).url}
	var beyond []string
	for port := range 7 {
		beyond = append(beyond, fmt.Sprint("http://127.0.0.1:", port+1))
	}
	c.Peers = append(c.Peers, f.start(c).url, f.start(c).url, f.start(c).url, f.start(c).url)
	c.Peers = append(c.Peers, beyond...)
	r := f.start(c)
	eventually(t, "all are named", func() bool {
		named := get[struct{ Unreached []string }](r.url+"/api/cameras", f.token(watching("*"))).Unreached
		slices.Sort(named)
		return slices.Equal(named, beyond)
	})
}

func TestAListNamesEveryPeerBeyondALargeCut(t *testing.T) {
	f := newFirm(t)
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	c := onlyByNATS(server.Config{NATS: []string{silent.Addr().String()}})
	for port := range 9 {
		c.Peers = append(c.Peers, fmt.Sprint("http://127.0.0.1:", port+1))
	}
	r := f.start(c)
	var named []string
	eventually(t, "they are missed", func() bool {
		named = get[struct{ Unreached []string }](r.url+"/api/cameras", f.token(watching("*"))).Unreached
		return len(named) >= 8
	})
	if len(named) < len(c.Peers) {
		t.Errorf("only %d of %d are named", len(named), len(c.Peers))
	}
}

func TestARelayWithoutNATSThatIsKnownOnlyByAnotherNameIsStillAsked(t *testing.T) {
	f := newFirm(t)
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	stray := f.start(onlyByNATS(server.Config{NATS: []string{silent.Addr().String()}}))
	c := server.Config{BusListen: "127.0.0.1:0", Peers: []string{strings.Replace(stray.url, "127.0.0.1", "localhost", 1)}}
	other := f.start(c)
	c.BusRoutes = []string{other.Addrs().Bus}
	f.start(c)
	f.publish(stray, "drone", footage.Pipeline())
	time.Sleep(10 * time.Second) // by when it has been asked for its name
	f.awaitListed(other, "drone")
}

// The relay has written its peer off, and would not dial it again for seconds.
func TestACameraOnAPeerThatIsTakenForDeadGetsNo404(t *testing.T) {
	f := newFirm(t)
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	stray := f.start(onlyByNATS(server.Config{NATS: []string{silent.Addr().String()}}))
	f.publish(stray, "drone", footage.Pipeline())

	var paused atomic.Bool
	paused.Store(true)
	c := server.Config{BusListen: "127.0.0.1:0", Peers: []string{stray.url}}
	c.Lab.HTTP = roundTripper(func(r *http.Request) (*http.Response, error) {
		if paused.Load() && strings.HasPrefix(r.URL.String(), stray.url) {
			return nil, errors.New("no answer")
		}
		return http.DefaultTransport.RoundTrip(r)
	})
	home := f.start(c)
	f.start(server.Config{BusListen: "127.0.0.1:0", BusRoutes: []string{home.Addrs().Bus}})
	bearer := f.token(watching("*"))
	status := func(camera string) int {
		return call("POST", home.url+"/whep/"+camera+"?insist=1", bearer, offer("player")).StatusCode
	}
	time.Sleep(6 * time.Second) // by when it is gone from the Bus
	eventually(t, "it cannot tell of its camera", func() bool { return status("drone") == http.StatusServiceUnavailable })
	time.Sleep(150 * time.Millisecond) // for so long an answer is shared
	paused.Store(false)
	if got := status("drone"); got != http.StatusCreated {
		t.Errorf("as it wakes, a plain player gets %d", got)
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// In so large a cluster, most relays have no session with any given one.
func TestWithoutNATSADeadRelaysCamerasLeaveEveryList(t *testing.T) {
	f := newFirm(t)
	nats := testkit.Must(natsd.NewServer(&natsd.Options{Host: "127.0.0.1", Port: natsd.RANDOM_PORT, NoSigs: true}))
	defer nats.Shutdown()
	if nats.Start(); !nats.ReadyForConnections(time.Minute) {
		t.Fatal("NATS did not start")
	}
	for range 7 {
		f.start(onlyByNATS(server.Config{NATS: []string{nats.ClientURL()}}))
	}
	home, others := f.relays[0], f.relays[1:]
	eventually(t, "ready", func() bool { return call("GET", home.url+"/readyz", "", "").StatusCode == http.StatusOK })
	bareEncoder{offer: "ffmpeg", path: "/whip/drone?insist=1", payloadType: 106, layers: []int{1}}.publish(f, home)
	for _, r := range others {
		f.awaitListed(r, "drone")
	}
	nats.Shutdown()
	home.Close()
	eventually(t, "no relay lists it", func() bool {
		return !slices.ContainsFunc(others, func(r relay) bool {
			return strings.Contains(call("GET", r.url+"/api/cameras", f.token(watching("*")), "").body, "drone")
		})
	})
}
