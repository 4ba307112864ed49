package server_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/lab/footage"
)

func (f *firm) awaitCluster() {
	for _, r := range f.relays {
		eventually(f.T, "the relays find each other", func() bool {
			relays := f.overview(r).Relays
			return len(relays) == len(f.relays) && !slices.ContainsFunc(relays, func(r overview.Relay) bool { return !r.Ready })
		})
	}
}

// proxied starts two relays, each behind a proxy that can be made to fail.
func (f *firm) proxied() (failing map[string]*atomic.Bool) { return f.proxiedWith(server.Lab{}) }

func (f *firm) proxiedWith(lab server.Lab) (failing map[string]*atomic.Bool) {
	failing = map[string]*atomic.Bool{}
	c := server.Config{BusListen: "127.0.0.1:0", Admin: "127.0.0.1:0", Lab: lab}
	for range 2 {
		fails, proxy := new(atomic.Bool), httptest.NewUnstartedServer(nil)
		c.URL = "http://" + proxy.Listener.Addr().String()
		r := f.start(c)
		pass := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse("http://" + r.Addrs().HTTP)))
		proxy.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if fails.Load() {
				w.WriteHeader(http.StatusBadGateway)
			} else {
				pass.ServeHTTP(w, r)
			}
		})
		proxy.Start()
		f.Cleanup(proxy.Close)
		failing[r.url], c.BusRoutes = fails, []string{r.Addrs().Bus}
	}
	f.awaitCluster()
	return failing
}

func TestAViewerHasAPictureThoughTheProxyOfTheCamerasRelayIsDead(t *testing.T) {
	f := newFirm(t)
	failing := f.proxied()
	publisher := f.publish(f.relays[0], "drone", footage.Pipeline())
	eventually(t, "it has a standby", func() bool { return publisher.Stats().Standby != "" })
	home, other := around(f.relays, publisher.Stats().Relay)
	failing[home.url].Store(true)
	f.watch(other, "drone", client.WatchConfig{}).awaitVideo()
}

func TestADeadProxyShowsInItsPeersMetrics(t *testing.T) {
	f := newFirm(t)
	failing := f.proxied()
	failing[f.relays[1].url].Store(true)
	eventually(t, "the alert", func() bool { return f.relays[0].metric("unreachable_peers") == 1 })
	failing[f.relays[1].url].Store(false)
	eventually(t, "its end", func() bool { return f.relays[0].metric("unreachable_peers") == 0 })
}

func TestAPlainClientIsNotRedirectedToADeadProxyForEver(t *testing.T) {
	f := newFirm(t)
	f.plainHTTP = true
	failing := f.proxied()
	bearer := f.token(token.Everything)
	post := func(r relay) response { return call("POST", r.url+"/whip/drone", bearer, offer("obs")) }
	var home, other relay
	eventually(t, "one relay sends an encoder to the other", func() bool {
		return slices.ContainsFunc(f.relays, func(r relay) bool {
			other, home = around(f.relays, r.url)
			return strings.HasPrefix(post(other).Header.Get("Location"), home.url)
		})
	})
	failing[home.url].Store(true)
	eventually(t, "it is taken where it asks", func() bool { return post(other).StatusCode == http.StatusCreated })
}

// A Route names four relays. The clients are left with one that no Route need have named.
func TestClientsThatWereGivenOneRelayFindTheLastOfEight(t *testing.T) {
	f := newFirm(t)
	c := server.Config{BusListen: "127.0.0.1:0"}
	for range 8 {
		c.BusRoutes = append(c.BusRoutes, f.start(c).Addrs().Bus)
	}
	f.awaitCluster()
	var addresses []session.Address
	for _, r := range f.relays {
		addresses = append(addresses, r.Addrs().URL)
	}
	order := placement.Order("drone", addresses)
	first, _ := around(f.relays, string(order[0]))
	last := string(order[len(order)-1])

	var told atomic.Int32
	network := client.Network{HTTP: roundTripper(func(r *http.Request) (*http.Response, error) {
		answer, err := http.DefaultTransport.RoundTrip(r)
		if err == nil && r.URL.Path == "/api/relays" {
			told.Add(1)
		}
		return answer, err
	})}
	publisher := f.publishBy(network, first, "drone", footage.Pipeline())
	v := f.watch(first, "drone", client.WatchConfig{Network: network})
	eventually(t, "both have asked for the relays", func() bool { return told.Load() >= 2 })
	v.awaitVideo()
	var closing sync.WaitGroup
	defer closing.Wait()
	for _, r := range f.relays {
		if r.url != last {
			closing.Go(r.Close)
		}
	}
	v.await("video from the last relay", func(frame client.Frame) bool { return frame.Relay == last })
	if at := publisher.Stats().Relay; at != last {
		t.Errorf("the camera is at %q", at)
	}
}

// Players may reach a relay that its peer cannot.
func TestAPlainPlayerIsNotKeptWhereAStockEncoderCannotBeHad(t *testing.T) {
	f := newFirm(t)
	f.plainHTTP = true
	failing := f.proxiedWith(server.Lab{Tap: tapOnlyByNATS})
	home, other := f.relays[0], f.relays[1]
	bareEncoder{offer: "ffmpeg", path: "/whip/drone?insist=1", payloadType: 106, layers: []int{1}}.publish(f, home)
	f.awaitListed(other, "drone")
	failing[home.url].Store(true)
	eventually(t, "players at one address are all sent on", func() bool {
		return !slices.ContainsFunc(make([]int, 4), func(int) bool {
			return call("POST", other.url+"/whep/drone", f.token(watching("*")), offer("player")).StatusCode != http.StatusTemporaryRedirect
		})
	})
}

// behindADeadProxy starts a stock encoder on a relay whose proxy then dies, and returns the other relay.
func (f *firm) behindADeadProxy() (other relay) {
	failing := f.proxied()
	home, other := f.relays[0], f.relays[1]
	bareEncoder{offer: "ffmpeg", path: "/whip/drone?insist=1", payloadType: 106, layers: []int{1}}.publish(f, home)
	f.awaitListed(other, "drone")
	failing[home.url].Store(true)
	return other
}

func TestAStockEncoderIsSeenThoughTheProxyOfItsRelayIsDead(t *testing.T) {
	f := newFirm(t)
	w := f.witness(nil)
	v := f.watch(f.behindADeadProxy(), "drone", client.WatchConfig{})
	if w.sleep(6 * time.Second); v.Stats().Frames == 0 {
		t.Error("there is no picture")
	}
}

func TestAPlainPlayerIsKeptWhereAStockEncoderIsPulledFromBehindADeadProxy(t *testing.T) {
	f := newFirm(t)
	f.plainHTTP = true
	other := f.behindADeadProxy()
	eventually(t, "it is taken where it asks", func() bool {
		return call("POST", other.url+"/whep/drone", f.token(watching("*")), offer("player")).StatusCode == http.StatusCreated
	})
}
