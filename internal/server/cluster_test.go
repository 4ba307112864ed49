package server_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/lab/footage"
)

// cluster starts three relays, of which the later know only the first's bus.
func (f *firm) cluster() []relay {
	c := server.Config{BusListen: "127.0.0.1:0"}
	c.BusRoutes = []string{f.start(c).Addrs().Bus}
	f.start(c)
	f.start(c)
	for _, r := range f.relays {
		eventually(f.T, "the relays find each other", func() bool {
			relays := f.overview(r).Relays
			return len(relays) == 3 && !slices.ContainsFunc(relays, func(r overview.Relay) bool { return !r.Ready })
		})
	}
	return f.relays
}

func (f *firm) overview(r relay) overview.Cluster {
	return get[overview.Cluster](r.url+"/api/cluster", f.token(token.Grant{Operate: true}))
}

// around returns the relay at url, and one that is not.
func around(relays []relay, url string) (at, other relay) {
	i := slices.IndexFunc(relays, func(r relay) bool { return r.url == url })
	return relays[i], relays[(i+1)%len(relays)]
}

var waysToStop = map[string]func(relay){
	"closed": relay.Close,
	"drained": func(r relay) {
		signalled, signal := context.WithCancel(context.Background())
		signal()
		r.Wait(signalled)
	},
}

func TestVideoOutlivesItsRelay(t *testing.T) {
	for how, stop := range waysToStop {
		t.Run(how, func(t *testing.T) {
			f := newFirm(t)
			relays := f.cluster()
			publisher := f.publish(relays[0], "drone", footage.Pipeline())
			home, other := around(relays, publisher.Stats().Relay)
			v := f.watch(other, "drone", client.WatchConfig{})
			v.awaitVideo()
			eventually(t, "both have a standby", func() bool { return v.Stats().Standby != "" && publisher.Stats().Standby != "" })
			stop(home)
			v.await("video from another relay", func(frame client.Frame) bool { return frame.Relay != home.url })
			decodes(t, v.got())
		})
	}
}

func TestAnyRelayLeadsToTheCameraAndAnswersForAll(t *testing.T) {
	f := newFirm(t)
	f.plainHTTP = true
	relays := f.cluster()
	w := f.witness(relays)
	publisher := f.publish(relays[0], "drone", footage.Pipeline())
	home, other := around(relays, publisher.Stats().Relay)
	first := home
	mayMove := func() bool { return w.silenced(time.Time{}) || w.starved(first, time.Time{}) } // at once, or later after its viewers
	moved := func(since time.Time) bool {
		return publisher.Stats().Relay != home.url && w.stoodStill(since) && mayMove()
	}
	follow := func() { // on a calm host the camera has no reason to move
		if at := publisher.Stats().Relay; at != "" && w.stoodStill(time.Time{}) && mayMove() {
			home, other = around(relays, at)
		}
	}
	diverted := func(since time.Time) bool { return w.starved(home, since) || moved(since) }
	f.awaitListed(other, "drone")
	bearer, operator := f.token(watching("drone")), f.token(token.Grant{Operate: true})

	f.holds(func() (wrong []error) {
		follow()
		plain := call("POST", other.url+"/whep/drone?token="+bearer, "", offer("player"))
		if to := plain.Header.Get("Location"); plain.StatusCode != http.StatusTemporaryRedirect || !strings.HasPrefix(to, home.url) {
			wrong = append(wrong, misplaced("a plain player", plain, diverted))
		} else if there := call("POST", to, "", offer("player")); !strings.HasPrefix(there.Header.Get("Location"), home.url+"/session/") {
			wrong = append(wrong, misplaced("and there it", there, diverted))
		}
		steered := call("POST", other.url+"/whep/drone?steered=1", bearer, offer("player"))
		if steered.StatusCode != http.StatusMisdirectedRequest || !strings.Contains(steered.body, home.url) {
			wrong = append(wrong, misplaced("a steered player", steered, diverted))
		}
		return wrong
	})

	f.watch(other, "drone", client.WatchConfig{}).awaitVideo()
	f.watch(other, "drone", client.WatchConfig{}).awaitVideo()
	f.holds(func() (wrong []error) {
		follow()
		var seen overview.Cluster
		eventually(t, "the operator sees two viewers behind one address", func() bool { seen = f.overview(other); return len(seen.Uplinks) == 1 })
		if len(seen.Cameras) != 1 || string(seen.Cameras[0].Relay) != home.url {
			unheard := slices.ContainsFunc(seen.Relays, func(r overview.Relay) bool { return r.Error != "" })
			silent := len(seen.Cameras) == 0 && unheard || len(seen.Cameras) == 1 && seen.Cameras[0].Relay == ""
			wrong = append(wrong, suspect{fmt.Errorf("the operator sees the cameras %+v", seen.Cameras), func(since time.Time) bool {
				return w.stoodStill(since) && (silent || publisher.Stats().Failovers > 0 && mayMove())
			}})
		}
		if nobody := get[struct{ Viewers []overview.Viewer }](other.url+"/api/viewers?camera=crane", operator); len(nobody.Viewers) > 0 {
			t.Errorf("another camera has the viewers %+v", nobody)
		}
		worst := seen.Worst[0]
		path := fmt.Sprintf("/api/viewer?relay=%s&session=%d", url.QueryEscape(string(worst.Relay)), worst.Session)
		for _, r := range relays {
			asked := time.Now()
			if got := get[overview.Viewer](r.url+path, operator); got.Session == 0 {
				gaveUp := time.Since(asked) >= time.Second
				wrong = append(wrong, suspect{fmt.Errorf("%s does not find the viewer", r.url), func(since time.Time) bool {
					return w.stoodStill(since) && (gaveUp || get[overview.Viewer](string(worst.Relay)+path, operator).Session == 0) // or it has moved
				}})
			} else if got.Name != "tester" || got.Reason == "" || len(got.History) == 0 {
				wrong = append(wrong, fmt.Errorf("%s tells of the viewer %+v", r.url, got))
			}
		}
		return wrong
	})
}

