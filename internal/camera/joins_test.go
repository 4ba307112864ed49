//go:build unix

package camera

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestADecoderOfH264IsEndedWhenMPEG2Comes(t *testing.T) {
	t.Parallel()
	src, pipe := standingPipe(t)
	go pipe.Write(slices.Concat(encodedBy("-c:v libx264 -preset ultrafast -f mpegts"), encodedBy("-c:v mpeg2video -f mpegts")))
	d, err := open(t.Context(), src)
	if err == nil {
		for err == nil {
			_, err = d.Next()
			d.Watchdog.Reset(30 * time.Second) // as its chance pictures would
		}
		err = d.End(err)
	}
	if !strings.Contains(err.Error(), "changed its codec") {
		t.Errorf("it ended with: %v", err)
	}
}

func TestThinBareMJPEGIsRecognised(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the watchdog")
	}
	t.Parallel()
	src, pipe := standingPipe(t)
	jpeg := encodedBy("-frames:v 1 -s 32x18 -pix_fmt yuvj420p -f mjpeg")
	go func() {
		for _, err := pipe.Write(jpeg); err == nil; _, err = pipe.Write(jpeg) {
			time.Sleep(time.Duration(len(jpeg)) * time.Second / 40_000)
		}
	}()
	d, err := open(t.Context(), src)
	if err != nil {
		t.Fatal(err)
	}
	d.End(nil)
}

// Its edit list hides the pictures before the cut, and ffmpeg counts them in the length of each loop.
func TestATrimmedMP4LoopsWithoutABreak(t *testing.T) {
	trimmed := filepath.Join(t.TempDir(), "trimmed.mp4")
	testkit.Must(exec.Command("ffmpeg", "-ss", "0.6", "-i", clip(t, "clip.mp4", ""), "-c", "copy", trimmed).Output())
	d := testkit.Must(open(t.Context(), source.Source{Name: trimmed}))
	defer d.End(nil)
	last := testkit.Must(d.Next()).Stamp
	for range 30 {
		p := testkit.Must(d.Next())
		if p.Stamp-last > 5*frameTime {
			t.Fatalf("it stands still for %v", p.Stamp-last)
		}
		last = p.Stamp
	}
}
