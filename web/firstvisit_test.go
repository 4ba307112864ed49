package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/web"
)

// withholdEnd sends all but the end of an answer, and that once it is let go.
func withholdEnd(w http.ResponseWriter, request *http.Request, relay http.Handler, letGo <-chan struct{}) {
	whole := httptest.NewRecorder()
	request.Header.Set("Accept-Encoding", "identity")
	relay.ServeHTTP(whole, request)
	w.Header().Set("Decoded-Length", whole.Header().Get("Decoded-Length"))
	for _, share := range []int{10, 2} { // of what is left, as on a slow link
		w.Write(whole.Body.Next(whole.Body.Len() / share))
		http.NewResponseController(w).Flush()
		time.Sleep(time.Second)
	}
	select {
	case <-letGo:
		w.Write(whole.Body.Bytes())
	case <-request.Context().Done():
	}
}

func TestAFirstVisitShowsAStillAndConnectsWhileThePlayerLoads(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	letGo, offered := make(chan struct{}), make(chan struct{}, 100)
	address := front(t, r, func(w http.ResponseWriter, request *http.Request, relay http.Handler) bool {
		switch path := request.URL.Path; {
		case strings.HasSuffix(path, "/viewer.wasm"):
			withholdEnd(w, request, relay, letGo)
			return true
		case strings.HasPrefix(path, "/whep/"):
			offered <- struct{}{}
		}
		return false
	})
	b := openAfter(t, `globalThis.made = [];
		globalThis.RTCPeerConnection = class extends RTCPeerConnection { constructor(how) { super(how); made.push(this); } };`,
		address+"/#camera=mast&max-layer=0&token="+r.token(token.Everything, time.Hour))
	b.await(`players()[0] && part('preview')?.checkVisibility() && part('preview').height === 180 && part('badge').textContent === 'NOT LIVE'`)
	if figures := eval[string](b, `part('figures').textContent`); !regexp.MustCompile(`^A still, \d+\.\d s old$`).MatchString(figures) || eval[bool](b, `players()[0].state.moving`) {
		t.Errorf("the still is described as %q", figures)
	}
	b.await(`made[0]?.connectionState === 'connected' && part('headline').textContent === 'Loading the player'`)
	close(letGo)
	b.await(`liveHeight() && !part('preview')`)
	if !eval[bool](b, `made[0].connectionState === 'connected' && players()[0].state.session === 1`) {
		t.Errorf("the connection that was made meanwhile is not in use, after %d offers", len(offered))
	}
}

func TestAPictureAndAFailoverNeedOnlyTheFirstPartOfTheModule(t *testing.T) {
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	first, second := startPair(t)
	first.publish("mast")
	var hurried atomic.Int32
	address := front(t, first, func(w http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		switch isRest := strings.HasSuffix(request.URL.Path, "/rest-of-viewer.wasm"); {
		case isRest && !request.URL.Query().Has("now"):
			for request.Context().Err() == nil { // it never ends, and never stalls, or another relay would be asked
				w.Write([]byte{0})
				http.NewResponseController(w).Flush()
				time.Sleep(200 * time.Millisecond)
			}
		case isRest:
			hurried.Add(1)
			web.Handler().ServeHTTP(w, request) // its relay may be dead by now
		default:
			return false
		}
		return true
	})
	b := open(t, address+"/#camera=mast&max-layer=0&token="+first.token(token.Everything, time.Hour))
	b.await(`liveHeight() && players()[0].state.standby`)
	if eval[string](b, `players()[0].state.standby`) != second.url {
		first, second = second, first
	}
	must(t, first.process.Kill())
	b.await(fmt.Sprintf(`players()[0].state.relay === %q && liveHeight()`, second.url))
	if hurried.Load() > 0 {
		t.Fatal("the viewer stood still for the rest of the module; see rarelyRun in module/build/needed.go")
	}

	b.outliveACollection(second.url)
	if hurried.Load() != 1 {
		t.Errorf("the rest was fetched in a hurry %d times, want once", hurried.Load())
	}
}

// outliveACollection makes enough garbage for the collector, which is in the rest, and waits for the picture to go on.
func (b tab) outliveACollection(relay string) {
	b.t.Helper()
	b.run(`for (let i = 0; i < 2000; i++) players()[0].relays = %q + ' '.repeat(i %% 2) + ' https://' + 'x'.repeat(8000)`, relay)
	b.run(`globalThis.since = 0; players()[0].addEventListener('frame', () => since++)`)
	b.await(`since > 30 && liveHeight()`)
}

func TestTheRestOfTheModuleComesFromAnotherRelayIfThePagesOwnIsGone(t *testing.T) {
	for name, fail := range map[string]func(*http.Request){
		"it is killed":    func(*http.Request) { panic(http.ErrAbortHandler) },
		"it falls silent": func(request *http.Request) { <-request.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
			first, second := startPair(t)
			second.publish("mast")
			address := front(t, first, func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
				isRest := strings.HasSuffix(request.URL.Path, "/rest-of-viewer.wasm")
				if isRest {
					fail(request)
				}
				return isRest
			})
			b := open(t, address+"/#camera=mast&max-layer=0&token="+first.token(token.Everything, time.Hour))
			b.await(`liveHeight() && players()[0].state.standby`)
			must(t, first.process.Kill())
			b.await(fmt.Sprintf(`inWorker(() => performance.getEntriesByName('%s/static/player/rest-of-viewer.wasm').some(({ responseStatus }) => responseStatus === 200))`, second.url))
			b.outliveACollection(second.url)
		})
	}
}

func TestTheRestOfTheModuleIsSpreadOverTheTimeThatIsAskedFor(t *testing.T) {
	get := func(accept string) (string, time.Duration) {
		request, response, began := httptest.NewRequest("GET", "/static/player/rest-of-viewer.wasm", nil), httptest.NewRecorder(), time.Now()
		request.Header.Set("Accept", accept)
		request.Header.Set("Accept-Encoding", "br")
		web.Handler().ServeHTTP(response, request)
		return response.Body.String(), time.Since(began)
	}
	want, _ := get("*/*")
	for accept, least := range map[string]time.Duration{"application/wasm; spread-ms=300": 280 * time.Millisecond, "application/wasm; spread-ms=-5": 0, "application/wasm; spread-ms=x;;": 0} {
		if got, took := get(accept); got != want || took < least {
			t.Errorf("with %q, %d bytes of %d came in %v", accept, len(got), len(want), took)
		}
	}
}
