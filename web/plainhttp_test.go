package web_test

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestThePageTakesNoTokenToAnotherPlainHTTPAddress(t *testing.T) {
	home, other := startPair(t)
	publisher := home.publish("mast")
	for end := time.Now().Add(time.Minute); publisher.Stats().Standby == ""; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the camera has no standby")
		}
	}
	if publisher.Stats().Relay == home.url { // so that the page is told to go to the other
		home, other = other, home
	}
	b := open(t, home.page("/")+"&camera=mast")
	atHome := fmt.Sprintf(`liveHeight() && players()[0].state.relay === %q`, home.url)
	b.await(atHome)
	must(t, other.process.Kill())
	_, _ = other.process.Wait() // its port is then free
	serveStranger(t, other.url)
	time.Sleep(6 * time.Second) // by when lists name it as unreached
	b.await(atHome)
}

func TestThePageTakesNoTokenToWhatFollowsItsOwnRelay(t *testing.T) {
	home := startRelay(t)
	home.publish("mast")
	b := open(t, home.page("/")+"&camera=mast")
	b.await(`liveHeight()`)
	must(t, home.process.Kill())
	_, _ = home.process.Wait()
	b.await(`notice.textContent.includes('No answer')`)
	time.Sleep(3 * time.Second) // by when the player has tried each carrier
	serveStranger(t, home.url)
	time.Sleep(4 * time.Second)
}

// serveStranger puts another web server at a dead relay's address, and fails the test if that is sent a token.
func serveStranger(t *testing.T, url string) {
	listener, err := net.Listen("tcp", strings.TrimPrefix(url, "http://"))
	must(t, err)
	heir := http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Allow-Headers", "authorization, content-type")
		if strings.Contains(fmt.Sprint(r.URL, r.Header), "eyJ") { // every JWT starts so
			t.Errorf("a token came with %s %.6s", r.Method, r.URL.Path)
		}
		if strings.HasPrefix(r.UserAgent(), "Go-") { // relays then take it for a proxy, and go on naming it
			w.WriteHeader(http.StatusBadGateway)
		}
	})}
	go heir.Serve(listener)
	t.Cleanup(func() { heir.Close() })
}

// The impostor is a real relay of another user's, so it answers every challenge well.
func TestThePageTellsItsLoneRelayFromAnotherOnTheSamePort(t *testing.T) {
	signer, disk := token.NewSigner(), "--state-dir="+t.TempDir()
	home, _ := startRelayWith(t, signer, disk)
	port := "--listen=" + strings.TrimPrefix(home.url, "http://")
	kill := func(r relay) {
		must(t, r.process.Kill())
		_, _ = r.process.Wait()
	}
	publisher := home.publish("mast")
	b := open(t, home.page("/")+"&camera=mast")
	b.await(`liveHeight()`)
	publisher.Close()
	kill(home)
	b.await(`notice.textContent.includes('No answer')`)

	other, _ := startRelayWith(t, token.NewSigner(), "--state-dir="+t.TempDir(), "--url="+home.url, port)
	b.await(`notice.textContent.includes('Another server answers')`)
	time.Sleep(3 * time.Second) // by when the player has tried each carrier
	if eval[bool](b, `Boolean(players()[0].state.denied)`) {
		t.Error("it was sent the token, and refused it")
	}
	kill(other)

	home, _ = startRelayWith(t, signer, disk, port)
	home.publish("mast")
	b.await(`liveHeight() && notice.hidden`)

	kill(home)
	b.await(`!notice.hidden`)
	startRelayWith(t, signer, disk, port, "--secret=AAAAAAAAAAAAAAAAAAAAAAAAAA")
	b.await(`notice.hidden`)
}

func TestAPageWithNoWebCryptoTellsItsRelayFromAnImpostor(t *testing.T) {
	const first, second = "AAAAAAAAAAAAAAAAAAAAAAAAAA", "BBBBBBBBBBBBBBBBBBBBBBBBBB"
	signer := token.NewSigner()
	r, _ := startRelayWith(t, signer)
	listen, name := "--listen="+strings.TrimPrefix(r.url, "http://"), strings.Replace(r.url, "127.0.0.1", "relay.test", 1)
	replace := func(flags ...string) {
		must(t, r.process.Kill())
		_, _ = r.process.Wait()
		r, _ = startRelayWith(t, signer, append(flags, listen, "--plain-http")...)
	}
	replace("--url="+name, "--secret="+first)
	b := open(t, r.page("/cluster"), chromedp.Flag("host-resolver-rules", "MAP relay.test 127.0.0.1"))
	b.await(`!crypto.subtle && relays.textContent.includes('Ready')`)
	for _, turn := range []struct{ impostor, own []string }{
		{[]string{"--url=" + name, "--secret=" + second}, []string{"--secret=" + second, "--other-secret=" + first}},
		{[]string{"--url=http://another.test", "--secret=" + second}, []string{"--secret=" + second}},
	} {
		replace(turn.impostor...)
		b.await(`!notice.hidden && notice.textContent.includes('Another server answers')`)
		replace(append(turn.own, "--url="+name)...)
		b.await(`notice.hidden`)
	}
}
