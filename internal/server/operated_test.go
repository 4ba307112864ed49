package server_test

import (
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestARelayWithNoKeysTellsTheOthersThatItIsNotReady(t *testing.T) {
	f := newFirm(t)
	c := server.Config{BusListen: "127.0.0.1:0"}
	good := f.start(c)
	c.BusRoutes, f.keys = []string{good.Addrs().Bus}, f.keys+".other"
	f.write(f.keys, f.signer.PublicPEM())
	other := f.start(c)
	await := func(what string, ready bool) {
		eventually(t, what, func() bool {
			return slices.ContainsFunc(f.overview(good).Relays, func(r overview.Relay) bool { return string(r.Address) == other.url && r.Ready == ready })
		})
	}
	await("it is ready", true)
	f.write(f.keys)
	await("it is not", false)
	f.write(f.keys, f.signer.PublicPEM())
	await("it is again", true)
}

func TestAHandshakeThatItsClientGivesUpHasFailed(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	f.publish(r, "drone", footage.Pipeline())
	answer := call("POST", r.url+"/whep/drone", f.token(watching("*")), offer("player"))
	time.Sleep(2500 * time.Millisecond)
	call("DELETE", r.url+answer.Header.Get("Location"), "", "")
	eventually(t, "it is counted", func() bool { return r.metric("failed_handshakes_total") >= 1 })
}

func TestAWebSocketBehindAProxyIsKnownByItsViewersAddress(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	f.publish(r, "drone", footage.Pipeline())
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(p *httputil.ProxyRequest) {
		p.SetURL(testkit.Must(url.Parse(r.url)))
		p.Out.Header.Set("X-Forwarded-For", "198.51.100.1, 203.0.113.7") // the first is the client's own word
	}})
	t.Cleanup(proxy.Close)
	for range 2 {
		f.watch(relay{url: proxy.URL}, "drone", client.WatchConfig{Carrier: client.WebSocket}).awaitVideo()
	}
	eventually(t, "they are listed at their own address", func() bool {
		return slices.ContainsFunc(f.overview(r).Uplinks, func(u overview.Uplink) bool { return u.Address == netip.MustParseAddr("203.0.113.7") })
	})
}

func TestAViewerThatAsksForAKeyframeIsGivenOneNext(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	f.publish(r, "drone", footage.Pipeline())
	v := f.watch(r, "drone", client.WatchConfig{})
	for range 4 { // one may come by chance
		v.awaitVideo()
		before := len(v.got())
		v.RequestKeyframe()
		by := len(v.got()) + 2 // one may be on its way
		eventually(t, "more frames come", func() bool { return len(v.got()) >= by })
		if !slices.ContainsFunc(v.got()[before:by], func(f client.Frame) bool { return f.Keyframe }) {
			t.Fatal("no keyframe came")
		}
	}
}

func TestAPublisherThatIsLateAndDoesNotSayWhyIsReportedLate(t *testing.T) {
	f := newFirm(t)
	r, camera := f.lone(), footage.Pipeline().Camera(0)
	publisher := testkit.Must(client.Publish(client.PublishConfig{Relays: []string{r.url}, Camera: "drone", Token: f.token(token.Everything), Layers: 1}))
	t.Cleanup(publisher.Close)
	repeat(t, footage.FrameInterval, func(now time.Time) {
		frame := camera.Next()[0]
		publisher.Write(client.Frame{Keyframe: frame.Keyframe, Captured: now.Add(-time.Second), Data: frame.Data})
	})
	eventually(t, "the operator is told", func() bool {
		cameras := f.overview(r).Cameras
		return len(cameras) == 1 && cameras[0].Late
	})
}

func TestAPublisherThatIsOnlyJustTooLateIsReportedLate(t *testing.T) {
	f := newFirm(t)
	r, camera := f.lone(), footage.Pipeline().Camera(0)
	publisher := testkit.Must(client.Publish(client.PublishConfig{Relays: []string{r.url}, Camera: "drone", Token: f.token(token.Everything), Layers: 1}))
	t.Cleanup(publisher.Close)
	repeat(t, footage.FrameInterval, func(time.Time) {
		frame := camera.Next()[0]
		publisher.Write(client.Frame{Keyframe: frame.Keyframe, Captured: time.Now().Add(-372 * time.Millisecond), Data: frame.Data})
	})
	eventually(t, "the operator is told", func() bool {
		cameras := f.overview(r).Cameras
		return len(cameras) == 1 && cameras[0].Late
	})
}
