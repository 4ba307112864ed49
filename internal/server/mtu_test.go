package server_test

import (
	"errors"
	"net/http"
	"strconv"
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

// smallMTU is a network that loses long datagrams. It lets a WebSocket through only once UDP
// has had its chance, since on a busy machine one may win the race by luck.
type smallMTU struct {
	*network
	triedUDP atomic.Bool
	upgrades atomic.Int32
}

func (f *firm) smallMTU(largest int) *smallMTU {
	n := &smallMTU{network: f.network(false)}
	n.LargestUDP = largest
	return n
}

func (n *smallMTU) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Header.Get("Upgrade") != "" && !n.triedUDP.Load() {
		return nil, errors.New("no WebSocket yet")
	}
	if request.Header.Get("Upgrade") != "" {
		n.upgrades.Add(1)
	}
	return n.network.RoundTrip(request)
}

func TestAViewerLeavesAPathThatPassesChecksButNoHandshake(t *testing.T) {
	f := newFirm(t)
	r, path := f.lone(), f.smallMTU(400)
	f.publish(r, "drone", footage.Pipeline())
	v := f.watch(r, "drone", client.WatchConfig{Network: client.Network{HTTP: path}})
	time.Sleep(2 * time.Second)
	path.triedUDP.Store(true)
	v.awaitVideo()
}

func TestAViewerLeavesAPathThatPassesAHandshakeButNoKeyframe(t *testing.T) {
	t.Parallel()
	f := alone(t)
	r, path, w := f.lone(), f.smallMTU(1000), f.witness(nil)
	f.publish(r, "drone", footage.Pipeline())
	var viewers []*viewer
	for range 3 { // a stall of the machine may move one
		v := f.watch(r, "drone", client.WatchConfig{Network: client.Network{HTTP: path}})
		eventually(t, "it has a session", func() bool { return v.Stats().Relay != "" })
		viewers = append(viewers, v)
	}
	path.triedUDP.Store(true)
	w.sleep(8 * time.Second) // the page gives a carrier that brings no video 3 s
	for _, v := range viewers {
		if len(v.got()) == 0 {
			t.Fatalf("a viewer stayed on a path that loses every large packet, and says %q", v.Stats().Why)
		}
	}
}

func TestAViewerWithNoCameraStaysOnAPathThatIsWideEnough(t *testing.T) {
	f := newFirm(t)
	r, path := f.lone(), f.smallMTU(1232)
	v := f.watch(r, "drone", client.WatchConfig{Network: client.Network{HTTP: path}})
	eventually(t, "it has a session", func() bool { return v.Stats().Relay != "" })
	time.Sleep(time.Second) // for any WebSocket that raced it
	path.triedUDP.Store(true)
	time.Sleep(5 * time.Second)
	if strings.Contains(v.Stats().Why, "MTU") || path.upgrades.Load() > 0 {
		t.Errorf("it left UDP, and says %q", v.Stats().Why)
	}
}

func TestAPublisherGetsThroughAPathThatLosesLargePackets(t *testing.T) {
	t.Parallel()
	f := alone(t)
	r, path, clip := f.lone(), f.smallMTU(1000), footage.Pipeline()
	path.triedUDP.Store(true)
	camera := clip.Camera(0)
	p := testkit.Must(client.Publish(client.PublishConfig{
		Relays: []string{r.url}, Camera: "drone", Token: f.token(mayPublish), Codec: clip.Codec, Layers: 1, Network: client.Network{HTTP: path},
		OnKeyframeRequest: func(int) { camera.RequestKeyframe(1) },
	}))
	t.Cleanup(p.Close)
	repeat(t, footage.FrameInterval, func(now time.Time) {
		frame := camera.Next()[1]
		p.Write(client.Frame{Keyframe: frame.Keyframe, Captured: now, Data: frame.Data})
	})
	v := f.watch(r, "drone", client.WatchConfig{})
	if time.Sleep(8 * time.Second); len(v.got()) == 0 {
		t.Fatal("no frame got through")
	}
}

// A relay's packets are as large as the camera made them, and here larger than the least that a trial has.
func TestAViewerLeavesAPathThatPassesASmallTrialButNoKeyframe(t *testing.T) {
	t.Parallel()
	f := alone(t)
	r, path := f.lone(), f.smallMTU(1252)
	bareEncoder{offer: "ffmpeg", path: "/whip/drone", payloadType: 106, layers: []int{2}, packetSize: 1400}.publish(f, r)
	f.awaitListed(r, "drone")
	v := f.watch(r, "drone", client.WatchConfig{Network: client.Network{HTTP: path}})
	eventually(t, "it has a session", func() bool { return v.Stats().Relay != "" })
	path.triedUDP.Store(true)
	v.awaitVideo()
}

func TestVideoCrossesAnEdgesLinkThatLosesLargePackets(t *testing.T) {
	t.Parallel()
	for _, largest := range []int{600, 1000} {
		t.Run(strconv.Itoa(largest), func(t *testing.T) { watchAtAnEdgeBehind(t, largest) })
	}
}

func watchAtAnEdgeBehind(t *testing.T, largest int) {
	t.Parallel()
	f := alone(t)
	shore := f.shore()
	ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"mast"}}, shore.url, 0)
	aboard := ship.start(server.Config{Upstream: []string{shore.url}, EdgeToken: ship.credential, StateDir: t.TempDir(), Lab: server.Lab{HTTP: f.smallMTU(largest)}})
	eventually(t, "the edge is ready", func() bool { return call("GET", aboard.url+"/readyz", "", "").StatusCode == http.StatusOK })
	bareEncoder{offer: "ffmpeg", path: "/whip/mast", payloadType: 106, layers: []int{1}, packetSize: 1400}.publish(f, shore)
	v := ship.watch(aboard, "mast", client.WatchConfig{Token: ship.crew()})
	eventually(t, "145 of 150 frames cross", func() bool {
		frames := v.got()
		for i := 144; i < len(frames); i++ {
			if frames[i].Captured.Sub(frames[i-144].Captured) < 150*footage.FrameInterval {
				return true
			}
		}
		return false
	})
}
