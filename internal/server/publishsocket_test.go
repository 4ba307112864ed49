package server_test

import (
	"encoding/binary"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/footage"
	"github.com/steadycast/steadycast/lab/link"
)

func TestWithUDPBlockedAPublisherSendsEveryLayerOnAWebSocketAndFailsOverOnOne(t *testing.T) {
	for how, stop := range waysToStop {
		t.Run(how, func(t *testing.T) {
			f := newFirm(t)
			relays, hotel := f.cluster(), f.network(true)
			publisher := f.publishBy(client.Network{HTTP: hotel}, relays[0], "drone", footage.Pipeline())
			v := f.watch(relays[0], "drone", client.WatchConfig{})
			v.await("the top layer", func(frame client.Frame) bool { return frame.Layer == 2 && frame.Publisher == "tester" })
			if err := publisher.Renew(t.Context(), f.token(mayPublish)); err != nil {
				t.Error(err)
			}
			var stats client.PublisherStats
			eventually(t, "it has a standby", func() bool { stats = publisher.Stats(); return stats.Standby != "" && stats.Relay != "" })
			home, _ := around(relays, stats.Relay)
			stop(home)
			eventually(t, "it has moved", func() bool { now := publisher.Stats().Relay; return now != "" && now != home.url })
			v.await("video from another relay", func(frame client.Frame) bool { return frame.Relay != home.url })
			decodes(t, v.got())
		})
	}
}

func TestAPublisherLeavesAPathThatPassesChecksButNoHandshake(t *testing.T) {
	f := newFirm(t)
	r, path := f.lone(), f.smallMTU(400)
	path.triedUDP.Store(true)
	f.publishBy(client.Network{HTTP: path}, r, "drone", footage.Pipeline())
	f.watch(r, "drone", client.WatchConfig{}).awaitVideo()
}

// olderRelay is a network on which UDP is blocked at first, toward relays that take no publisher on a WebSocket.
type olderRelay struct {
	blocked, open *network
	upgrades      atomic.Int32
}

func (o *olderRelay) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Header.Get("Upgrade") != "" {
		o.upgrades.Add(1)
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody, Request: request}, nil
	}
	if o.upgrades.Load() == 0 {
		return o.blocked.RoundTrip(request)
	}
	return o.open.RoundTrip(request)
}

func TestAPublisherGoesOnTryingUDPWhereItsWebSocketIsRefused(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	f.publishBy(client.Network{HTTP: &olderRelay{blocked: f.network(true), open: f.network(false)}}, r, "drone", footage.Pipeline())
	f.watch(r, "drone", client.WatchConfig{}).awaitVideo()
}

func TestWhatAStallHoldsInAPublishersWebSocketIsNeitherShownLateNorCalledYounger(t *testing.T) {
	f := newFirm(t)
	r, path := f.lone(), f.network(true)
	var stalled, asked atomic.Bool
	path.Publishes, path.Cut = true, func(_ string, heading link.Heading) bool { return heading == link.Up && stalled.Load() }
	p := testkit.Must(client.Publish(client.PublishConfig{
		Relays: []string{r.url}, Camera: "drone", Token: f.token(mayPublish), Layers: 1, Carrier: client.WebSocket,
		Network: client.Network{HTTP: path, ClockOffset: time.Hour}, OnKeyframeRequest: func(int) { asked.Store(true) },
	}))
	t.Cleanup(p.Close)
	began := time.Now()
	repeat(t, time.Second/30, func(now time.Time) {
		data, keyframe := append([]byte{0x11, 0, 0, 0x9d, 1, 0x2a, 0, 5, 0xd0, 2}, make([]byte, 2000)...), asked.Swap(false)
		if keyframe {
			data[0] = 0x10
		}
		p.Write(client.Frame{Keyframe: keyframe, Captured: now, Data: binary.BigEndian.AppendUint64(data, uint64(now.Sub(began)))})
	})
	v := f.watch(r, "drone", client.WatchConfig{})
	for _, stall := range []time.Duration{150 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second} {
		v.awaitVideo()
		stalled.Store(true)
		from := time.Now()
		time.Sleep(stall)
		until := time.Now()
		stalled.Store(false)
		v.awaitVideo()
		for _, frame := range v.got() {
			captured := began.Add(time.Duration(binary.BigEndian.Uint64(frame.Data[len(frame.Data)-8:])))
			if frame.Captured.IsZero() || frame.Captured.Sub(captured) > time.Millisecond {
				t.Fatalf("a frame was captured at %v, and dated %v", captured, frame.Captured)
			}
			if captured.After(from) && until.Sub(captured) > 400*time.Millisecond {
				t.Fatalf("a frame was shown that was %v old when the stall ended", until.Sub(captured))
			}
		}
	}
}

func TestAPublishersGreetingSaysWhatAnOffersStatusWould(t *testing.T) {
	f := newFirm(t)
	r, good := f.lone(), f.token(token.Grant{Publish: []string{"drone"}})
	for _, tc := range []struct {
		rule, path, token string
		want              int
	}{
		{"a good token", "drone?codec=h264&layers=3", good, http.StatusCreated},
		{"a bad token", "drone?codec=vp8&layers=1", "nonsense", http.StatusUnauthorized},
		{"a viewer's token", "drone?codec=vp8&layers=1", f.token(watching("*")), http.StatusForbidden},
		{"another camera's token", "mast?codec=vp8&layers=1", good, http.StatusForbidden},
		{"no codec of ours", "drone?codec=av1&layers=1", good, http.StatusBadRequest},
		{"no layers", "drone?codec=vp8", good, http.StatusBadRequest},
		{"too many", "drone?codec=vp8&layers=4", good, http.StatusBadRequest},
		{"an edge", "drone?codec=vp8&layers=1&edge=ship", good, http.StatusBadRequest},
	} {
		socket, greeting := f.openAsAPage(r.url+"/publish/"+tc.path, tc.token)
		if greeting.Status != tc.want {
			t.Errorf("%s: got %d %+v, want %d", tc.rule, greeting.Status, greeting.Problem, tc.want)
		}
		if greeting.Session != "" {
			subflow, _ := f.openAsAPage(r.url+greeting.Session, good)
			f.awaitClosed(subflow)
			call("DELETE", r.url+greeting.Session, "", "")
		}
		f.awaitClosed(socket)
	}
	if got := call("GET", r.url+"/publish/drone", good, ""); got.StatusCode != http.StatusUpgradeRequired || !strings.Contains(got.body, "Upgrade") {
		t.Errorf("a plain request got %d", got.StatusCode)
	}
}
