package web_test

import (
	"net"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/netem"
)

func TestThePageLeavesAPathThatPassesAHandshakeButNoKeyframe(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	network, listener := testkit.Must(link.NewNetwork()), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer network.Close()
	vpn := link.NewLink(netem.Spec{Lane: netem.Lane{Capacity: 5_000_000}, Delay: 20 * time.Millisecond}, time.Now(), 1)
	gateway := &link.Gateway{Path: network.NewPath(vpn), LargestUDP: 1000}
	network.ServeProxy(listener, gateway, gateway.DialContext)
	b := open(t, r.page("/"), chromedp.ProxyServer(listener.Addr().String()), chromedp.Flag("proxy-bypass-list", "<-loopback>"))
	b.await(`liveHeight() && players()[0].state.carrier === 'websocket'`)
}
