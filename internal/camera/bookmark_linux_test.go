package camera

import (
	"io"
	"os"
	"syscall"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestAFileGoesOnFromWhereItsDecoderDied(t *testing.T) {
	t.Parallel()
	file := t.TempDir() + "/flight"
	testkit.Must(0, os.WriteFile(file, numberedFilm(t, "-g 15 -c:v libx264 -f matroska"), 0o600))
	f, had := sortieOf(t, source.Source{Name: file}, func() io.Writer { return nil }), 0
	for kills := 0; ; kills++ {
		eventually(t, "this decoder's pictures are recorded", func() bool {
			_, frames := f.got()
			return len(frames) > 0 && frames[len(frames)-1].Connection > had
		})
		if had++; kills == 2 {
			break
		}
		syscall.Kill(decoderOf(f.lines), syscall.SIGKILL)
	}
	if err := f.stop(); err != nil || f.losses.Load() > 0 {
		t.Errorf("it ends with %v, and is told of %d losses", err, f.losses.Load())
	}
	_, frames := f.got()
	for n, number := range recordedNumbers(t, frames) {
		if number != n%numberedFrames {
			t.Fatalf("frame %d is of picture %d", n, number)
		}
	}
}
