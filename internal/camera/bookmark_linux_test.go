package camera

import (
	"hash/crc32"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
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

func TestAFileIsResumedOnlyAtThePictureThatItWasLeftAt(t *testing.T) {
	const pictureBytes, nth = 64 * 64 * 3 / 2, 407 // which takes a seek
	for _, name := range []string{"clip.mp4", "clip.ts", "clip.h264"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := clip(t, name, "-s 64x64 -aspect 1 -frames:v 450 -g 20")
			pictures := testkit.Must(exec.Command("ffmpeg", strings.Fields("-i "+file+" -vf limiter=min=1:planes=1 -fps_mode passthrough -f rawvideo -")...).Output())
			sum := func(n int) uint32 { return crc32.ChecksumIEEE(pictures[n*pictureBytes:][:pictureBytes]) }
			resume := func(checksum uint32) (*decoder, error) {
				return resuming(t, file, bookmark{at: nth * frameTime, checksum: checksum, wanted: true}).open(t.Context())
			}
			if _, err := resume(sum(nth - 1)); err != ffmpeg.ErrCrashed {
				t.Error("at another picture it gives", err)
			}
			d := testkit.Must(resume(sum(nth)))
			defer d.close(nil)
			if p := testkit.Must(d.next()); crc32.ChecksumIEEE(p.pixels.i420) != sum(nth+1) || p.stamp > 2*frameTime {
				t.Errorf("the next picture is another, or is at %v", p.stamp)
			}
		})
	}
}

// It may have looped, or its timestamps may begin again.
func TestASeekThatFindsNoPictureIsToldOfAsALoss(t *testing.T) {
	t.Parallel()
	l := resuming(t, clip(t, "clip.mp4", ""), bookmark{at: 100 * seekMargin, wanted: true})
	if _, err := l.open(t.Context()); err != ffmpeg.ErrCrashed || l.resumes(err) {
		t.Error("it gives", err)
	}
}

func TestAFileIsResumedAfterItsDecoderHasHung(t *testing.T) {
	if l := resuming(t, "", bookmark{at: seekMargin}); !l.resumes(ffmpeg.ErrSilent) || resuming(t, "", bookmark{}).resumes(ffmpeg.ErrSilent) {
		t.Error("it is not, or so is a source that is no file")
	}
}

func TestAStillOfAResumedFileIsSoughtAtItsPlaceInTheFile(t *testing.T) {
	t.Parallel()
	p := keptPicture{skipped: 15 * frameTime, id: source.ID{Connection: 1, Ticks: container.Ticks(6 * frameTime)}}
	if r, ok := new(fileLoop).recipe(t.Context(), source.Source{Name: clip(t, "clip.mp4", "")}, p); !ok || r.input[1] != "0.698000" {
		t.Error("picture 21 is sought by", r.input)
	}
}

// resuming returns the decoders of a file that is recorded.
func resuming(t *testing.T, file string, b bookmark) *decoders {
	return &decoders{line: source.NewLine(t.Context(), source.Source{Name: file}, source.Options{Recorder: struct{ source.Observer }{}}), bookmark: b}
}
