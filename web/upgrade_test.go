package web_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// front is a proxy for a relay's HTTP. It returns its address. What meddle answers, the relay does not see.
func front(t *testing.T, r relay, meddle func(w http.ResponseWriter, request *http.Request, relay http.Handler) bool) string {
	relay := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(r.url)))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if !meddle(w, request, relay) {
			relay.ServeHTTP(w, request)
		}
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestAPageWhoseRelayIsUpgradedAsItLoadsStartsAgain(t *testing.T) {
	for _, last := range []string{"inspector.js", "screen.js", "viewer.wasm"} {
		t.Run("before "+last, func(t *testing.T) {
			r := startRelay(t)
			r.publish("mast")
			own := regexp.MustCompile(`v-\w+`)
			var pages atomic.Int32
			address := front(t, r, func(w http.ResponseWriter, request *http.Request, relay http.Handler) bool {
				page := httptest.NewRecorder()
				relay.ServeHTTP(page, httptest.NewRequest("GET", "/", nil))
				switch path := request.URL.Path; {
				case path == "/" && pages.Add(1) == 1: // the old version's
					w.Write(own.ReplaceAll(page.Body.Bytes(), []byte("v-0")))
					return true
				case strings.Contains(path, "/v-0/") && !strings.HasSuffix(path, last): // and its files, but for one
					request.URL.Path = strings.Replace(path, "v-0", own.FindString(page.Body.String()), 1)
					relay.ServeHTTP(withoutETag{w}, request)
					return true
				}
				return false
			})
			b := open(t, address+"/#camera=mast&token="+r.token(token.Everything, time.Hour))
			testkit.Poll{Every: 50 * time.Millisecond, Patience: patience}.Until(t, "the page is fetched again", func() bool { return pages.Load() > 1 })
			time.Sleep(time.Second) // a script that is run as the page is replaced is lost with it
			b.await(`liveHeight() && !document.querySelector('script[src*="v-0/"]')`)
		})
	}
}

type withoutETag struct{ http.ResponseWriter }

func (w withoutETag) WriteHeader(status int) {
	w.Header().Del("ETag")
	w.ResponseWriter.WriteHeader(status)
}

func TestAHopCanUseTheRelayThatThePageIsPlayingFrom(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	r.publish("crane")
	address := front(t, r, func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.URL.Path == "/api/cameras" { // as it was while this relay was away from another, which has since died
			w.Write([]byte(`{"cameras": [{"name": "crane", "relays": ["http://127.0.0.1:1"]}, {"name": "mast", "relays": ["` + r.url + `"]}]}`))
		}
		return request.URL.Path == "/api/cameras"
	})
	b := open(t, address+"/#camera=mast&token="+r.token(token.Everything, time.Hour))
	b.await(`liveHeight() && document.querySelector('[data-key=crane]')`)
	b.run(`document.querySelector('[data-key=crane]').click()`)
	b.await(`players()[0].camera === 'crane' && liveHeight()`)
}
