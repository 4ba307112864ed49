package decode

import (
	"hash/crc32"
	"os/exec"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestAFileIsResumedOnlyAtThePictureThatItWasLeftAt(t *testing.T) {
	const pictureBytes, nth = 64 * 64 * 3 / 2, 407 // which takes a seek
	for _, name := range []string{"clip.mp4", "clip.ts", "clip.h264"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := clip(t, name, "-s 64x64 -aspect 1 -frames:v 450 -g 20")
			pictures := testkit.Must(exec.Command("ffmpeg", strings.Fields("-i "+file+" -vf limiter=min=1:planes=1 -fps_mode passthrough -f rawvideo -")...).Output())
			sum := func(n int) uint32 { return crc32.ChecksumIEEE(pictures[n*pictureBytes:][:pictureBytes]) }
			resume := func(checksum uint32) (*Decoder, error) {
				return resuming(t, file, bookmark{at: nth * frameTime, checksum: checksum, wanted: true}).Open(t.Context())
			}
			if _, err := resume(sum(nth - 1)); err != ffmpeg.ErrCrashed {
				t.Error("at another picture it gives", err)
			}
			d := testkit.Must(resume(sum(nth)))
			defer d.End(nil)
			if p := testkit.Must(d.Next()); crc32.ChecksumIEEE(p.Pixels.I420) != sum(nth+1) || p.Stamp > 2*frameTime {
				t.Errorf("the next picture is another, or is at %v", p.Stamp)
			}
		})
	}
}

// It may have looped, or its timestamps may begin again.
func TestASeekThatFindsNoPictureIsToldOfAsALoss(t *testing.T) {
	t.Parallel()
	l := resuming(t, clip(t, "clip.mp4", ""), bookmark{at: 100 * seekMargin, wanted: true})
	if _, err := l.Open(t.Context()); err != ffmpeg.ErrCrashed || l.Resumes(err) {
		t.Error("it gives", err)
	}
}

func TestAFileIsResumedAfterItsDecoderHasHung(t *testing.T) {
	if l := resuming(t, "", bookmark{at: seekMargin}); !l.Resumes(ffmpeg.ErrSilent) || resuming(t, "", bookmark{}).Resumes(ffmpeg.ErrSilent) {
		t.Error("it is not, or so is a source that is no file")
	}
}

// resuming returns the decoders of a file that is recorded.
func resuming(t *testing.T, file string, b bookmark) *Decoders {
	return &Decoders{Line: source.NewLine(t.Context(), source.Source{Name: file}, source.Options{Recorder: struct{ source.Observer }{}}), bookmark: b}
}
