package server_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	natsd "github.com/nats-io/nats-server/v2/server"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

// The gaps in which a camera is missed last an instant. These tests hold them open, by changing what a relay is told.

// misled is a relay that hears something else in the place of each announcement.
type misled struct {
	session.Server
	instead func(message []byte) [][]byte
}

func (m misled) Heard(now units.Instant, subject string, message []byte) {
	if !strings.HasPrefix(subject, cluster.Subject) {
		m.Server.Heard(now, subject, message)
		return
	}
	for _, message := range m.instead(message) {
		m.Server.Heard(now, subject, message)
	}
}

func mislead(c *server.Config, instead func(message []byte) [][]byte) {
	c.Lab.Tap = func(shell session.Shell, build func(session.Shell) session.Server) session.Server {
		return misled{tapOnlyByNATS(shell, build), instead}
	}
}

// deserted is the relay that a camera seems to have left. It says that it has none.
type deserted struct {
	url   atomic.Value
	asked atomic.Int32
}

func (d *deserted) RoundTrip(r *http.Request) (*http.Response, error) {
	if d.url.Load() != "http://"+r.URL.Host || r.URL.Path != "/peer/cameras" {
		return http.DefaultTransport.RoundTrip(r)
	}
	d.asked.Add(1)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"here": []}`)), Request: r}, nil
}

func (f *firm) playerGets(r relay, camera string) int {
	return call("POST", r.url+"/whep/"+camera, f.token(watching("*")), offer("player")).StatusCode
}

func (f *firm) lists(r relay, camera string) bool {
	return strings.Contains(call("GET", r.url+"/api/cameras", f.token(watching("*")), "").body, `"`+camera+`"`)
}

// threeOnNATS starts three relays, and returns a way to stop their NATS.
func (f *firm) threeOnNATS(c server.Config) (stop func()) {
	nats := testkit.Must(natsd.NewServer(&natsd.Options{Host: "127.0.0.1", Port: natsd.RANDOM_PORT, NoSigs: true}))
	f.Cleanup(nats.Shutdown)
	if nats.Start(); !nats.ReadyForConnections(time.Minute) {
		f.Fatal("NATS did not start")
	}
	c.NATS = []string{nats.ClientURL()}
	for range 3 {
		f.start(c)
	}
	for _, r := range f.relays {
		eventually(f.T, "the relays find each other", func() bool { return len(f.overview(r).Relays) == 3 })
	}
	return nats.Shutdown
}

// others returns the relays but for a publisher's own, once it has a standby.
func (f *firm) others(p *client.Publisher) (home string, others []relay) {
	eventually(f.T, "a standby", func() bool { stats := p.Stats(); home = stats.Relay; return stats.Standby != "" && home != "" })
	return home, slices.DeleteFunc(slices.Clone(f.relays), func(r relay) bool { return r.url == home })
}

func TestACameraThatBeginsBeforeItsRelayHasMissedABeatGetsNo404(t *testing.T) {
	f := newFirm(t)
	home := f.start(server.Config{BusListen: "127.0.0.1:0"})
	c := server.Config{BusListen: "127.0.0.1:0", BusRoutes: []string{home.Addrs().Bus}}
	mislead(&c, func(message []byte) [][]byte {
		return [][]byte{bytes.ReplaceAll(message, []byte(`"drone"`), []byte(`"other"`))}
	})
	other := f.start(c)
	eventually(t, "ready", func() bool { return f.playerGets(home, "crane") == http.StatusNotFound })
	bareEncoder{offer: "ffmpeg", path: "/whip/drone?insist=1", payloadType: 106, layers: []int{1}}.publish(f, home)
	f.awaitListed(home, "drone")
	eventually(t, "the relays find each other", func() bool { return len(f.overview(other).Relays) == 2 })
	time.Sleep(200 * time.Millisecond) // for so long a peer's answer may be old
	eventually(t, "it is found, and one that nobody publishes is not", func() bool {
		asked := time.Now()
		if f.playerGets(other, "crane") != http.StatusNotFound {
			return false
		}
		status := f.playerGets(other, "drone")
		if status == http.StatusNotFound && time.Since(asked) < 500*time.Millisecond { // a peer that is slower is not waited for
			t.Fatal("a camera that is live got a 404")
		}
		return status < http.StatusBadRequest && f.playerGets(other, "crane") == http.StatusNotFound
	})
}

// Its relay is back at once, and withdraws its claim before its standby has any video.
func TestACameraThatIsFailingOverIsListedAndGetsNo404(t *testing.T) {
	f := newFirm(t)
	var restarted deserted
	var withdrawn atomic.Int32
	c := server.Config{Lab: server.Lab{HTTP: &restarted}}
	mislead(&c, func(message []byte) [][]byte {
		var from cluster.Load
		if json.Unmarshal(message, &from); restarted.url.Load() != string(from.Address) {
			return [][]byte{message}
		}
		withdrawn.Add(1)
		roster := `{"address": "` + string(from.Address) + `", "roster": true`
		return [][]byte{[]byte(roster + `, "claims": [{"camera": "drone"}]}`), []byte(roster + "}")}
	})
	f.threeOnNATS(c)
	home, others := f.others(f.publish(f.relays[0], "drone", footage.Pipeline()))
	restarted.url.Store(home)
	eventually(t, "what they knew before has lapsed", func() bool { return withdrawn.Load() >= 8 })
	for _, r := range others {
		eventually(t, "it is found, and one that nobody publishes is not", func() bool {
			return f.playerGets(r, "drone") < http.StatusBadRequest && f.lists(r, "drone") && f.playerGets(r, "crane") == http.StatusNotFound
		})
	}
}

func TestWithoutNATSACameraThatMovesStaysListed(t *testing.T) {
	f := newFirm(t)
	var left deserted
	stopNATS := f.threeOnNATS(onlyByNATS(server.Config{Lab: server.Lab{HTTP: &left}}))
	publisher := f.publish(f.relays[0], "drone", footage.Pipeline())
	home, others := f.others(publisher)
	stopNATS()
	left.url.Store(home)
	for _, r := range others {
		asked := left.asked.Load()
		eventually(t, "it is listed, though its relay has twice denied it", func() bool {
			return f.lists(r, "drone") && left.asked.Load() >= asked+3
		})
	}
	publisher.Close()
	eventually(t, "it is dropped once it has ended", func() bool { return !f.lists(others[0], "drone") && !f.lists(others[1], "drone") })
}

// It may be on its way to another, where it has no session yet.
func TestWithoutNATSACameraIsNotDroppedAsSoonAsItsRelayIsSilent(t *testing.T) {
	f := newFirm(t)
	home := f.lone()
	f.publish(home, "drone", footage.Pipeline())
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	var mute, missed atomic.Bool
	c := server.Config{NATS: []string{silent.Addr().String()}, Peers: []string{home.url}}
	c.Lab.HTTP = roundTripper(func(r *http.Request) (*http.Response, error) {
		if mute.Load() && r.URL.Path == "/peer/cameras" {
			missed.Store(true)
			return nil, errors.New("no answer")
		}
		if r.URL.Path == "/peer/members" { // unnamed, it is not counted, and so gets neither a session nor a standby by which to know better
			r = r.Clone(r.Context())
			r.URL.RawQuery = ""
		}
		return http.DefaultTransport.RoundTrip(r)
	})
	other := f.start(c)
	eventually(t, "the first list after that has it", func() (listed bool) {
		mute.Store(false)
		missed.Store(false)
		eventually(t, "it is listed", func() bool { return f.lists(other, "drone") })
		for mute.Store(true); !missed.Load(); time.Sleep(20 * time.Millisecond) {
			listed = f.lists(other, "drone")
		}
		return listed
	})
	eventually(t, "it is dropped", func() bool { return !f.lists(other, "drone") })
}

func TestAStandbyDoesNotListACameraThatSendsNoVideo(t *testing.T) {
	f := newFirm(t)
	stopNATS := f.threeOnNATS(onlyByNATS(server.Config{}))
	publisher := testkit.Must(client.Publish(client.PublishConfig{
		Relays: []string{f.relays[0].url}, Camera: "drone", Token: f.token(token.Grant{Publish: []string{"drone"}}), Codec: footage.Pipeline().Codec, Layers: 1,
	}))
	t.Cleanup(publisher.Close)
	eventually(t, "its standby has no such camera", func() bool {
		stats := publisher.Stats()
		return stats.Standby != "" && f.playerGets(relay{url: stats.Standby}, "drone") == http.StatusNotFound
	})
	stopNATS()
	for _, r := range f.relays {
		eventually(t, "it misses NATS", func() bool {
			seen := f.overview(r).Relays
			return len(seen) == 3 && seen[0].Isolated && seen[1].Isolated && seen[2].Isolated
		})
	}
	time.Sleep(2 * time.Second) // for so long a list may be old
	eventually(t, "no relay lists it", func() bool {
		return !slices.ContainsFunc(f.relays, func(r relay) bool { return f.lists(r, "drone") })
	})
}

// A relay that is dead, with a camera that has ended, sends the others just the same: nothing.
func TestACameraThatIsWhollyBeyondACutGetsNo404(t *testing.T) {
	f := newFirm(t)
	far := f.lone()
	f.publish(far, "drone", footage.Pipeline())
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	c := server.Config{NATS: []string{silent.Addr().String()}, Peers: []string{far.url}}
	c.Lab.HTTP = roundTripper(func(*http.Request) (*http.Response, error) { return nil, errors.New("no answer") })
	near := f.start(c)
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
		if got := call("POST", near.url+"/whep/drone", f.token(watching("*")), offer("player")); got.StatusCode == http.StatusNotFound {
			t.Fatal(got.body)
		}
	}
}

// tardy holds up the first question about a peer's cameras, once it is armed.
type tardy struct {
	armed       atomic.Bool
	asked, free chan struct{}
}

func (d *tardy) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/peer/cameras" && r.URL.Query().Has("expected") && d.armed.Swap(false) {
		close(d.asked)
		<-d.free
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestAnOfferThatWaitsForIts404HoldsNoPlaceOfItsTokens(t *testing.T) {
	f, peers := newFirm(t), &tardy{asked: make(chan struct{}), free: make(chan struct{})}
	home := f.start(server.Config{BusListen: "127.0.0.1:0", Lab: server.Lab{HTTP: peers}})
	f.start(server.Config{BusListen: "127.0.0.1:0", BusRoutes: []string{home.Addrs().Bus}})
	eventually(t, "ready", func() bool { return f.playerGets(home, "crane") == http.StatusNotFound })
	bareEncoder{offer: "ffmpeg", path: "/whip/drone?insist=1", payloadType: 106, layers: []int{1}}.publish(f, home)
	f.awaitListed(home, "drone")
	one := f.token(token.Grant{Watch: []string{"*"}, Sessions: 1})
	peers.armed.Store(true)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer close(peers.free)
	asking.Go(func() {
		for peers.armed.Load() {
			call("POST", home.url+"/whep/crane", one, offer("player"))
			time.Sleep(100 * time.Millisecond)
		}
	})
	<-peers.asked
	if got := call("POST", home.url+"/whep/drone?insist=1", one, offer("player")); got.StatusCode == http.StatusTooManyRequests {
		t.Errorf("a token with no session was told: %s", got.body)
	}
}
