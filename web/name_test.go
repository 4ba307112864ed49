package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/browser"
)

// stranger is a server that is no relay. It returns a camera's name that holds its address, and the tokens that it is sent.
func stranger(t *testing.T, r relay) (name string, tokens <-chan string) {
	got := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Allow-Headers", "authorization, content-type")
		if bearer, ok := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer "); ok && len(got) == 0 {
			got <- bearer
		}
	}))
	t.Cleanup(server.Close)
	for n := 0; ; n++ { // until it comes first in that camera's order
		name = fmt.Sprint("turbine-", n)
		if placement.Order(name, []session.Address{session.Address(r.url), session.Address(server.URL)})[0] == session.Address(server.URL) {
			return name + "\n" + server.URL, got
		}
	}
}

func TestACamerasNameCannotSendTheTokenElsewhere(t *testing.T) {
	for how, visit := range map[string]func(t *testing.T, r relay, name, bearer string) tab{
		"a link to the relay's own page, where the inspector signs in": func(t *testing.T, r relay, name, bearer string) tab {
			b := open(t, r.url+"/#camera="+url.QueryEscape(name))
			b.await(`notice.querySelector('input')`)
			// Signing in reloads the page, with the token added to its address.
			must(t, b.Do(chromedp.Navigate(browser.Blank)))
			must(t, b.Do(chromedp.Navigate(r.url+"/#token="+bearer+"&camera="+url.QueryEscape(name))))
			return b
		},
		"a portal that takes the camera from its address": func(t *testing.T, r relay, name, bearer string) tab {
			b := open(t, r.url+"/healthz")
			b.run(`import('/static/player.js')`)
			b.run(`document.body.append(Object.assign(document.createElement('steadycast-player'), { camera: %q, token: %q }))`, name, bearer)
			return b
		},
	} {
		t.Run(how, func(t *testing.T) {
			r := startRelay(t)
			name, tokens := stranger(t, r)
			bearer := r.token(token.Everything, time.Hour)
			b := visit(t, r, name, bearer)
			// The page's list then drops the camera, so only the portal goes on saying why.
			b.await(`players().length ? part('headline').textContent === 'No picture' : notice.textContent.includes('camera')`)
			select {
			case got := <-tokens:
				t.Errorf("with the camera %q, a stranger's server was sent a token; it is the inspector's: %v", name, got == bearer)
			case <-time.After(time.Second):
			}
		})
	}
}

// A relay that was given no name calls itself localhost, which to an operator is another machine.
func TestTheOperatorsPageDoesNotDialALoneRelaysOwnName(t *testing.T) {
	r, _ := startRelayWith(t, token.NewSigner(), "--listen=:0")
	r.url = strings.Replace(r.url, "localhost", "127.0.0.1", 1)
	b := open(t, r.page("/cluster"))
	b.await(`relays.textContent.includes('Ready')`)
	b.run(`window.asked = []; window.working = fetch; window.fetch = (url, options) => (asked.push(url), asked.length > 3 ? Promise.reject() : working(url, options))`)
	b.await(`asked.length > 8`)
	if others := eval[string](b, `asked.filter((url) => !url.startsWith(location.origin)).join()`); others != "" {
		t.Errorf("the token went to %s", others)
	}
}
