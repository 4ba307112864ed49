package web_test

import (
	"bytes"
	"fmt"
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
)

// recordLoss keeps 5 s of B-frames, in groups of 31, which lack a picture at 2.6 s on which others are built.
func recordLoss(t *testing.T) flight {
	const delimiter, group = "\x00\x00\x00\x01\x09", 31
	f := flight{t.TempDir(), time.Now().Add(-time.Hour)}
	stream := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=s=320x180:r=30 -frames:v 155 -c:v libx264 -g 31 -sc_threshold 0 -bf 2 -b_strategy 0 -aud 1 -f h264 -")...).Output())
	recorder := testkit.Must(archiver.Start(archiver.Config{Dir: f.dir, Camera: "mast", Basis: client.Arrival, Log: slog.New(slog.DiscardHandler)}))
	for n, data := range bytes.Split(stream, []byte(delimiter))[1:] {
		shown, now := n, time.Now()
		if n%group > 0 {
			shown += []int{-1, 2, -1}[n%group%3]
		}
		if n != 81 {
			recorder.Unit(source.ID{}, ingest.Unit{
				Codec: ingest.H264, Data: append([]byte(delimiter), data...), Key: n%group == 0, Lost: n == 82,
				PTS: f.at(shown).Sub(f.start), NoDTS: true, Arrived: now, Held: now.Sub(f.at(n + 2)),
			})
		}
	}
	must(t, recorder.Close())
	return f
}

func TestStepsAndPlayGoPastDamageThatTheBrowserCannotDecode(t *testing.T) {
	f := recordLoss(t)
	t.Setenv("STEADYCAST_STORE", f.dir)
	r := startRelay(t)
	past := fmt.Sprintf(`($('.shown') && Date.parse($('#when').textContent.slice(-27, -4) + 'Z') > %d)`, f.at(94).UnixMilli())
	for _, key := range []string{" ", "arrowright"} {
		b := openAfter(t, seeRecording, f.link(r, 55))
		b.await(`settled()`)
		b.run(`for (let n = 0; n < (%q === ' ' ? 1 : 45); n++) document.body.dispatchEvent(new KeyboardEvent('keydown', { key: %[1]q, bubbles: true }))`, key)
		b.await(past)
	}
}
