package server_test

import (
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/footage"
	"github.com/steadycast/steadycast/lab/link"
)

// network is a viewer's, and counts what it asks of relays.
type network struct {
	link.Gateway
	offers, webSockets atomic.Int64
}

func (f *firm) network(blocksUDP bool) *network {
	emulated := testkit.Must(link.NewNetwork())
	f.Cleanup(emulated.Close)
	n := new(network)
	n.Path, n.BlocksUDP = emulated.NewPath(), blocksUDP
	n.Watch = func(*http.Request, string) link.Tap { n.offers.Add(1); return nil }
	n.WatchUpgrade = func(_, _ string) link.Tap { n.webSockets.Add(1); return nil }
	return n
}

func TestWithUDPBlockedAViewerFindsAWebSocketAndFailsOverOnOne(t *testing.T) {
	for how, stop := range waysToStop {
		t.Run(how, func(t *testing.T) {
			f := newFirm(t)
			relays, hotel := f.cluster(), f.network(true)
			publisher := f.publish(relays[0], "drone", footage.Pipeline())
			home, other := around(relays, publisher.Stats().Relay)
			v := f.watch(other, "drone", client.WatchConfig{Network: client.Network{HTTP: hotel}})
			v.awaitVideo()
			offers := hotel.offers.Load()
			eventually(t, "both have a standby", func() bool { return v.Stats().Standby != "" && publisher.Stats().Standby != "" })
			stop(home)
			v.await("video from another relay", func(frame client.Frame) bool { return frame.Relay != home.url })
			decodes(t, v.got())
			if more := hotel.offers.Load() - offers; offers == 0 || more > 0 {
				t.Errorf("it tried UDP %d times before its first picture, and %d times after", offers, more)
			}
		})
	}
}

func TestAViewerThatIsToldUDPOpensNoWebSocket(t *testing.T) {
	f := newFirm(t)
	r, hotel := f.lone(), f.network(true)
	f.watch(r, "drone", client.WatchConfig{Carrier: client.UDP, Network: client.Network{HTTP: hotel}})
	eventually(t, "it has tried a few times", func() bool { return hotel.offers.Load() >= 3 })
	if n := hotel.webSockets.Load(); n > 0 {
		t.Errorf("it opened %d", n)
	}
}

func TestAWebSocketPassesAnHTTPProxyWithTLS(t *testing.T) {
	f := newFirm(t)
	r, trusting := f.startWithTLS()
	emulated, listener := testkit.Must(link.NewNetwork()), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(emulated.Close)
	emulated.ServeProxy(listener, nil, new(net.Dialer).DialContext)
	proxied := trusting.Clone()
	proxied.Proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: listener.Addr().String()})

	v := f.watch(r, "drone", client.WatchConfig{Carrier: client.WebSocket, Network: client.Network{HTTP: proxied}})
	eventually(t, "a session is activated", func() bool { return v.Stats().Relay != "" })
}

func TestAViewerWithATokenWatchesThroughTheLabsLink(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	f.publish(r, "drone", footage.Pipeline())
	front := testkit.Must(link.NewFront(&f.network(false).Gateway, "127.0.0.1:0", r.url))
	f.watch(relay{url: testkit.Must(front.URL(r.url))}, "drone", client.WatchConfig{}).awaitVideo()
}
