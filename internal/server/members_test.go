package server_test

import (
	"context"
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
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

// isSure reports whether a relay denies a camera that nobody publishes, and calls its list complete.
func (f *firm) isSure(r relay) bool {
	_, err := client.Cameras(f.Context(), r.url, f.token(watching("*")))
	return err == nil && f.playerGets(r, "crane") == http.StatusNotFound
}

// isUnsure reports whether it says, both ways, that it cannot know.
func (f *firm) isUnsure(r relay) bool {
	_, err := client.Cameras(f.Context(), r.url, f.token(watching("*")))
	got := call("POST", r.url+"/whep/crane", f.token(watching("*")), offer("player"))
	if got.StatusCode == http.StatusNotFound {
		f.Fatalf("a player is told %s", got.body)
	}
	return errors.Is(err, client.ErrIncomplete) && got.StatusCode == http.StatusServiceUnavailable &&
		got.Header.Get("Retry-After") != "" && strings.Contains(got.body, "not known")
}

func TestADeadRelayLeavesAnswersOpenUntilAnOperatorRemovesIt(t *testing.T) {
	f := newFirm(t)
	c := server.Config{BusListen: "127.0.0.1:0"}
	for range 3 {
		c.BusRoutes = append(c.BusRoutes, f.start(c).Addrs().Bus)
	}
	f.awaitCluster()
	one, two, dead := f.relays[0], f.relays[1], f.relays[2]
	operator := f.token(token.Grant{Operate: true})
	remove := func(address, bearer string, want int) {
		t.Helper()
		if got := call("DELETE", one.url+"/api/relay?relay="+address, bearer, ""); got.StatusCode != want {
			t.Errorf("removing %q gets %d, not %d: %s", address, got.StatusCode, want, got.body)
		}
	}
	remove(dead.url, operator, http.StatusConflict)
	remove(one.url, operator, http.StatusConflict)
	remove(strings.Replace(one.url, "127.0.0.1", "localhost", 1), operator, http.StatusNotFound)
	remove("", operator, http.StatusBadRequest)

	dead.Close()
	eventually(t, "neither knows", func() bool { return f.isUnsure(one) && f.isUnsure(two) })
	late := f.start(c)
	eventually(t, "nor does one that never heard it", func() bool { return f.isUnsure(late) })

	remove(dead.url, f.token(watching("*")), http.StatusForbidden)
	if got := call("DELETE", two.url+"/peer/members?relay="+dead.url, operator, ""); got.StatusCode != http.StatusUnauthorized {
		t.Errorf("without the cluster's secret, a peer's request gets %d", got.StatusCode)
	}
	eventually(t, "it is removed", func() bool {
		return call("DELETE", one.url+"/api/relay?relay="+dead.url, operator, "").StatusCode == http.StatusOK
	})
	c.Peers = []string{dead.url}
	for _, r := range []relay{one, two, late, f.start(c)} {
		eventually(t, "each is sure again, and shows four relays", func() bool { return f.isSure(r) && len(f.overview(r).Relays) == 4 })
	}
}

func TestARelayThatStartsOutOfReachOfItsBusDeniesNoCamera(t *testing.T) {
	f := newFirm(t)
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	nowhere := []string{silent.Addr().String()}
	relays := []relay{f.start(server.Config{NATS: nowhere}), f.start(server.Config{BusListen: "127.0.0.1:0", BusRoutes: nowhere})}
	defer silent.Close()
	time.Sleep(time.Second)
	eventually(t, "neither knows", func() bool { return !slices.ContainsFunc(relays, func(r relay) bool { return !f.isUnsure(r) }) })
}

// Its settings are those of a cluster's first relay, which has restarted and is yet to be found by the rest.
func TestARelayThatWaitsToBeFoundDeniesNoCamera(t *testing.T) {
	f := newFirm(t)
	first := f.start(server.Config{BusListen: "127.0.0.1:0"})
	time.Sleep(time.Second)
	eventually(t, "it does not know", func() bool { return f.isUnsure(first) })
	f.start(server.Config{BusListen: "127.0.0.1:0", BusRoutes: []string{first.Addrs().Bus}})
	eventually(t, "it is sure once it has been found", func() bool { return f.isSure(first) })
}

// The peer may know of others, so a client that reaches both has still not heard from all.
func TestAListIsIncompleteUntilAPeerHasNamedTheMembers(t *testing.T) {
	f := newFirm(t)
	peer := f.start(server.Config{BusListen: "127.0.0.1:0"})
	cut := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("cut") }}
	near := f.start(server.Config{BusListen: "127.0.0.1:0", Peers: []string{peer.url}, Lab: server.Lab{HTTP: cut}})
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		if _, err := client.Cameras(t.Context(), near.url, f.token(watching("*"))); !errors.Is(err, client.ErrIncomplete) {
			t.Fatalf("the list came with %v", err)
		}
	}
	eventually(t, "it is sure once its only peer is removed", func() bool {
		call("DELETE", near.url+"/api/relay?relay="+peer.url, f.token(token.Grant{Operate: true}), "")
		return f.isSure(near)
	})
}

