package server_test

import (
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/acme"
	"github.com/steadycast/steadycast/internal/server/acme/acmetest"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestARelayIsReadyOnceItHasACertificateAndARenewalStopsNoPicture(t *testing.T) {
	f, internet := newFirm(t), acmetest.NewInternet(t)
	ca := acmetest.Start(t, acmetest.Config{Internet: internet, Life: 15 * time.Second}) // which leaves a busy host 4 s to renew
	transport := internet.Transport(ca)
	free := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	free.Close()
	_, port, _ := net.SplitHostPort(free.Addr().String())
	r := f.start(server.Config{
		Listen: free.Addr().String(), URL: "https://localhost:" + port, Admin: "127.0.0.1:0", StateDir: t.TempDir(),
		ACME: acme.Config{Directory: ca.Directory, Listen: "127.0.0.1:0", Transport: transport},
	})
	admin := func(path string) response { return call("GET", "http://"+r.Addrs().Admin+path, "", "") }
	eventually(t, "it says that it has no certificate", func() bool { return strings.Contains(admin("/metrics").body, "steadycast_certificate_failing 1") })
	if ready := admin("/readyz"); !strings.Contains(ready.body, "no valid certificate") || admin("/healthz").StatusCode != http.StatusOK {
		t.Errorf("with no certificate, /readyz says %s", ready.body)
	}

	internet.Point("localhost", r.Addrs().ACME)
	eventually(t, "it is ready", func() bool { return admin("/readyz").StatusCode == http.StatusOK })
	network, camera := client.Network{HTTP: transport}, footage.Pipeline().Camera(0)
	publisher := testkit.Must(client.Publish(client.PublishConfig{
		Relays: []string{r.url}, Camera: "drone", Token: f.token(token.Everything), Codec: footage.Pipeline().Codec, Layers: 1, Network: network,
		OnKeyframeRequest: func(int) { camera.RequestKeyframe(media.Base) },
	}))
	t.Cleanup(publisher.Close)
	repeat(t, footage.FrameInterval, func(now time.Time) {
		frame := camera.Next()[media.Base]
		publisher.Write(client.Frame{Keyframe: frame.Keyframe, Captured: now, Data: frame.Data})
	})
	viewers := []*viewer{
		f.watch(r, "drone", client.WatchConfig{Network: network, Carrier: client.UDP}),
		f.watch(r, "drone", client.WatchConfig{Network: network, Carrier: client.WebSocket}),
	}
	for _, v := range viewers {
		v.awaitVideo()
	}
	var first *x509.Certificate
	eventually(t, "the certificate is renewed", func() bool {
		leaf, err := ca.Leaf(r.Addrs().HTTP, "localhost")
		if err != nil {
			t.Fatal("a handshake failed: ", err)
		}
		if first == nil {
			first = leaf
		}
		return !leaf.Equal(first)
	})
	for _, v := range viewers {
		v.awaitSameSession()
	}
}

func TestSettingsThatACMECannotWorkWithAreRefused(t *testing.T) {
	for want, spoil := range map[string]func(*server.Config){
		"give one of the two": func(c *server.Config) { c.TLSCert, c.TLSKey = "cert", "key" },
		"give one with https": func(c *server.Config) { c.URL = "" },
		"the name in --url":   func(c *server.Config) { c.URL = "http://relay.test" },
		"--url: 127.0.0.1 is": func(c *server.Config) { c.URL = "https://127.0.0.1" },
		"from --secret":       func(c *server.Config) { c.Secret = "" },
		"needs a --state-dir": func(c *server.Config) { c.StateDir = "" },
		"is a wildcard":       func(c *server.Config) { c.ACME.Names = []string{"*.test"} },
	} {
		c := server.Config{
			Open: true, URL: "https://localhost", Secret: token.NewSecret(), StateDir: t.TempDir(),
			ACME: acme.Config{Directory: "https://127.0.0.1:1/dir", Listen: "127.0.0.1:0"},
		}
		spoil(&c)
		if _, err := server.Start(c); !errors.Is(err, server.ErrConfig) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a mistake that says %q", err, want)
		}
	}
}
