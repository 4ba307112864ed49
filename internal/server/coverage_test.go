package server_test

import (
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestTheListOfViewersNamesARelayThatItLacks(t *testing.T) {
	f := newFirm(t)
	for range 3 {
		f.start(beside(server.Config{Admin: "127.0.0.1:0"}, f.relays...))
	}
	f.awaitCluster()
	relays := f.relays
	list := func() overview.ViewerList {
		return get[overview.ViewerList](relays[0].url+"/api/viewers", f.token(token.Everything))
	}
	eventually(t, "it is complete", func() bool { return list().Complete && relays[0].metric("silent_members") == 0 })
	relays[2].Close()
	if got := list(); got.Complete || !slices.Contains(got.Unreached, session.Address(relays[2].url)) {
		t.Errorf("it is %+v", got)
	}
	eventually(t, "the alert", func() bool { return relays[0].metric("silent_members") == 1 })
}

func TestARelayThatHasNotFoundItsClusterDoesNotSpeakForIt(t *testing.T) {
	f := newFirm(t)
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	lost, owner := f.start(server.Config{NATS: []string{silent.Addr().String()}}), f.lone()
	f.publish(owner, "drone", footage.Pipeline())
	var location string
	eventually(t, "a session", func() bool {
		location = call("POST", owner.url+"/whep/drone", f.token(watching("*")), offer("player")).Header.Get("Location")
		return location != ""
	})
	for end := time.Now().Add(6 * time.Second); time.Now().Before(end); time.Sleep(500 * time.Millisecond) { // for 5 s any relay doubts
		if got := call("DELETE", lost.url+location, f.token(watching("*")), ""); got.StatusCode != http.StatusServiceUnavailable {
			t.Fatalf("another's session gets %s", got.Status)
		}
	}
	if view := f.overview(lost); view.Complete || view.KnowsAll || !f.overview(owner).Complete {
		t.Errorf("its view is %+v", view)
	}
}

// deafToMembers is a relay's HTTP, on which no peer names the members.
type deafToMembers struct{ atomic.Bool }

func (d *deafToMembers) RoundTrip(request *http.Request) (*http.Response, error) {
	if d.Load() && request.URL.Path == "/peer/members" {
		return nil, errors.New("no answer")
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestARelayThatHasYetToLearnOfANewOneDoesNotSpeakForAll(t *testing.T) {
	f, deaf := newFirm(t), new(deafToMembers)
	hub := f.start(beside(server.Config{}))
	retired := f.start(beside(server.Config{Listen: settledAddress(t)}, hub))
	f.awaitCluster()
	waysToStop["drained"](retired)
	behind := f.start(onlyByNATS(server.Config{Peers: []string{hub.url, retired.url}, Lab: server.Lab{HTTP: deaf}}))
	eventually(t, "it speaks for three", func() bool { view := f.overview(behind); return view.Complete && len(view.Relays) == 3 })
	deaf.Store(true)
	f.start(onlyByNATS(beside(server.Config{}, hub)))
	eventually(t, "it says that it may not know all", func() bool {
		view := f.overview(behind)
		return len(view.Relays) == 3 && !view.KnowsAll && len(f.past(behind, time.Now().Add(-time.Minute)).Caveats) > 0
	})
}

func TestARelayThatAnotherHearsIsNotRemoved(t *testing.T) {
	f := newFirm(t)
	hub := f.start(beside(server.Config{}))
	far := f.start(beside(server.Config{}, hub))
	f.awaitCluster()
	// It has no NATS, cannot dial the far one, and cannot be dialled.
	view := new(blinkers)
	view.hide(far)
	near := f.start(server.Config{Peers: []string{hub.url}, URL: "http://" + settledAddress(t), Lab: server.Lab{HTTP: view}})
	var got response
	eventually(t, "it has been told of the far one", func() bool {
		got = call("DELETE", "http://"+near.Addrs().HTTP+"/api/relay?relay="+far.url, f.token(token.Everything), "")
		return got.StatusCode != http.StatusNotFound
	})
	if got.StatusCode != http.StatusConflict {
		t.Errorf("the removal gets %s %s", got.Status, got.body)
	}
}

func TestACameraThatAnEdgeCannotForwardIsNotDenied(t *testing.T) {
	f := newFirm(t)
	shore := f.whenReady(f.start(server.Config{StateDir: t.TempDir(), Advertise: []string{settledAddress(t)}})) // no video gets there
	ship := f.edge(token.Grant{Edge: "ship", Publish: []string{"crane"}}, shore.url, 1)
	ship.publish("private")
	ship.awaitList(true, "private")
	eventually(t, "with nothing to forward, the cluster is sure", func() bool { return f.isSure(shore) })
	ship.publish("crane")
	eventually(t, "the cluster says that it does not know", func() bool {
		return !get[struct{ Complete bool }](shore.url+"/api/cameras", f.token(watching("*"))).Complete && f.playerGets(shore, "crane") == http.StatusServiceUnavailable
	})
}

func TestTheClustersAnswersOwnUpToWhatAnEdgeHasYetToReport(t *testing.T) {
	f := newFirm(t)
	shore := f.shore()
	ship := f.edge(token.Grant{Edge: "ship", Publish: []string{"crane"}}, shore.url, 1)
	eventually(t, "the cluster knows the edge, and is sure", func() bool { return len(f.overview(shore).Edges) == 1 && f.isSure(shore) })
	if list := get[overview.ViewerList](shore.url+"/api/viewers", f.token(token.Everything)); list.Complete || !slices.Equal(list.Edges, []string{"ship"}) {
		t.Errorf("the viewers are %+v", list)
	}
	eventually(t, "an edge that is heard denies a camera", func() bool {
		got := call("POST", shore.url+"/whep/crane", f.token(watching("*")), offer("player"))
		return got.StatusCode == http.StatusNotFound && strings.Contains(got.body, "On an edge")
	})
	ship.relays[0].Close()
	lost, player := time.Now(), make(chan int)
	go func() { time.Sleep(200 * time.Millisecond); player <- f.playerGets(shore, "crane") }() // a report may have been on its way
	defer func() {
		if got := <-player; got != http.StatusServiceUnavailable {
			t.Errorf("a camera that may just have begun there gets %d", got)
		}
	}()
	eventually(t, "the cluster misses the edge", func() bool {
		asked := time.Now()
		list := get[struct {
			Complete bool
			AgeMs    int64 `json:"age_ms"`
		}](shore.url+"/api/cameras", f.token(watching("crane")))
		if list.Complete && list.AgeMs < asked.Sub(lost).Milliseconds() {
			t.Fatalf("a list of %d ms is complete %v after the edge's last word", list.AgeMs, asked.Sub(lost))
		}
		return !list.Complete
	})
}

func TestAnEdgeLooksForAHigherRankAsSoonAsItsOwnCameraDials(t *testing.T) {
	f := newFirm(t)
	shore := f.shore()
	main := testkit.Must(f.signer.Sign("main", token.Grant{Publish: []string{"mast"}, Rank: 5}, time.Now().Add(time.Hour)))
	defer testkit.Must(footage.Pipeline().Camera(0).Publish(client.PublishConfig{Relays: []string{shore.url}, Camera: "mast", Token: main})).Close()
	f.awaitListed(shore, "mast")
	ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"*"}}, shore.url, 0)
	c := server.Config{Upstream: []string{shore.url}, EdgeToken: ship.credential, StateDir: t.TempDir()}
	c.Lab.HTTP = roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.URL.Path == "/edge/report" { // after each of which it would look anyway
			<-t.Context().Done()
		}
		return http.DefaultTransport.RoundTrip(r)
	})
	aboard := f.whenReady(ship.start(c))
	ship.awaitList(true, "mast")
	ship.publish("mast")
	eventually(t, "the edge knows of both", func() bool {
		return strings.Contains(call("GET", aboard.url+"/api/cameras", ship.crew(), "").body, `"contested":true`)
	})
}