func TestADenialDoesNotSpeakForARelayThatHasLeft(t *testing.T) {
	f := newFirm(t)
	relays := f.cluster()
	waysToStop["drained"](relays[2])
	eventually(t, "the denial names it", func() bool {
		got := call("POST", relays[0].url+"/whep/crane", f.token(watching("*")), offer("player"))
		return got.StatusCode == http.StatusNotFound && strings.Contains(got.body, "unless on "+relays[2].url)
	})
}

func TestARelayThatSaidGoodbyeAndIsBackBeyondACutHasNoCameraDenied(t *testing.T) {
	f := newFirm(t)
	var cut atomic.Bool
	network := roundTripper(func(r *http.Request) (*http.Response, error) {
		if cut.Load() {
			return nil, errors.New("no answer")
		}
		return http.DefaultTransport.RoundTrip(r)
	})
	near := f.start(server.Config{BusListen: "127.0.0.1:0", Lab: server.Lab{HTTP: network}})
	far := f.start(server.Config{Peers: []string{near.url}})
	eventually(t, "they find each other", func() bool { return f.isSure(near) })
	waysToStop["drained"](far)
	time.Sleep(3 * time.Second) // for it counts as heard for 2.5 s
	eventually(t, "with no cut, answers are clean", func() bool { return f.isSure(near) && len(f.overview(near).Relays) == 1 })

	cut.Store(true)
	f.publish(f.start(server.Config{Listen: far.Addrs().HTTP}), "crane", footage.Pipeline())
	time.Sleep(150 * time.Millisecond) // for so long an answer is shared
	eventually(t, "lists say that they are incomplete, and the operator sees why", func() bool {
		if status := f.playerGets(near, "crane"); status == http.StatusNotFound {
			t.Fatal("a live camera is denied")
		}
		list := get[struct {
			Complete  bool
			Unreached []string
		}](near.url+"/api/cameras", f.token(watching("*")))
		return !list.Complete && slices.Equal(list.Unreached, []string{far.url}) && len(f.overview(near).Relays) == 2
	})

	call("DELETE", near.url+"/api/relay?relay="+far.url, f.token(token.Grant{Operate: true}), "")
	eventually(t, "a removal is stated as the operator's word", func() bool {
		return strings.Contains(call("POST", near.url+"/whep/crane", f.token(watching("*")), offer("player")).body, "unless on "+far.url+", which an operator has removed") &&
			get[struct{ Removed int }](near.url+"/api/cameras", f.token(watching("*"))).Removed == 1
	})
}

func TestARelayThatRemovesItselfLeavesCleanAnswersThoughItsMachineGoes(t *testing.T) {
	f := newFirm(t)
	stays := f.start(server.Config{BusListen: "127.0.0.1:0"})
	goes := f.start(server.Config{Peers: []string{stays.url}, RemoveOnStop: true})
	eventually(t, "they find each other", func() bool { return f.isSure(stays) && f.isSure(goes) })
	waysToStop["drained"](goes)
	if silent, err := net.Listen("tcp", goes.Addrs().HTTP); err == nil {
		defer silent.Close()
	}
	time.Sleep(4 * time.Second) // by when nothing that it said counts
	eventually(t, "the other is sure", func() bool {
		return f.isSure(stays) && get[struct{ Removed int }](stays.url+"/api/cameras", f.token(watching("*"))).Removed == 1
	})
}

// A second player at its address looks like the first, come back from a dead proxy.
func TestNoPlainPlayerIsKeptWhoseRedirectWouldHaveWorked(t *testing.T) {
	for name, held := range map[string]bool{"a viewer holds the camera where it is": true, "the camera can come": false} {
		t.Run(name, func(t *testing.T) {
			f := newFirm(t)
			f.plainHTTP = true
			failing := f.proxiedWith(server.Lab{Tap: tapOnlyByNATS}) // so that video comes only with the camera
			publisher := f.publish(f.relays[0], "drone", footage.Pipeline())
			eventually(t, "it has a standby", func() bool { return publisher.Stats().Standby != "" })
			home, other := around(f.relays, publisher.Stats().Relay)
			f.awaitListed(other, "drone")
			if held {
				failing[other.url].Store(true)
				f.watch(home, "drone", client.WatchConfig{}).awaitVideo()
			}
			failing[home.url].Store(true)
			kept := func() bool {
				status := f.playerGets(relay{url: "http://" + other.Addrs().HTTP}, "drone")
				if status != http.StatusTemporaryRedirect && publisher.Stats().Relay != other.url {
					t.Fatalf("a player gets %d where there is no video for it", status)
				}
				return status == http.StatusCreated
			}
			if !held {
				eventually(t, "the camera is called, and a player is then kept", kept)
				return
			}
			for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
				if kept() {
					t.Fatal("the camera left its viewer")
				}
			}
		})
	}
}
