package web_test

import (
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/browser"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/netem"
)

// watchFor is how long to watch before the kill, and again after it.
func watchFor() time.Duration {
	given, _ := time.ParseDuration(os.Getenv("STEADYCAST_TEST_WATCH"))
	return max(given, 2*time.Second)
}

// certificateFlags returns a relay's flags for TLS, with a certificate that this process and its children trust.
func certificateFlags(t *testing.T) []string {
	donor := httptest.NewTLSServer(nil) // of a certificate for 127.0.0.1
	defer donor.Close()
	pair, cert, key := donor.TLS.Certificates[0], filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
	must(t, os.WriteFile(cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}), 0o600))
	must(t, os.WriteFile(key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))}), 0o600))
	must(t, os.Setenv("SSL_CERT_FILE", cert))
	return []string{"--tls-cert=" + cert, "--tls-key=" + key}
}

func TestThePagePlaysAndFailsOverThroughAProxyWithTLS(t *testing.T) {
	t.Parallel()
	var flags []string
	if inOwnNamespace() { // where the process is this test's alone
		flags = certificateFlags(t)
	}
	onWire(t, func(w *wire) {
		network, listener := testkit.Must(link.NewNetwork()), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer network.Close()
		hotel := link.NewLink(netem.Spec{Lane: netem.Lane{Capacity: 5_000_000}, Delay: 20 * time.Millisecond}, time.Now(), 1)
		gateway := &link.Gateway{Path: network.NewPath(hotel)}
		network.ServeProxy(listener, gateway, gateway.DialContext)
		b := openAfter(t, noUDP, w.urls()[0]+"/#camera=mast", chromedp.IgnoreCertErrors,
			chromedp.ProxyServer(listener.Addr().String()), chromedp.Flag("proxy-bypass-list", "<-loopback>"))
		watch := func(when string) {
			time.Sleep(watchFor())
			t.Logf("%s: %s", when, eval[string](b, `JSON.stringify(record)`))
		}

		b.await(`liveHeight() && players()[0].state.standby`)
		b.run(`startRecord()`)
		watch("before the kill")
		old := eval[string](b, `players()[0].state.relay`)
		w.signal(slices.Index(w.urls(), old), syscall.SIGKILL)
		b.await(`liveHeight() && players()[0].state.relay && players()[0].state.relay !== '` + old + `'`)
		watch("in all")
		crossed, _ := hotel.Counts()
		if frames := eval[int](b, `record.frames`); int(crossed[netem.Delivered]) < frames || frames == 0 {
			t.Errorf("%d frames were shown, and %d packets passed the proxy", frames, crossed[netem.Delivered])
		}
	}, flags...)
}

// The page, its player, an offer, the wait for UDP and a WebSocket are each a round trip or several. The second visit has the player already.
func TestAPageJoinsInTimeThroughAProxy(t *testing.T) {
	t.Parallel()
	var flags []string
	if inOwnNamespace() {
		flags = certificateFlags(t)
	} else if testkit.KnownBug(t, `visit had no picture for`) {
		return
	}
	onWire(t, func(w *wire) {
		network, listener := testkit.Must(link.NewNetwork()), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer network.Close()
		hotel := link.NewLink(netem.Spec{Lane: netem.Lane{Capacity: 3_000_000}, Delay: 45 * time.Millisecond}, time.Now(), 1)
		gateway := &link.Gateway{Path: network.NewPath(hotel)}
		network.ServeProxy(listener, gateway, gateway.DialContext)
		b := openAfter(t, noUDP, browser.Blank, chromedp.IgnoreCertErrors,
			chromedp.ProxyServer(listener.Addr().String()), chromedp.Flag("proxy-bypass-list", "<-loopback>"))
		for _, visit := range []string{"first", "second"} {
			must(t, b.Do(chromedp.Navigate(w.urls()[0]+"/#camera=mast")))
			b.await(`liveHeight()`)
			if took := eval[float64](b, `performance.now()`); took > 2000 {
				t.Fatalf("the %s visit had no picture for %.0f ms", visit, took)
			}
			must(t, b.Do(chromedp.Navigate(browser.Blank)))
		}
	}, flags...)
}
