package server_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/bwe/site"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

// siteOf returns the site that a WebSocket viewer is put at.
func siteOf(t *testing.T, through http.RoundTripper) string {
	f, sites := newFirm(t), make([]site.Site, 2)
	for i, text := range []string{"lodge 127.0.0.3", "proxy 127.0.0.1"} {
		if err := sites[i].UnmarshalText([]byte(text)); err != nil {
			t.Fatal(err)
		}
	}
	r := f.start(server.Config{Sites: sites})
	f.publish(r, "drone", footage.Pipeline())
	f.watch(r, "drone", client.WatchConfig{Carrier: client.WebSocket, Network: client.Network{HTTP: through}}).awaitVideo()
	var at string
	eventually(t, "the operator sees its uplink", func() bool {
		for _, u := range f.overview(r).Uplinks {
			at = u.Site
		}
		return at != ""
	})
	return at
}

// dialingFrom returns a transport whose connections come from a loopback address.
func dialingFrom(t *testing.T, address string) *http.Transport {
	local := &net.TCPAddr{IP: net.ParseIP(address)}
	listener, err := net.ListenTCP("tcp", local)
	if err != nil {
		t.Skipf("this system has no %s", address)
	}
	listener.Close()
	return &http.Transport{DialContext: (&net.Dialer{LocalAddr: local}).DialContext, DisableKeepAlives: true}
}

func TestAWebSocketIsAtItsSiteBehindAProxyThatOnlyPassesBytes(t *testing.T) {
	if testkit.KnownBug(t, `it is at proxy`) {
		return
	}
	through := dialingFrom(t, "127.0.0.3")
	dial := through.DialContext
	through.DialContext = func(ctx context.Context, network, relay string) (net.Conn, error) {
		proxy := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		go passBytes(proxy, relay)
		return dial(ctx, network, proxy.Addr().String())
	}
	if at := siteOf(t, through); at != "lodge" {
		t.Errorf("it is at %s", at)
	}
}

// passBytes joins one connection to a relay.
func passBytes(proxy net.Listener, relay string) {
	defer proxy.Close()
	near, err := proxy.Accept()
	if err != nil {
		return
	}
	defer near.Close()
	far, err := net.Dial("tcp", relay)
	if err != nil {
		return
	}
	go func() {
		io.Copy(far, near)
		far.Close()
	}()
	io.Copy(near, far)
}
