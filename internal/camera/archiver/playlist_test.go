package archiver

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestAPlaylistsFirstSegmentsAreDatedByTheFirstThatIsTimed(t *testing.T) {
	t.Parallel()
	const length, wait = 6 * second, 4 * second
	v := encode(ingest.H264, "96x64", 24, "-c:v libx264 -preset ultrafast -g 25 -f mpegts")
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		time.Sleep(3*length - frame + wait) // a segment is listed with its last frame
		var held time.Duration
		for n, u := range v.units {
			if time.Duration(n)*frame == 3*length {
				time.Sleep(length)
				held = wait
			}
			if u.Arrived, u.Held, u.Segmented = time.Now(), held, true; n%25 == 0 {
				synctest.Wait()
			}
			a.Unit(source.ID{Connection: 1}, u)
		}
		r.check(a.Close())
		r.wantListed(4*length, "h264 0-24")
	})
}

// inSegments gives some units in bursts of two seconds, each as its last picture is taken.
func inSegments(a *Archiver, units []ingest.Unit) {
	const frames = 50
	for segment := range slices.Chunk(units, frames) {
		time.Sleep(frames * frame)
		for _, u := range segment {
			u.Arrived, u.Segmented, u.Ended = time.Now(), true, make(chan struct{})
			a.Unit(source.ID{Connection: 1}, u)
		}
	}
}

func TestAPackagersRestartMovesNoFrameOfARecording(t *testing.T) {
	t.Parallel()
	v := encode(ingest.H264, "96x64", 6, "-c:v libx264 -preset ultrafast -g 25 -f mpegts")
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		inSegments(a, v.units)
		time.Sleep(3 * second)
		again := slices.Clone(v.units)
		again[0].Anew = true
		inSegments(a, again)
		r.check(a.Close())
		r.wantListed(16*second, "h264 0.04-6.04, h264 9.04-15.04, source 6.04-9.04, unknown 0-0.04, unknown 15.04-16")
	})
}

// No decoder says so here. Its verdict would come after the whole segment, by when the picture's piece may be finished.
func TestAPictureOfASegmentThatLacksAPartIsListed(t *testing.T) {
	t.Parallel()
	v := encode(ingest.H264, "96x64", 6, "-c:v libx264 -preset ultrafast -g 25 -f mpegts")
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		units := slices.Clone(v.units)
		units[60].Data = units[60].Data[:len(units[60].Data)/2]
		inSegments(a, units)
		r.check(a.Close())
		r.wantListed(7*second, "h264 0.04-6.04, loss 2.44-3.04, unknown 0-0.04, unknown 6.04-7")
	})
}

func TestAJPEGWithNoTimestampThatLacksAPartIsListed(t *testing.T) {
	t.Parallel()
	whole := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=s=96x64 -frames:v 1 -f mjpeg -")...).Output())
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		for n := range 100 {
			u := ingest.Unit{Codec: ingest.MJPEG, Data: whole, Key: true, Untimed: true, Arrived: time.Now(), PTS: time.Duration(n) * frame}
			if u.DTS = u.PTS; n == 50 {
				u.Data = whole[:len(whole)*3/4]
			}
			a.Unit(source.ID{Connection: 1}, u)
			time.Sleep(frame)
		}
		r.check(a.Close())
		r.wantListed(4*second, "mjpeg 0-4, loss 2-2.04")
	})
}
