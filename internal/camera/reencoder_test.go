package camera

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/dating"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

func TestWhatTheLivePictureLeavesOutIsRecorded(t *testing.T) {
	for name, tc := range map[string]struct {
		options string
		frames  int
		whole   bool
	}{
		"sixty a second":                {"-c:v mpeg4 -f nut", 120, true},
		"a codec that is never checked": {"-c:v libvpx -deadline realtime -f ivf", 120, true},
		"what follows a gap":            {"-vf select=lt(n\\,50)+gte(n\\,70) -fps_mode passthrough -g 300 -c:v mpeg4 -f nut", 100, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pipe, kept := filepath.Join(t.TempDir(), "pipe"), new(tally)
			testkit.Must(0, syscall.Mkfifo(pipe, 0o600))
			r := prepare(t, source.Source{Name: pipe}, client.H264)
			r.Ladder, r.Recorder, r.LayerRecorder = ladder[:1], kept, kept
			r.start(func(client.Frame) {})
			testkit.Must(0, exec.Command("ffmpeg", append(strings.Fields("-y -re -f lavfi -i testsrc2=s=160x96:r=60:d=2 -flush_packets 1 "+tc.options), pipe)...).Run())
			eventually(t, "every frame is recorded", func() bool { _, frames := kept.got(); return len(frames) == tc.frames })
			if _, frames := kept.got(); frames[0].Damaged || tc.whole && frames[tc.frames-1].Damaged {
				t.Error("whole frames are called damaged")
			}
		})
	}
}

// reencoding returns what gives a new reencoder the next picture. Its ffmpeg is known by its pictures' width.
func reencoding(t *testing.T, width int) (r *reencoder, kept *tally, add func(damaged bool)) {
	c, kept := prepare(t, source.Source{Name: "test"}, client.H264), new(tally)
	c.LayerRecorder = kept
	d := &decode.Decoder{Width: width, Height: 64, Link: new(tap.Tap)}
	if r = c.startReencoder(d); len(c.Ladder) < 2 || r.layer != c.Ladder[len(c.Ladder)-1] {
		t.Fatalf("it encodes %v, of %v", r.layer, c.Ladder)
	}
	r.settle()
	var stamp time.Duration
	return r, kept, func(damaged bool) {
		stamp += frameTime
		r.add(d, decode.Picture{Pixels: new(encode.Buffers).Free(d.Width * d.Height * 3 / 2), Stamp: stamp, Arrived: time.Now(), Damaged: damaged}, 0)
	}
}

func TestADeadEncoderCostsTheRecordingNothing(t *testing.T) {
	t.Parallel()
	const width = 88
	r, kept, add := reencoding(t, width)
	add(false)
	eventually(t, "it runs", func() bool { _, frames := kept.got(); return len(frames) == 1 })
	found := testkit.Must(exec.Command("pgrep", "-P", strconv.Itoa(os.Getpid()), "-f", fmt.Sprintf("scale=%d:64:", width)).Output())
	pid := testkit.Must(strconv.Atoi(strings.TrimSpace(string(found))))
	syscall.Kill(pid, syscall.SIGSTOP)
	for n := range 20 {
		add(n == 10)
	}
	added := time.Now()
	syscall.Kill(pid, syscall.SIGKILL)
	r.close()
	_, frames := kept.got()
	if last := frames[len(frames)-1]; last.Arrived.Add(-last.Held).After(added) {
		t.Errorf("the wait for an encoder has dated a frame %v late", last.Arrived.Add(-last.Held).Sub(added))
	}
	if _, frames := kept.got(); len(frames) != 21 || kept.losses.Load() > 0 || !frames[11].Damaged || frames[12].Damaged || !frames[12].Key {
		t.Errorf("%d frames of 21 are recorded, with %d losses", len(frames), kept.losses.Load())
	}
}

func TestPicturesThatAnEncoderHasNoTimeForAreCountedAsLost(t *testing.T) {
	kept, d := new(tally), &decode.Decoder{Link: new(tap.Tap)}
	r := &reencoder{recorder: kept, queue: make(chan *keptFrame, 1), begin: func() {}, waited: 2 * longestWait}
	r.rate.Store(new(30.0))
	for range 3 {
		r.add(d, decode.Picture{Pixels: new(encode.Pixels)}, 0)
	}
	<-r.queue
	if next := r.add(d, decode.Picture{Pixels: new(encode.Pixels)}, 0); kept.losses.Load() != 1 || !next.Lost || !next.Key || len(r.queue) != 1 {
		t.Errorf("it is told of %d losses, and the next frame is %+v", kept.losses.Load(), next)
	}
}

