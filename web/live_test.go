package web_test

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/png"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	cdpage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/footage"
)

// look is what the eye would see of a player.
type look struct{ green, red, coloured bool }

// lookAt finds the badge's colours at the top of a screen, and any colour in the picture between that and the captions.
func lookAt(screen image.Image) (l look) {
	for y := range screen.Bounds().Dy() {
		for x := range screen.Bounds().Dx() {
			r, g, b, _ := screen.At(x, y).RGBA()
			if rgb := r>>8<<16 | g>>8<<8 | b>>8; y < 60 {
				l.green, l.red = l.green || rgb == 0x3fcf8e, l.red || rgb == 0xff6b6b
			} else if y < 200 {
				l.coloured = l.coloured || max(r, g, b)-min(r, g, b) > 16<<8
			}
		}
	}
	return l
}

// film returns the latest look of the screen, as the compositor has it. A screenshot would wait for the page.
func film(b tab) func() look {
	screen := filmPictures(b)
	return func() look { return lookAt(screen()) }
}

func filmPictures(b tab) func() image.Image {
	var latest atomic.Pointer[[]byte]
	must(b.t, b.Do(chromedp.Func(func(ctx context.Context, session *chromedp.Target) error {
		frames := cdp.Events(b.t.Context(), session, cdpage.ScreencastFrame)
		go func() {
			for frame, err := range frames {
				if err != nil {
					return
				}
				latest.Store(&frame.Data)
				_, _ = cdp.Call(b.t.Context(), session, cdpage.ScreencastFrameAck, cdpage.ScreencastFrameAckParams{SessionID: frame.SessionID})
			}
		}()
		_, err := cdp.Call(ctx, session, cdpage.StartScreencast, cdpage.StartScreencastParams{Format: cdpage.StartScreencastFormatPng, SendLastFrame: new(true)})
		return err
	})))
	return func() image.Image {
		if latest.Load() == nil {
			return &image.RGBA{}
		}
		screen, err := png.Decode(bytes.NewReader(*latest.Load()))
		must(b.t, err)
		return screen
	}
}

// keepFilming keeps a strip changing, below what is looked at. A screencast delays or leaves out a small change that follows a video's last frame.
func keepFilming(b tab) {
	b.run(`document.body.appendChild(Object.assign(document.createElement('div'), { style: 'position: fixed; inset: 200px 0 0; background: #000' }))
		.animate({ opacity: [0, 1] }, { duration: 1000, iterations: Infinity }); 0`)
}

// sees returns once a screen has a look.
func sees(t *testing.T, screen func() look, want look) {
	t.Helper()
	for end := time.Now().Add(patience); screen() != want; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("the screen is %+v, want %+v", screen(), want)
		}
	}
}

// embed loads the player into a page that is open already, as a portal does when its user first opens a camera.
func embed(b tab, r relay) {
	b.run(`import('/static/player.js')`)
	b.run(`document.body.append(Object.assign(document.createElement('steadycast-player'), { camera: 'mast', token: %q, maxLayer: 0 }))`, r.token(token.Everything, time.Hour))
}

// holder is a server that keeps whoever asks it waiting, until free is closed.
type holder struct {
	t           *testing.T
	url         string
	asked, free chan struct{}
}