func TestAnEdgesCompleteListIsNoOlderThanTheClusters(t *testing.T) {
	f := newFirm(t)
	shore := f.shore()
	ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"*"}}, shore.url, 1)
	ship.awaitList(true)
	f.publish(shore, "mast", footage.Pipeline())
	time.Sleep(6 * time.Second) // in which nobody asks
	if list := get[struct {
		Cameras  []struct{}
		Complete bool
	}](ship.relays[0].url+"/api/cameras", ship.crew()); list.Complete && len(list.Cameras) == 0 {
		t.Error("a complete list lacks a camera that has been live for 6 s")
	}
}

func TestPagesHaveARelayOnceThoughItHasTwoNames(t *testing.T) {
	f := newFirm(t)
	named := f.start(beside(server.Config{}))
	c := beside(server.Config{}, named)
	c.Peers = []string{strings.Replace(named.url, "127.0.0.1", "localhost", 1)}
	asked := f.start(c)
	eventually(t, "a walk of the pages has each relay once", func() bool {
		var walked []string
		for after, more := "", true; more; {
			page := get[overview.Cluster](asked.url+"/api/cluster?relays=1&after="+after, f.token(token.Everything))
			for _, r := range page.Relays {
				walked = append(walked, string(r.Address))
			}
			if after, more = string(page.Next), page.Next != ""; page.Fleet == nil || page.Fleet.Ready < 2 {
				return false
			}
		}
		return slices.Equal(walked, []string{min(named.url, asked.url), max(named.url, asked.url)})
	})
}