func TestALoneRelayGoesByWhateverItIsCalled(t *testing.T) {
	f := newFirm(t)
	r := f.start(server.Config{Listen: ":0"})
	r.url = strings.Replace(r.url, "localhost", "127.0.0.1", 1)
	f.publish(r, "drone", footage.Pipeline())
	if list := call("GET", r.url+"/api/cameras", f.token(watching("*")), "").body; !strings.Contains(list, r.url) {
		t.Errorf("a page at %s is sent to %s", r.url, list)
	}
}

func TestAnOperatorSeesARelayThatIsDown(t *testing.T) {
	f := newFirm(t)
	gone := httptest.NewServer(nil)
	gone.Close()
	relays := f.overview(f.start(server.Config{Peers: []string{gone.URL}})).Relays
	if !slices.ContainsFunc(relays, func(r overview.Relay) bool { return string(r.Address) == gone.URL && r.Error != "" }) {
		t.Errorf("the operator sees %+v", relays)
	}
}

// startWithTLS starts a relay, and returns a transport that trusts it.
func (f *firm) startWithTLS() (relay, *http.Transport) {
	donor := httptest.NewTLSServer(nil) // of a certificate for 127.0.0.1, and a client that trusts it
	defer donor.Close()
	pair, cert, key := donor.TLS.Certificates[0], f.keys+".crt", f.keys+".key"
	f.write(cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}))
	f.write(key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))}))
	return f.start(server.Config{TLSCert: cert, TLSKey: key}), donor.Client().Transport.(*http.Transport)
}

func TestHTTPS(t *testing.T) {
	f := newFirm(t)
	r, transport := f.startWithTLS()
	trusting := f.watch(r, "drone", client.WatchConfig{Network: client.Network{HTTP: transport}})
	eventually(t, "a session", func() bool { return strings.HasPrefix(trusting.Stats().Relay, "https://") })
	wary := f.watch(r, "drone", client.WatchConfig{})
	eventually(t, "a complaint", func() bool { return strings.Contains(wary.Stats().Why, "certificate") })
	old := &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS10, MaxVersion: tls.VersionTLS11}
	if _, err := tls.Dial("tcp", r.Addrs().HTTP, old); err == nil {
		t.Error("TLS 1.1 was accepted")
	}
}

func TestTheDashboardAndAlertsUseOnlyMetricsThatExist(t *testing.T) {
	r := newFirm(t).lone()
	call("GET", r.url+"/api/cameras", "", "") // a counter with labels appears with its first count
	metrics := call("GET", "http://"+r.Addrs().Admin+"/metrics", "", "").body
	for _, file := range []string{"alerts.yaml", "dashboard.json"} {
		for _, name := range regexp.MustCompile(`steadycast_\w+`).FindAll(testkit.Must(os.ReadFile("../../deploy/"+file)), -1) {
			ofGateway := strings.HasPrefix(string(name), "steadycast_gateway_") // see TestTheAlertsUseOnlyMetricsThatAGatewayHas
			if !ofGateway && !strings.Contains(metrics, fmt.Sprintf("# TYPE %s ", name)) {
				t.Errorf("%s uses %s", file, name)
			}
		}
	}
}

func TestALateSourceIsBlamedByName(t *testing.T) {
	for rule, tc := range map[string]struct{ latency, encoded time.Duration }{
		"when it sends no video at all":             {latency: 500 * time.Millisecond},
		"when encoding takes what time it had left": {latency: 300 * time.Millisecond, encoded: 390 * time.Millisecond},
	} {
		t.Run(rule, func(t *testing.T) {
			f := newFirm(t)
			relays, clip := f.cluster(), footage.Pipeline()
			publisher := testkit.Must(client.Publish(client.PublishConfig{
				Relays: []string{relays[0].url}, Camera: "drone", Token: f.token(token.Grant{Publish: []string{"drone"}}), Codec: clip.Codec, Layers: 1,
			}))
			t.Cleanup(publisher.Close)
			camera := clip.Camera(0)
			repeat(t, footage.FrameInterval, func(now time.Time) {
				publisher.Explain(client.SourceDelay{Latency: tc.latency})
				if frame := camera.Next()[0]; tc.encoded > 0 {
					publisher.Write(client.Frame{Keyframe: frame.Keyframe, Captured: now.Add(-tc.encoded), Data: frame.Data})
				}
			})
			f.awaitListed(relays[0], "drone")
			home, other := around(relays, publisher.Stats().Relay)
			v := f.watch(other, "drone", client.WatchConfig{})
			blamed := func() bool {
				cameras := f.overview(other).Cameras
				return strings.Contains(v.Stats().Why, "lower SRT's latency") && len(cameras) == 1 && cameras[0].Late && cameras[0].Remedy != ""
			}
			eventually(t, "the viewer and the operator are told", blamed)
			home.Close()
			eventually(t, "and by the next relay", func() bool { return v.Stats().Relay != home.url && blamed() })
		})
	}
}

func TestDiallingADeadPeerIsNoFailedHandshake(t *testing.T) {
	f := newFirm(t)
	c := server.Config{Admin: "127.0.0.1:0", BusListen: "127.0.0.1:0", Peers: []string{"http://127.0.0.1:1"}}
	r := f.start(c)
	time.Sleep(4 * time.Second)
	if failed := r.metric("failed_handshakes_total"); failed > 0 {
		t.Errorf("%v handshakes have failed, and no client has called", failed)
	}
}