func newHolder(t *testing.T) *holder {
	h := &holder{t: t, asked: make(chan struct{}, 2), free: make(chan struct{})} // a page and its worker
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		h.asked <- struct{}{}
		select {
		case <-h.free:
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	h.url = server.URL
	return h
}

// await returns once one more is held.
func (h *holder) await() {
	h.t.Helper()
	select {
	case <-h.asked:
	case <-time.After(patience):
		h.t.Fatal("nobody came to be held")
	}
}

func TestAPictureThatStopsWhileThePageIsBusyIsMarked(t *testing.T) {
	r := startRelay(t)
	camera := r.publish("mast")
	b := open(t, r.url+"/healthz")
	must(t, b.Do(chromedp.EmulateViewport(500, 300)))
	b.run(`import('/static/player.js')`)
	b.run(`document.body.replaceChildren(Object.assign(document.createElement('steadycast-player'), { camera: 'mast', token: %q, maxLayer: 0 }))`, r.token(token.Everything, time.Hour))
	b.await(`liveHeight()`)
	keepFilming(b)
	screen := film(b)
	sees(t, screen, look{green: true, coloured: true})

	// The page waits for this server as it would for an alert, from a moment at which it says LIVE.
	holder := newHolder(t)
	b.run(`setTimeout(() => until(() => liveHeight() && (waitFor(%q), true), Infinity)); 0`, holder.url)
	holder.await()
	camera.Close()
	sees(t, screen, look{red: true})
	close(holder.free)

	b.await(`part('badge').textContent === 'NOT LIVE'`)
	if !eval[bool](b, `players()[0].still().then(createImageBitmap).then(hasColour)`) {
		t.Error("a still of the stopped picture has lost its colour")
	}
}

// stopWhileHeld stops the camera while a script has so many threads held, and fails if the picture keeps its colour.
// A busy machine may have stopped the picture just before, so one that is marked is tried again.
func stopWhileHeld(t *testing.T, script, badge, hold string, threads int) {
	r := startRelay(t)
	b := openAfter(t, script, r.url+"/healthz")
	must(t, b.Do(chromedp.EmulateViewport(500, 300)))
	b.run(`document.body.replaceChildren()`)
	embed(b, r)
	keepFilming(b)
	screen := film(b)
	for end := time.Now().Add(patience); time.Now().Before(end); {
		camera, holder := r.publish("mast"), newHolder(t)
		shows := fmt.Sprintf(`part('badge').textContent === %q`, badge)
		b.await(shows)
		sees(t, screen, look{green: badge == "LIVE", coloured: true}) // a mark that never went would prove nothing
		time.Sleep(200 * time.Millisecond)
		b.run(`setTimeout(() => until(() => %s && ((%s)(%q), true), Infinity)); 0`, shows, hold, holder.url)
		for range threads {
			holder.await()
		}
		camera.Close()
		time.Sleep(time.Second)
		seen := screen()
		if close(holder.free); seen.coloured && !seen.red {
			t.Fatalf("a second after it stopped, the picture is in colour and says %s", badge)
		}
	}
}

// Only the sentry is left.
func TestAPictureThatStopsWhileThePageAndItsWorkerAreBothHeldIsMarked(t *testing.T) {
	const keepWorker = `; globalThis.Worker = class extends Worker {
		constructor(url, options) {
			const holds = "addEventListener('message', ({ data }) => data.hold && (" + waitFor + ")(data.hold))";
			super(URL.createObjectURL(new Blob(['import ' + JSON.stringify(url) + ';' + holds], { type: 'text/javascript' })), options);
			globalThis.worker = this;
		}
	}`
	stopWhileHeld(t, keepWorker, "LIVE", `(url) => { worker.postMessage({ hold: url + '/worker' }); waitFor(url); }`, 2)
}

// A plain picture has no worker, so only the compositor is left.
func TestAPlainPictureThatStopsWhileThePageIsBusyIsMarked(t *testing.T) {
	stopWhileHeld(t, noWebCodecs, "AGE UNKNOWN", `waitFor`, 1)
}

// The page may be busy then.
func TestTheWorkerMarksASlowCamerasPictureAsSoonAsItsComputerWakes(t *testing.T) {
	r := startRelay(t)
	camera := footage.Pipeline().Camera(0)
	publisher, err := client.Publish(client.PublishConfig{
		Relays: []string{r.url}, Camera: "mast", Token: r.token(token.Everything, time.Hour), Layers: 1,
		OnKeyframeRequest: func(int) { camera.RequestKeyframe(media.Base) },
	})
	must(t, err)
	t.Cleanup(publisher.Close)
	go func() {
		for captured := range time.Tick(400 * time.Millisecond) {
			if f := camera.Next()[media.Base]; publisher.Write(client.Frame{Keyframe: f.Keyframe, Captured: captured, Data: f.Data}) != nil {
				return
			}
		}
	}()
	b := open(t, r.page("/")+"&camera=mast")
	b.await(`movingHeight()`)
	b.await(`markedOnWaking()`)
}

func TestNoCaptionCoversTheBadgeOfANarrowPlayer(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	b := openAfter(t, noWebCodecs, r.url+"/healthz") // which gives the longest
	must(t, b.Do(chromedp.EmulateViewport(216, 300)))
	b.run(`document.body.replaceChildren()`)
	embed(b, r)
	b.await(`part('reduced').textContent && (({ x, y }) => players()[0].shadowRoot.elementFromPoint(x + 9, y + 9))(part('badge').getBoundingClientRect()).id === 'badge'`)
}

// As on a link that lets nothing else through.
func TestLoneKeyframesAreEachMarkedAsStopped(t *testing.T) {
	r := startRelay(t)
	publisher, err := client.Publish(client.PublishConfig{Relays: []string{r.url}, Camera: "mast", Token: r.token(token.Everything, time.Hour), Layers: 1})
	must(t, err)
	t.Cleanup(publisher.Close)
	camera := footage.Pipeline().Camera(0)
	camera.RequestKeyframe(media.Base)
	keyframe := camera.Next()[media.Base]
	go func() {
		for publisher.Write(client.Frame{Keyframe: true, Captured: time.Now(), Data: keyframe.Data}) == nil {
			time.Sleep(600 * time.Millisecond)
		}
	}()
	b := open(t, r.page("/")+"&camera=mast")
	b.await(`players().length && (startRecord(), true)`)
	b.await(`record.frames >= 4`)
	if seen := eval[record](b, `record`); seen.Unmarked > 0 {
		t.Errorf("%d of %d were still in colour after 250 ms", seen.Unmarked, seen.Frames)
	}
}

func TestAPlainPictureThatStopsIsMarkedInTime(t *testing.T) {
	r := startRelay(t)
	camera := r.publish("mast")
	b := openAfter(t, noWebCodecs, r.page("/")+"&camera=mast")
	b.await(`players().length && part('badge').textContent === 'AGE UNKNOWN'`)
	b.run(`globalThis.stood = standsUnmarked(); 0`)
	camera.Close()
	if stood := eval[float64](b, `stood`); stood > 250 {
		t.Errorf("it was still in colour after %.0f ms", stood)
	}
}

// One player's canvas may fail, as when a browser has no memory left for them. The sentry must go on hearing of the others.
func TestAnErrorInTheSentryDoesNotCoverHealthyPictures(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	b := open(t, r.url+"/healthz")
	must(t, b.Do(chromedp.EmulateViewport(500, 300)))
	b.run(`document.body.replaceChildren()`)
	embed(b, r)
	b.await(`liveHeight()`)
	b.run(`inWorker(() => { console.warn = () => { globalThis.warned = true; }; })`)
	b.run(`fetch('/static/player.js').then(({ url }) => import(new URL('player/watch.js', url)))
		.then(({ loading }) => loading.sentry.postMessage({ id: -1, canvases: [null] }))`)
	b.await(`inWorker(() => Boolean(globalThis.warned))`)
	time.Sleep(media.Deadline) // for the sentry's last word of the picture to run out
	sees(t, film(b), look{green: true, coloured: true})
}

// The module ends a frame's time early when it finds that its clock was wrong, and no later frame need come to say so.
// Here it first gives a frame an hour, so that no timer can be what marks it.
func TestAPictureThatIsCutShortIsMarkedAtOnce(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	b := open(t, r.url+"/healthz")
	must(t, b.Do(chromedp.EmulateViewport(500, 300)))
	b.run(`document.body.replaceChildren()`)
	embed(b, r)
	b.await(`liveHeight()`)
	keepFilming(b)
	screen := film(b)
	page, module := newHolder(t), newHolder(t)
	b.run(`standUntilAnswered(%q)`, module.url)
	module.await()
	b.run(`setTimeout(() => until(() => liveHeight() && (waitFor(%q), true), Infinity)); 0`, page.url)
	page.await()
	time.Sleep(media.Deadline)
	sees(t, screen, look{green: true, coloured: true})

	close(module.free)
	sees(t, screen, look{red: true}) // by the worker
	close(page.free)
	b.await(`part('badge').textContent === 'NOT LIVE'`)
}
