package web_test

import (
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/browser"
)

// belowToolbars returns the player's part of a screen, where the page is known by its background.
func belowToolbars(screen *image.RGBA) image.Image {
	const margin = 8
	top := 0
	for top < screen.Rect.Dy() && screen.RGBAAt(600, top) != (color.RGBA{0x12, 0x34, 0x56, 0xff}) {
		top++
	}
	player := image.NewRGBA(image.Rect(0, 0, 460, 200))
	draw.Draw(player, player.Rect, screen, image.Pt(2*margin, top), draw.Src)
	return player
}

// A screencast needs a strip that keeps changing, which would hide a mark that Chromium had painted but not presented.
// So here nothing else on the page moves, and the X server's own memory is read.
func TestAStopWhileThePageIsBusyIsMarkedOnARealScreen(t *testing.T) {
	r := startRelay(t)
	camera, holder := r.publish("mast"), newHolder(t)
	window, err := browser.Launch(t.Context(), browser.Options{Brand: "chromium", Proxy: netip.MustParseAddrPort(strings.TrimPrefix(r.url, "http://"))})
	must(t, err)
	t.Cleanup(window.Close)
	must(t, window.Load(t.Context(), r.url+"/healthz"))
	probe, err := os.ReadFile("test/probe.js")
	must(t, err)
	must(t, window.Run(string(probe)+fmt.Sprintf(`; document.documentElement.style.background = '#123456'; import('/static/player.js').then(() => document.body.replaceChildren(
		Object.assign(document.createElement('steadycast-player'), { camera: 'mast', token: %q, maxLayer: 0, style: 'width: 484px' })))`, r.token(token.Everything, time.Hour))))
	screen := func() look { return lookAt(belowToolbars(window.Picture())) }
	sees(t, screen, look{green: true, coloured: true})

	must(t, window.Run(fmt.Sprintf(`until(() => liveHeight() && (waitFor(%q), true), Infinity)`, holder.url)))
	holder.await()
	defer close(holder.free)
	camera.Close()
	for end := time.Now().Add(2 * time.Second); screen() != (look{red: true}); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("2 s after the camera stopped, the screen is %+v", screen())
		}
	}
}
