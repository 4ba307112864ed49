package web_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
	"github.com/chromedp/chromedp"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/cameratest"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/testcard"
)

// As in a numberedFilm.
const filmFrames, filmInterval = 60, time.Second / 15

// flyWithKLV runs the agent as mast, on MPEG-TS whose KLV gives each picture's number. It returns where telemetry may be posted.
func (r relay) flyWithKLV(flags ...string) string {
	t := r.t
	bare, err := exec.Command("ffmpeg", "-i", numberedFilm(t, "640x360"), "-c", "copy", "-bsf:v", "h264_mp4toannexb,h264_metadata=aud=insert", "-f", "h264", "-").Output()
	must(t, err)
	pictures := bytes.Split(bare, []byte("\x00\x00\x00\x01\x09"))[1:]
	source, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { source.Close() })
	posts, tokenFile := "http://"+cameratest.FreeAddress(), filepath.Join(t.TempDir(), "token")
	must(t, os.WriteFile(tokenFile, []byte(r.token(token.Everything, time.Hour)), 0o600))
	runBeside(t, filepath.Join(binaries, "steadycast"), append([]string{"camera", "--name=mast", "--relay", r.url, "--token-file", tokenFile, "--telemetry", posts, "tcp://" + source.Addr().String()}, flags...)...)
	go func() {
		for conn, err := source.Accept(); err == nil; conn, err = source.Accept() {
			go sendWithKLV(conn, pictures)
		}
	}()
	return posts
}

func sendWithKLV(conn net.Conn, pictures [][]byte) {
	defer conn.Close()
	video, klv := &mpegts.Track{Codec: &codecs.H264{}}, &mpegts.Track{Codec: &codecs.KLV{Synchronous: true}}
	w := &mpegts.Writer{W: conn, Tracks: []*mpegts.Track{video, klv}}
	for n, start, err := 0, time.Now(), w.Initialize(); err == nil; n++ {
		var units h264.AnnexB
		ticks := int64(n) * 90_000 / 15
		time.Sleep(time.Until(start.Add(time.Duration(n) * filmInterval)))
		if err = units.Unmarshal(pictures[n%filmFrames][1:]); err == nil && w.WriteKLV(klv, ticks, testcard.NumberedKLV(n%filmFrames)) == nil {
			err = w.WriteH264(video, ticks, ticks, units)
		} else {
			return
		}
	}
}

// place is a frame's telemetry, as the page has it.
type place struct {
	Age    float64
	Values struct {
		Mission int `json:",string"`
	}
}

// frame returns the number of the frame that it claims to be of.
func (p place) frame() int {
	return (p.Values.Mission + int((time.Duration(p.Age)*time.Millisecond).Round(filmInterval)/filmInterval)) % filmFrames
}

func TestAFrameThatWasSharpenedIsSavedWithItsOwnPosition(t *testing.T) {
	r := startRelay(t)
	r.flyWithKLV()
	b := openAfter(t, seeRecording, r.page("/")+"&camera=mast&max-layer=0")
	b.await(`movingHeight() && part('hold') && /mission/.test($('#telemetry').innerText)`)
	// On the base layer, only some frames bring a position.
	n := numberOf(t, eval[heldFrame](b, `(async () => {
		for (;; players()[0].resume()) {
			await framesLater(10);
			for (let back = 0; back < 9; back++) if ((await players()[0].step(-1)).telemetry?.age > 60) return seen();
		}
	})()`).PNG)
	if p := eval[place](b, `players()[0].state.held.telemetry`); p.Values.Mission == n {
		t.Fatalf("frame %d has its own position already", n)
	}
	b.press("e")
	b.await(`part('ago').textContent.includes('sharp')`)
	if p := eval[place](b, `players()[0].sharpStill().then((still) => still.telemetry)`); p.Values.Mission != n {
		t.Errorf("the sharp still of frame %d has %+v", n, p)
	}
}

