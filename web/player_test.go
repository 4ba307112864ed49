package web_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/web"
)

// Scripts that take something from the browser.
const (
	noUDP = `{
		const { setRemoteDescription } = RTCPeerConnection.prototype;
		RTCPeerConnection.prototype.setRemoteDescription = function ({ type, sdp }) {
			return setRemoteDescription.call(this, { type, sdp: sdp.replace(/^a=candidate:.* udp .*\r\n/gim, '') });
		};
	}`
	swallowAudio = `globalThis.RTCRtpScriptTransform = class extends RTCRtpScriptTransform { constructor(worker) { super(worker, {}); } }`
	noTransform  = `delete globalThis.RTCRtpScriptTransform`
	noWebRTC     = `delete globalThis.RTCPeerConnection`
	noWebCodecs  = `delete globalThis.VideoDecoder`
)

func TestThePlayerTakesTheBestCarrierThatWorks(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	for _, tc := range []struct{ name, script, carrier string }{
		{"nothing amiss", "", "audio"},
		{"a browser that swallows false audio", swallowAudio, "channel"},
		{"a browser with no transform", noTransform, "channel"},
		{"UDP blocked", noUDP, "websocket"},
		{"WebRTC turned off", noWebRTC, "websocket"},
	} {
		t.Run(tc.name, func(t *testing.T) {
			b := openAfter(t, tc.script, r.page("/"))
			b.await(`liveHeight() && players()[0].state.carrier`)
			if got := eval[string](b, `players()[0].state.carrier`); got != tc.carrier {
				t.Errorf("video comes by %s, want %s", got, tc.carrier)
			}
		})
	}
}

func TestAFrameThatGrowsLateInTheDecoderIsNotDrawn(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	b := open(t, r.page("/")+"&max-layer=0")
	b.await(`liveHeight()`)
	b.run(`watchDecoder().then(() => inWorker(() => { globalThis.decodeTime = 400; }))`)
	b.await(`part('badge').textContent === 'NOT LIVE' && part('cause').textContent.includes('This device')`)
	b.run(`inWorker(() => { decoded.frames = 0; }).then(startRecord)`)
	b.await(`inWorker(() => decoded.frames > 30)`)
	if drawn := eval[int](b, `record.frames`); drawn > 0 {
		t.Errorf("%d frames were drawn, each over 400 ms old", drawn)
	}
	b.run(`inWorker(() => { globalThis.decodeTime = 0; })`)
	b.await(`liveHeight()`)
}

func TestAPictureWhoseWorkerHangsIsMarked(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	b := open(t, r.page("/")+"&max-layer=0")
	b.await(`liveHeight()`)
	b.run(`startRecord(); inWorker(() => { for (const end = Date.now() + 1500; Date.now() < end;); })`)
	if seen := eval[record](b, `record`); seen.Marks == 0 || seen.SlowestMark > 400 {
		t.Errorf("the stopped picture was marked %d times, after up to %.0f ms; want it marked within 400", seen.Marks, seen.SlowestMark)
	} else if seen.Unmarked > 0 {
		t.Error("the stopped picture was not marked within 250 ms")
	}
	b.await(`liveHeight()`)
}

func TestAfterAPanicInTheModuleThereIsPlainWHEP(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	b := open(t, r.page("/")+"&max-layer=0")
	b.await(`liveHeight()`)
	b.run(`inWorker(() => { self.onerror = () => true; TextEncoder.prototype.encodeInto = () => ({ written: 1e6 }); })`)
	b.run(`players()[0].relays += ' '`) // which the module is told, as text that overruns its memory
	b.await(`part('badge').textContent === 'AGE UNKNOWN' && part('reduced').textContent.includes('Reload')`)
}

func TestABusyPageIsNotMarkedAsStopped(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	b := open(t, r.page("/")+"&max-layer=0")
	b.await(`liveHeight()`)
	b.run(`globalThis.oldest = 0; players()[0].addEventListener('frame', ({ detail }) => { oldest = Math.max(oldest, detail.age); })`)
	b.run(`startRecord(); for (const end = Date.now() + 1000; Date.now() < end;);`)
	b.await(`record.frames > 45`)
	// A busy machine may really stop the picture, and its frames then grow old.
	if marks, oldest := eval[int](b, `record.marks`), eval[float64](b, `oldest`); marks > 0 && oldest < 150 {
		t.Errorf("it was marked as not live %d times, though no frame was over %.0f ms old", marks, oldest)
	}
}

func TestThePictureMovesWhileThePageIsBusy(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	b := open(t, r.page("/")+"&max-layer=0")
	b.await(`liveHeight()`)
	b.run(`watchDecoder()`)
	// A worker that waits for its page gets no further than one frame, however often it is tried.
	b.await(`framesWhileBusy(500).then((frames) => frames > 5)`)
}

func TestFramesConvertedByHandLookAsTheBrowserWouldDrawThem(t *testing.T) {
	b := open(t, startRelay(t).url+"/healthz")
	for _, space := range []string{`matrix: 'smpte170m', fullRange: false`, `matrix: 'smpte170m', fullRange: true`, `matrix: 'bt709', fullRange: false`} {
		// The browser's arithmetic is coarser.
		if worst := eval[int](b, `worstConversion({ primaries: 'bt709', transfer: 'iec61966-2-1', `+space+` })`); worst > 8 {
			t.Errorf("with %s, a colour is off by %d of 255", space, worst)
		}
	}
}

