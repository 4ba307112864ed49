package web_test

import (
	"bytes"
	"context"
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
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/token"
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
	return func() look {
		if latest.Load() == nil {
			return look{}
		}
		screen, err := png.Decode(bytes.NewReader(*latest.Load()))
		must(b.t, err)
		return lookAt(screen)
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
	screen := film(b)
	sees := func(want look) {
		t.Helper()
		for end := time.Now().Add(patience); screen() != want; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("the screen is %+v, want %+v", screen(), want)
			}
		}
	}
	sees(look{green: true, coloured: true})

	// The page waits for this server as it would for an alert, from a moment at which it says LIVE.
	busy, free := make(chan struct{}), make(chan struct{})
	holder := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		close(busy)
		select {
		case <-free:
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(holder.Close)
	b.run(`setTimeout(() => until(() => {
		if (!liveHeight()) return false;
		const request = new XMLHttpRequest();
		request.open('GET', %q, false);
		request.send();
		return true;
	}, Infinity)); 0`, holder.URL)
	<-busy
	camera.Close()
	sees(look{red: true})
	close(free)

	b.await(`part('badge').textContent === 'NOT LIVE'`)
	if !eval[bool](b, `players()[0].still().then(createImageBitmap).then(hasColour)`) {
		t.Error("a still of the stopped picture has lost its colour")
	}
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
