package web_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"image"
	"image/jpeg"
	"image/png"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/footage"
	"github.com/steadycast/steadycast/lab/testcard"
)

// keepSaved keeps each file that the page would download.
const keepSaved = seeHeld + `;
	globalThis.saved = [];
	HTMLAnchorElement.prototype.click = async function () { saved.push(new File([await (await fetch(this.href)).blob()], this.download)); };
	globalThis.opened = async (file) => ((image) => ({ name: file.name, width: image.width, png: small(image) }))(await createImageBitmap(file));`

type savedStill struct {
	Name  string
	Width int
	PNG   []byte
}

func numberOf(t *testing.T, file []byte) int {
	picture, err := png.Decode(bytes.NewReader(file))
	must(t, err)
	return testcard.Number(picture)
}

// runBeside runs a program until the test ends, and returns what it prints.
func runBeside(t *testing.T, name string, args ...string) *bufio.Scanner {
	process := exec.CommandContext(t.Context(), name, args...)
	process.Stderr = t.Output()
	out, err := process.StdoutPipe()
	must(t, err)
	must(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	return bufio.NewScanner(out)
}

// behindLink returns the relays' addresses through `steadycast link`.
func behindLink(t *testing.T, relays []relay, flags ...string) (doors []string) {
	for _, r := range relays {
		flags = append(flags, r.url)
	}
	lines := runBeside(t, filepath.Join(binaries, "steadycast"), append([]string{"link", "--listen=127.0.0.1:0"}, flags...)...)
	for len(doors) < len(relays) && lines.Scan() {
		doors = append(doors, strings.Fields(lines.Text())[0])
	}
	return doors
}

// numberedFilm returns a file whose frames carry their numbers. Its grain makes a still large.
func numberedFilm(t *testing.T, size string) string {
	file := filepath.Join(t.TempDir(), "flight.flv")
	must(t, exec.Command("ffmpeg", strings.Fields("-f lavfi -i smptebars=rate=15:duration=4:size="+size+",noise=c0s=14,"+testcard.Numbering()+
		" -c:v libx264 -preset ultrafast -tune zerolatency -g 15 "+file)...).Run())
	return file
}

// startAgent runs `steadycast camera` as mast, and pushes a film to it by RTMP, round and round.
func (r relay) startAgent(url, film string, flags ...string) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	must(r.t, err)
	free.Close()
	source, tokenFile := "rtmp://"+free.Addr().String()+"/live/key", filepath.Join(r.t.TempDir(), "token")
	must(r.t, os.WriteFile(tokenFile, []byte(r.token(token.Everything, time.Hour)), 0o600))
	runBeside(r.t, filepath.Join(binaries, "steadycast"), append([]string{"camera", "--name=mast", "--relay", url, "--token-file", tokenFile, "--listen", source}, flags...)...)
	go func() {
		for ctx := r.t.Context(); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			_ = exec.CommandContext(ctx, "ffmpeg", "-re", "-stream_loop", "-1", "-i", film, "-c", "copy", "-f", "flv", source).Run()
		}
	}()
}

func TestASharpStillIsTheHeldFrameThoughItsRelayDies(t *testing.T) {
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	film := numberedFilm(t, "1920x1080")
	first, second := startPair(t)
	first.startAgent(first.url, film, "--codec=h264")
	b := openAfter(t, keepSaved, first.page("/")+"&camera=mast&max-layer=0")
	must(t, b.Do(chromedp.EmulateViewport(390, 800, chromedp.EmulateMobile, chromedp.EmulateTouch)))
	b.await(`movingHeight() === 360 && players()[0].state.standby && part('hold')`)
	b.run(`framesLater(10)`)
	held := eval[heldFrame](b, `players()[0].step(-7).then(seen)`)
	if eval[string](b, `players()[0].state.relay`) == second.url {
		first = second
	}
	b.run(`globalThis.answers = []; globalThis.fetch = ((real) => (...args) => real(...args).then((r) => (r.url.includes('/still/') && answers.push(r.status), r)))(fetch); 0`)
	b.click(`part('sharpen')`)
	b.await(`part('fetched').value > 0 && part('fetched').offsetWidth`)
	must(t, first.process.Kill())
	b.await(`part('ago').textContent.includes('sharp 1080p') && part('past').width === 1920 && answers.includes(206)`)
	sharp := eval[heldFrame](b, `seen()`)
	if numberOf(t, sharp.PNG) != numberOf(t, held.PNG) || sharp.When != held.When {
		t.Errorf("frame %d was held, and its still shows %d", numberOf(t, held.PNG), numberOf(t, sharp.PNG))
	}

	// A still is of the frame that was held when it was asked for, and is not painted over another.
	next := eval[heldFrame](b, `players()[0].step(1).then(seen)`)
	b.click(`part('save')`)
	b.run(`players()[0].step(1)`)
	b.await(`saved.length`)
	file := eval[savedStill](b, `opened(saved[0])`)
	if want := numberOf(t, next.PNG); numberOf(t, file.PNG) != want || want == numberOf(t, held.PNG) || file.Width != 1920 ||
		!strings.HasSuffix(file.Name, time.UnixMilli(next.Time).UTC().Format("150405.000Z.png")) {
		t.Errorf("the still of frame %d is %s, %d wide, and shows %d", want, file.Name, file.Width, numberOf(t, file.PNG))
	}
	if width := eval[int](b, `part('past').width`); width != 640 {
		t.Errorf("the frame after it is now %d wide", width)
	}

	b.press("s")
	b.await(`part('enough').offsetWidth`)
	b.run(`part('enough').click()`)
	b.await(`saved.length === 2 && part('outcome').textContent.includes('Saved as shown, 640×360')`)
}