func TestTelemetryIsThatOfTheFrameBesideIt(t *testing.T) {
	const joint = "007 <b>Zoë</b> 🛩"
	dir := t.TempDir()
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	t.Setenv("STEADYCAST_STORE", dir)
	first, second := startPair(t)
	posts := first.flyWithKLV("--record", dir)
	b := openAfter(t, seeRecording, first.page("/")+"&camera=mast&max-layer=0")
	must(t, b.Do(chromedp.EmulateViewport(390, 800, chromedp.EmulateMobile, chromedp.EmulateTouch)))
	b.await(`movingHeight() && players()[0].state.standby && /latitude\s+60.176823\s/.test($('#telemetry').innerText)`)
	b.run(`players()[0].zoom()`) // which waits for the controls: they come from the page's relay, just after the first picture
	if eval[string](b, `players()[0].state.relay`) == second.url {
		first, second = second, first
	}
	must(t, first.process.Kill())
	go func() {
		for ctx := t.Context(); ctx.Err() == nil; time.Sleep(filmInterval / 4) {
			if answer, err := http.Post(posts, "", strings.NewReader(`{"distance_m": 38.6, "joint": "`+joint+`"}`)); err == nil {
				answer.Body.Close()
			}
		}
	}()
	b.await(fmt.Sprintf(`movingHeight() && players()[0].state.relay === %q && /distance\s+38.6 m/.test($('#telemetry').innerText) && $('#telemetry').innerText.includes(%q) && !$('#telemetry b') && /matched\s+only by arrival/.test($('#telemetry').innerText)`, second.url, joint))

	b.run(`framesLater(10)`)
	var held heldFrame
	for range 6 {
		held = eval[heldFrame](b, `players()[0].step(-1).then(seen)`)
		// What was posted may be the older of the two, so the age is a bound.
		p, n := eval[place](b, `players()[0].state.held.telemetry`), numberOf(t, held.PNG)
		if since := func(n int) int { return (n - p.Values.Mission + filmFrames) % filmFrames }; since(n) > since(p.frame()) {
			t.Errorf("frame %d is held with %+v", n, p)
		}
		b.await(fmt.Sprintf(`/mission\s+%d\s/.test($('#telemetry').innerText)`, p.Values.Mission))
	}
	n := numberOf(t, held.PNG)
	if p := eval[place](b, `players()[0].sharpStill().then((still) => (globalThis.still = still).telemetry)`); p.Values.Mission != n {
		t.Errorf("the sharp still of frame %d has %+v", n, p)
	}
	b.await(fmt.Sprintf(`createImageBitmap(still.file).then(({ height }) => height >= 360 + 2 * 16 && still.telemetry.byArrival && still.telemetry.values.joint === %q)`, joint))

	frames := make(chan client.Telemetry, 1)
	viewer, err := client.Watch(client.WatchConfig{Relays: []string{second.url}, Camera: "mast", Token: second.token(token.Everything, time.Hour), OnFrame: func(f client.Frame) {
		if len(frames) == 0 {
			frames <- f.Telemetry
		}
	}})
	must(t, err)
	defer viewer.Close()

	at := time.UnixMilli(held.Time).UTC().Format(time.RFC3339Nano)
	b.await(fmt.Sprintf(`fetch('%s/api/recordings/mast/clip?from=%s&to=%[2]s&token=%s').then(({ ok }) => ok)`, second.url, at, second.token(token.Everything, time.Hour)))
	must(t, b.Do(chromedp.Navigate(second.page("/recordings")+"&camera=mast&time="+at)))
	b.await(`settled() && /mission/.test($('#telemetry').innerText)`)
	if n, said := numberOf(t, eval[heldFrame](b, `watched()`).PNG), eval[int](b, `+/mission\s+(\d+)/.exec($('#telemetry').innerText)[1]`); said != n {
		t.Errorf("frame %d of the recording is shown with the KLV of %d", n, said)
	}

	name := filepath.Join(t.TempDir(), "frame.png")
	must(t, exec.Command(filepath.Join(binaries, "steadycast"), "recording", "still", "mast", "--in", dir, "--at", at, "--save", name).Run())
	picture, _ := os.ReadFile(name)
	beside, _ := os.ReadFile(name + ".telemetry.json")
	var saved struct{ Telemetry []place }
	if json.Unmarshal(beside, &saved) != nil || len(saved.Telemetry) != 1 || saved.Telemetry[0].Values.Mission != numberOf(t, picture) {
		t.Errorf("frame %d was saved with %s", numberOf(t, picture), beside)
	}
	select {
	case got := <-frames:
		if !strings.Contains(got.JSON, joint) || !strings.Contains(got.JSON, `"latitude":60.176823`) || !got.ByArrival {
			t.Errorf("a Go viewer was given %+v", got)
		}
	case <-time.After(patience):
		t.Error("a Go viewer was given no frame")
	}
}
