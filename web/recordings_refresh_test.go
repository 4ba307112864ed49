package web_test

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/archiver"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/lab/browser"
)

// recordX264 keeps 5 s that have a keyframe each second, of which only the first is an IDR picture.
func recordX264(t *testing.T, options string) flight {
	f := flight{t.TempDir(), time.Now().Add(-time.Hour)}
	stream := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=s=320x180:r=30 -frames:v 150 -c:v libx264 -g 30 -sc_threshold 0 "+options+" -f mpegts -")...).Output())
	film := testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{}, io.NopCloser(bytes.NewReader(stream))))
	recorder := testkit.Must(archiver.Start(archiver.Config{Dir: f.dir, Camera: "mast", Basis: client.Capture, Log: slog.New(slog.DiscardHandler)}))
	var first time.Duration
	for u, err := film.Read(); err == nil; u, err = film.Read() {
		first = cmp.Or(first, u.PTS)
		u.Captured = f.start.Add(u.PTS - first)
		u.Held = u.Arrived.Sub(u.Captured)
		recorder.Unit(source.ID{}, u)
	}
	must(t, recorder.Close())
	t.Setenv("STEADYCAST_STORE", f.dir)
	return f
}

// showing returns a script that tells whether the page shows a frame.
func (f flight) showing(frame int) string {
	return fmt.Sprintf(`(settled() && Math.abs(Date.parse($('#when').textContent.slice(-27, -4) + 'Z') - %d) < 4)`, f.at(frame).UnixMilli())
}

func TestEveryFrameOfAGradualRefreshIsReached(t *testing.T) {
	f := recordX264(t, "-tune zerolatency -intra-refresh 1")
	b := openAfter(t, seeRecording, f.link(startRelay(t), 93))
	b.await(f.showing(93))
	b.press(strings.Repeat(",", 20))
	b.await(f.showing(73))
	b.press(strings.Repeat(".", 18))
	b.await(f.showing(91))
}

func TestFirefoxShowsTheRightFrameOfARefreshAmongBFrames(t *testing.T) {
	if err := browser.Installed("firefox"); err != nil {
		t.Skip(err)
	}
	f := recordX264(t, `-intra-refresh 1 -b_strategy 0 -bf 2 -vf drawbox=c=black:t=fill,drawbox=c=white:t=fill:enable=eq(n\,112)`)
	firefox := testkit.Must(browser.Launch(t.Context(), browser.Options{Brand: "firefox"}))
	defer firefox.Close()
	must(t, firefox.Go(f.link(startRelay(t), 112)))
	var white any
	testkit.Poll{Every: 20 * time.Millisecond, Patience: patience}.Until(t, "it is shown", func() bool {
		white, _ = firefox.Eval(t.Context(), `document.querySelector('.shown').getContext('2d').getImageData(160, 90, 1, 1).data[0] > 128`)
		return white != nil
	})
	if white != true {
		t.Error("another frame is")
	}
}