func TestAStillOfAPublisherThatKeepsNoneSaysWhichFrameItIs(t *testing.T) {
	r := startRelay(t)
	publisher := publishCards([]relay{r}, 0, "lens", client.Capture, nil)
	b := openAfter(t, noWebRTC+keepSaved, r.page("/")+"&max-layer=0")
	b.await(`movingHeight() === 180 && part('hold')`)
	b.run(`framesLater(40)`)
	held := readCard(t, eval[heldFrame](b, `players()[0].step(-20).then(seen)`).PNG)
	got := eval[struct {
		savedStill
		Of     string
		Offset float64
	}](b, `players()[0].sharpStill().then(async (still) => ({ ...still, ...await opened(still.file) }))`)
	shown := readCard(t, got.PNG)
	from, _ := publisher.captured.Load(held.Stamp)
	to, _ := publisher.captured.Load(shown.Stamp)
	apart := to.(time.Time).Sub(from.(time.Time))
	if (apart-time.Duration(got.Offset*1e6)).Abs() > time.Millisecond || got.Of != "keyframe" || shown.Layer == 0 {
		t.Errorf("%+v is %v after the frame that is held, and is said to be a %s %v ms after", shown, apart, got.Of, got.Offset)
	}
	b.press("e")
	b.await(fmt.Sprintf(`saved.length && part('outcome').textContent.includes('%.2f s after the frame you chose') && part('past').width === 320`, got.Offset/1000))
}

func TestAStillOfAStockEncoderIsAKeyframeOfItsBestLayer(t *testing.T) {
	for _, codec := range []string{"video/VP8", "video/H264"} {
		t.Run(codec, func(t *testing.T) {
			r := startRelay(t)
			b := openAfter(t, keepSaved, r.page("/")+"&camera=mast&max-layer=0")
			b.run(`publish(%q, %q, %q, 15)`, r.url+"/whip/mast", r.token(token.Everything, time.Hour), codec)
			b.await(`movingHeight() === 180 && part('hold')`)
			// The encoder adds its layers one by one.
			b.await(`players()[0].sharpStill().then((still) => still.of === 'keyframe' && still.height > 180 && Math.abs(still.offset) < 4000)`)
		})
	}
}

// photograph publishes footage whose stills are of the size that is asked for, and of at least 60 kB.
func (r relay) photograph(url string) {
	publisher, err := footage.Pipeline().Camera(0).Publish(client.PublishConfig{
		Relays: []string{url}, Camera: "mast", Token: r.token(token.Everything, time.Hour),
		Still: func(_ context.Context, request client.StillRequest) (client.Still, error) {
			var file bytes.Buffer
			err := jpeg.Encode(&file, image.NewGray(image.Rect(0, 0, 64, 36)), nil)
			return client.Still{Captured: request.Captured, JPEG: append(file.Bytes(), make([]byte, min(max(request.Size, 60_000), 400_000))...)}, err
		},
	})
	must(r.t, err)
	r.t.Cleanup(publisher.Close)
}

// The base layer leaves under 180 kbps of these links, and TCP by itself would take most of each.
func TestAStillKeepsToWhatEitherLinkHasToSpare(t *testing.T) {
	const thin = "--link=capacity: 500kbps, delay: 20ms"
	for _, whose := range []string{"viewer", "camera"} {
		t.Run(whose, func(t *testing.T) {
			r := startRelay(t)
			if whose == "camera" {
				r.photograph(behindLink(t, []relay{r}, thin, "--camera")[0])
			} else {
				r.photograph(r.url)
			}
			b := openAfter(t, keepSaved, r.url+"/healthz") // so that the player does not cross the link
			door := r.url
			if whose == "viewer" {
				door = behindLink(t, []relay{r}, thin)[0]
			}
			b.run(`import('/static/player.js')`)
			b.run(`document.body.append(Object.assign(document.createElement('steadycast-player'), { relays: %q, camera: 'mast', token: %q }))`, door, r.token(token.Everything, time.Hour))
			b.await(`movingHeight() === 180 && part('hold')`)
			b.run(`framesLater(60)`)
			kbps := eval[float64](b, `(async () => {
				let first, last;
				await players()[0].sharpStill({ onProgress(loaded) { last = [loaded, performance.now()]; first ??= last; } });
				return 8 * (last[0] - first[0]) / (last[1] - first[1]);
			})()`)
			if t.Logf("%.0f kbps", kbps); kbps > 200 {
				t.Errorf("the still took %.0f kbps", kbps)
			}
		})
	}
}
