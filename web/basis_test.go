package web_test

import (
	"fmt"
	"image"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/footage"
)

// publishAs publishes the camera "mast" with a token in somebody's name.
func (r relay) publishAs(holder string, basis client.Basis) *client.Publisher {
	signed, err := r.signer.Sign(holder, token.Everything, time.Now().Add(time.Hour))
	must(r.t, err)
	publisher, err := footage.Pipeline().Camera(0).Publish(client.PublishConfig{Relays: []string{r.url}, Camera: "mast", Token: signed, Basis: basis})
	must(r.t, err)
	r.t.Cleanup(publisher.Close)
	return publisher
}

func TestTheBadgeAndTheStillSayOnlyWhatIsProvedAndNameThePublisher(t *testing.T) {
	const odd = "<b>Zoë</b>\nradio"
	r := startRelay(t)
	b := open(t, r.url+"/healthz")
	embed(b, r)
	b.run(`globalThis.events = [];
		for (const type of ['live', 'streaming', 'recording', 'publisher', 'frame']) {
			players()[0].addEventListener(type, ({ detail, target: { state } }) => events.push({ type, ...state, ...detail }));
		}`)
	var last *client.Publisher
	for i, tc := range []struct {
		holder                       string
		basis                        client.Basis
		badge, event, figures, still string
	}{
		{"lens", client.Capture, "LIVE", "live", "ms old", `^mast_\d`},
		{odd, client.Arrival, "STREAMING", "streaming", "ms + camera’s delay", `^mast_before_\d`},
		{"file", client.Recorded, "RECORDING", "recording", "ms since played", `^mast_played_\d`},
	} {
		publisher := r.publishAs(tc.holder, tc.basis)
		b.await(fmt.Sprintf(`part('badge').textContent === %q && part('figures').textContent.endsWith(%q) && part('publisher').textContent === %q`, tc.badge, tc.figures, tc.holder))
		b.await(fmt.Sprintf(`events.some((e) => e.type === %q && e.basis === %q) && events.filter((e) => e.type === 'publisher').length === %d`, tc.event, tc.basis, i))
		if name := eval[string](b, `players()[0].still().then(({ name }) => name)`); !regexp.MustCompile(tc.still).MatchString(name) {
			t.Errorf("a still of a picture that is %s is named %s", tc.badge, name)
		}
		if last != nil {
			b.await(`/New stream.*also sending/.test(part('notice').textContent) && players()[0].state.contested && players()[0].state.rival`)
			last.Close()
			b.await(`!players()[0].state.contested && !/also sending/.test(part('notice').textContent)`)
		}
		last = publisher
	}
	if !eval[bool](b, `events.every((e) => e.publisher === 'lens' || !e.live && e.type !== 'live' && e.basis !== 'capture')`) {
		t.Error("a picture whose age is not proved passed for live")
	}
}

// hasUnprovedSign reports whether the badge's corner has a patch of that sign's paper.
func hasUnprovedSign(screen image.Image) bool {
	paper := 0
	for y := range 60 {
		for x := range 130 {
			if r, g, b, _ := screen.At(x, y).RGBA(); r>>8<<16|g>>8<<8|b>>8 == 0xd5dbe3 {
				paper++
			}
		}
	}
	return paper > 500
}

func TestAnUnprovedPictureThatTakesOverWhileThePageIsBusyIsNotLive(t *testing.T) {
	r := startRelay(t)
	r.publishAs("lens", client.Capture)
	b := open(t, r.url+"/healthz")
	must(t, b.Do(chromedp.EmulateViewport(500, 300)))
	b.run(`document.body.replaceChildren()`)
	embed(b, r)
	b.await(`liveHeight()`)
	picture := filmPictures(b)
	screen := func() look { return lookAt(picture()) }
	sees(t, screen, look{green: true, coloured: true})

	holder := newHolder(t)
	defer close(holder.free)
	b.run(`setTimeout(() => until(() => liveHeight() && (waitFor(%q), true), Infinity)); 0`, holder.url)
	holder.await()
	r.publishAs("radio", client.Arrival)
	testkit.Poll{Every: 50 * time.Millisecond, Patience: patience}.Until(t, "the sign says STREAMING", func() bool {
		now := picture() // NEAR LIVE has the same look, and the first publisher may go from that back to LIVE
		return lookAt(now) == look{coloured: true} && hasUnprovedSign(now)
	})
	for range 20 {
		if time.Sleep(100 * time.Millisecond); screen().green {
			t.Fatal("the badge says LIVE again")
		}
	}
}

func TestASlowSourceMovesBetweenItsFramesUnderTheBadgeOfItsBasis(t *testing.T) {
	const fps = 3
	for badge, publish := range map[string]func(*testing.T, relay){
		"STREAMING": func(t *testing.T, r relay) {
			open(t, r.url+"/healthz").run(`publish('/whip/canvas', %q, 'video/VP8', %d)`, r.token(token.Everything, time.Hour), fps)
		},
		"LIVE": func(t *testing.T, r relay) {
			camera := footage.Pipeline().Camera(0)
			publisher, err := client.Publish(client.PublishConfig{
				Relays: []string{r.url}, Camera: "mast", Token: r.token(token.Everything, time.Hour), Layers: 1,
				OnKeyframeRequest: func(int) { camera.RequestKeyframe(0) },
			})
			must(t, err)
			t.Cleanup(publisher.Close)
			go func() {
				for captured := range time.Tick(time.Second / fps) {
					if f := camera.Next()[0]; publisher.Write(client.Frame{Keyframe: f.Keyframe, Captured: captured, Data: f.Data}) != nil {
						return
					}
				}
			}()
		},
	} {
		t.Run(badge, func(t *testing.T) {
			r := startRelay(t)
			publish(t, r)
			b := open(t, r.page("/")+"&max-layer=0")
			// At this rate a few milliseconds of age decide whether it is only NEAR LIVE.
			b.await(fmt.Sprintf(`players().length && part('badge').textContent.replace('NEAR ', '') === %q && players()[0].state.moving`, badge))
			b.run(`(async () => { for (let n = 0; n < 4; n++) await new Promise((drawn) => players()[0].addEventListener('frame', drawn, { once: true })); })()`) // which show its rate
			b.run(`startRecord()`)
			b.await(`record.frames > 15`)
			// A busy machine may really stop the picture.
			if seen := eval[record](b, `record`); seen.Marks > 0 && seen.LongestGap < 450 {
				t.Errorf("it was marked as not live %d times, though no gap was over %.0f ms", seen.Marks, seen.LongestGap)
			}
		})
	}
}
