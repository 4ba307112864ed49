package camera

import (
	"bytes"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/source"
)

// A picture comes out of ffmpeg only after its probe, or after a stall of its own. Its bytes came before that.
func TestAPictureInAPipeIsReceivedWhenItsBytesCameHoweverLateItIsDecoded(t *testing.T) {
	const pause, count = 700 * time.Millisecond, 60
	for options, mark := range map[string]string{"-pix_fmt yuvj420p -f mjpeg": "\xff\xd8\xff", "-pix_fmt yuv420p -f yuv4mpegpipe": "FRAME\n"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			parts := bytes.Split(numberedFilm(t, options), []byte(mark))
			f := beginSortie(t, "a pipe")
			var writing []time.Time // as each picture's began
			var decoder int
			for n, picture := range parts[1 : count+1] {
				picture = append([]byte(mark), picture...)
				switch n {
				case 0:
					picture = slices.Concat(parts[0], picture)
				case 2, 50:
					time.Sleep(pause)
				case 40:
					decoder = f.awaitDecoded(t)
					syscall.Kill(decoder, syscall.SIGSTOP)
				}
				writing = append(writing, time.Now())
				f.Write(picture)
				time.Sleep(frameTime)
			}
			time.Sleep(pause)
			resumed := time.Now()
			syscall.Kill(decoder, syscall.SIGCONT)
			f.awaitDecoded(t)
			f.stop()
			_, frames := f.got()
			if len(frames) != count {
				t.Fatalf("%d pictures of %d are recorded", len(frames), count)
			}
			var silences []source.Silence
			for n, frame := range frames {
				if silences = append(silences, frame.Silences...); frame.Received.Before(writing[n]) || frame.Received.After(resumed) {
					t.Errorf("picture %d was written %v before its decoder went on, and is received %v after that", n, resumed.Sub(writing[n]), frame.Received.Sub(writing[n]))
				}
			}
			for _, n := range []int{2, 50} {
				last, next := frames[n-1].Received, frames[n].Received
				if !last.Before(writing[n]) || !slices.Contains(silences, source.Silence{From: last, To: next}) {
					t.Errorf("the pause before picture %d, from %v to %v, is not among %v", n, last, next, silences)
				}
			}
		})
	}
}