func TestACameraThatTheLinkNamesDoesNotWaitForTheList(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	const noList = `{ const { fetch: real } = globalThis; globalThis.fetch = (url, how) => (/\/api\/(?!proof)/.test(url) ? new Promise(() => {}) : real(url, how)); }`
	openAfter(t, noList, r.page("/")+"&camera=mast").await(`liveHeight()`)
}

func TestAPageOutlivesTheRelayThatServedItAndCanStillChangeCamera(t *testing.T) {
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	first, second := startPair(t)
	for _, name := range []string{"a", "b"} {
		first.publish(name)
	}
	b := open(t, first.page("/")+"&camera=a&max-layer=0")
	// An embedded player is told of no relay but the one that served it.
	b.run(`document.body.append(Object.assign(document.createElement('steadycast-player'), { camera: 'a', token: %q, maxLayer: 0 }))`, first.token(token.Everything, time.Hour))
	b.await(`cameras.children.length === 2 && players().length === 2 && players().every((p) => liveHeight(p) && p.state.standby)`)
	time.Sleep(2 * time.Second) // for the cameras to have standbys too
	must(t, first.process.Kill())
	watching := `players().length === 2 && players().every((p) => p.camera === %q && liveHeight(p) && p.state.relay === %q)`
	b.await(fmt.Sprintf(watching, "a", second.url))
	b.run(`players()[1].camera = 'b'`)
	b.press(kb.ArrowRight)
	b.await(fmt.Sprintf(watching, "b", second.url))
}

func TestWithoutWebCodecsThereIsPlainWHEPThatReconnectsAndIsNeverLive(t *testing.T) {
	b := openAfter(t, noWebCodecs, startDemo(t).url)
	b.run(`player.addEventListener('live', () => { throw new Error('a picture of unknown age was called live'); })`)
	const playing = `part('badge').textContent === 'AGE UNKNOWN' && part('picture').firstChild.videoHeight && part('reduced').textContent.includes('for the full player')`
	b.await(playing)
	b.run(`Promise.all([0, 1, 2].map((relay) => fetch('relays/' + relay + '/pause', { method: 'POST' })))`)
	b.await(`part('badge').textContent === 'NOT LIVE'`)
	b.await(playing)
}

func TestOnlyThePageItselfIsFetchedAgain(t *testing.T) {
	get := func(path, encodings string) (http.Header, string) {
		request, response := httptest.NewRequest("GET", path, nil), httptest.NewRecorder()
		request.Header.Set("Accept-Encoding", encodings)
		web.Handler().ServeHTTP(response, request)
		body, _ := io.ReadAll(response.Body)
		return response.Header(), string(body)
	}
	kept := func(h http.Header) bool { return strings.Contains(h.Get("Cache-Control"), "immutable") }
	header, page := get("/", "")
	files := "/" + regexp.MustCompile(`static/v-\w+/`).FindString(page)
	if embedded, _ := get("/static/player.js", ""); kept(header) || kept(embedded) || "/static/"+embedded.Get("Location") != files+"player.js" {
		t.Errorf("the page has %v and the embedded player %v; want neither kept for good, and leading to %s", header, embedded, files)
	}
	for encodings, want := range map[string]string{"gzip, deflate, br": "br", "gzip, deflate": "gzip", "": ""} {
		if header, body := get(files+"player/viewer.wasm", encodings); !kept(header) || header.Get("Content-Encoding") != want || want == "" && !strings.HasPrefix(body, "\x00asm") {
			t.Errorf("a browser that takes %q is sent the module with %v", encodings, header)
		}
	}
	if header, body := get("/static/v-0/player/worker.js", ""); header.Get("Cache-Control") != "no-store" || !strings.Contains(body, "reload the page") {
		t.Errorf("another version's file comes with %v; want a refusal, and not to be kept", header)
	}
	for path, want := range map[string]int{files: http.StatusOK, "/static/v-0/": http.StatusGone} {
		response := httptest.NewRecorder()
		web.Handler().ServeHTTP(response, httptest.NewRequest("GET", path+"player/worker.js", nil))
		if script := strings.Contains(response.Body.String(), "import"); response.Code != want || script != (want == http.StatusOK) {
			t.Errorf("the worker in %s comes with %d, and is a script: %v", path, response.Code, script)
		}
	}
}

func TestThePageIsKeptForADayUnlessItIsFromThisMachine(t *testing.T) {
	for host, want := range map[string]string{"relay.example": "private, max-age=86400", "localhost:8080": "no-cache", "[::1]:8080": "no-cache"} {
		response := httptest.NewRecorder()
		web.Handler().ServeHTTP(response, httptest.NewRequest("GET", "http://"+host+"/", nil))
		if got := response.Header().Get("Cache-Control"); got != want {
			t.Errorf("from %s it comes with %q, want %q", host, got, want)
		}
	}
}