func TestAnEncoderThatFallsBehindSpendsBitsInPlaceOfTime(t *testing.T) {
	t.Parallel()
	var e encode.Stepped
	defer e.Close(nil)
	for _, behind := range []bool{false, true} {
		f := &keptFrame{pixels: new(encode.Buffers).Free(64 * 64 * 3 / 2), width: 64, height: 64}
		e.KeepUp(behind)
		if err := f.encodeBy(t.Context(), &e, ladder[0], 30); err != nil || !f.Key || strings.Contains(string(f.Data), "subme=0") != behind {
			t.Errorf("behind %v: got %v, and %q", behind, err, f.Data)
		}
	}
}

func TestRawVideoIsNotDatedByTheRateInItsHeader(t *testing.T) {
	t.Parallel()
	pipe, kept := filepath.Join(t.TempDir(), "pipe"), new(tally)
	testkit.Must(0, syscall.Mkfifo(pipe, 0o600))
	r := prepare(t, source.Source{Name: pipe}, client.H264)
	r.Ladder, r.Recorder, r.LayerRecorder = ladder[:1], kept, kept
	r.start(func(client.Frame) {})
	writer := testkit.Must(os.OpenFile(pipe, os.O_WRONLY, 0))
	defer writer.Close()
	began := time.Now()
	writer.WriteString("YUV4MPEG2 W160 H96 F2:1 Ip A1:1 C420jpeg\n")
	for range 30 {
		writer.Write(append([]byte("FRAME\n"), make([]byte, 160*96*3/2)...))
		time.Sleep(frameTime)
	}
	eventually(t, "every frame is recorded", func() bool { _, frames := kept.got(); return len(frames) == 30 })
	if _, frames := kept.got(); frames[29].PTS-frames[20].PTS > time.Since(began) || frames[29].Called.IsZero() {
		t.Errorf("its last ten frames span %v", frames[29].PTS-frames[20].PTS)
	}
}

func TestPicturesThatStoodInFFmpegThroughASilenceAreNotLate(t *testing.T) {
	var o pushedOut
	zero := time.Unix(1, 0)
	last := decode.Picture{Stamp: time.Minute, Arrived: zero}
	for n, tc := range []struct{ stamp, came, want time.Duration }{
		{time.Minute + frameTime, 6 * time.Second, frameTime},
		{time.Minute + 2*frameTime, 6*time.Second + frameTime, 2 * frameTime},
		{0, 6*time.Second + 2*frameTime, 6*time.Second + 2*frameTime},
	} {
		p := decode.Picture{Stamp: tc.stamp, Arrived: zero.Add(tc.came)}
		if got := o.arrival(p, last, 1).Sub(zero); got != tc.want {
			t.Errorf("picture %d is said to have come at %v, and not %v", n, got, tc.want)
		}
		last = p
	}
}

func TestASourceWithNoTimestampsGoesOnFromAKeyframeAfterAPause(t *testing.T) {
	t.Parallel()
	r, kept, _ := reencoding(t, 104)
	d, began := &decode.Decoder{Width: 104, Height: 64, Link: new(tap.Tap)}, time.Now()
	d.Input.Format = &container.Format{Container: container.Y4M}
	for _, at := range []time.Duration{0, frameTime, 1500 * time.Millisecond} {
		r.add(d, decode.Picture{Pixels: new(encode.Buffers).Free(d.Width * d.Height * 3 / 2), Arrived: began.Add(at)}, 0)
	}
	r.close()
	if _, frames := kept.got(); len(frames) != 3 || frames[1].Key || !frames[2].Key {
		t.Error("it does not, so a piece whose name is full of holes cannot end")
	}
}

func TestAFrameIsRecordedAsEarlierOnlyByTheWaitThatItsContainerCauses(t *testing.T) {
	const interval, work = 500 * time.Millisecond, 10 * time.Millisecond
	for _, tc := range []struct {
		format            container.Format
		recorded, decoded time.Duration
	}{{container.Format{Container: container.MPEGTS, Parsed: true}, interval, work + 2*interval}, {container.Format{Container: container.FLV}, 0, work}} {
		src := decode.Input{Feed: source.Feed{Source: source.Source{Name: "http://camera.example/video"}, Codec: ingest.Sorenson, Format: &tc.format}}
		decoder, r := &decode.Decoder{Input: src, Link: new(tap.Tap)}, new(reencoder)
		d := dating.New(dating.Config{Log: slog.New(slog.DiscardHandler)}, time.Minute)
		d.Connect(decoder, interval, []decode.Picture{{Stamp: -interval, Arrived: time.Unix(1e9, 0).Add(-interval)}})
		r.rate.Store(new(1 / interval.Seconds()))
		var p decode.Picture
		for at := time.Duration(0); at < 20*interval; at += interval {
			p = decode.Picture{Stamp: at, Arrived: time.Unix(1e9, 0).Add(at)}
			d.Date(&p)
		}
		recorded, located := r.held(decoder, 0, d.HeldHere(p)), p.Arrived.Sub(p.Captured)-p.Margin
		if recorded != tc.recorded || located != tc.decoded {
			t.Errorf("%s: it is recorded as %v older than its unit, and has the position of %v before it was decoded", tc.format.Container, recorded, located)
		}
	}
}
