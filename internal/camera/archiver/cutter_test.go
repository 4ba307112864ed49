package archiver

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

func TestEveryPictureOfEachCodecIsKeptWithItsTime(t *testing.T) {
	for _, tc := range []struct {
		name    string
		codec   ingest.Codec
		options string
	}{
		{"B-frames", ingest.H264, "-c:v libx264 -g 25 -x264-params b-adapt=0:scenecut=0 -f mpegts"},
		{"open GOPs", ingest.H265, "-c:v libx265 -preset ultrafast -x265-params log-level=0:keyint=25:bframes=3 -f mpegts"},
		{"leading pictures", ingest.H265, "-c:v libx265 -preset ultrafast -x265-params log-level=0:keyint=27:bframes=3 -f mpegts"},
		{"VP9", ingest.VP9, "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 25 -f ivf"},
		{"AV1", ingest.AV1, "-c:v libaom-av1 -usage realtime -cpu-used 8 -g 25 -f ivf"},
		{"AV1 with a decoder model", ingest.AV1, "-c:v libaom-av1 -usage realtime -cpu-used 8 -g 25 -aom-params timing-info=model -f ivf"},
		{"VP8", ingest.VP8, "-c:v libvpx -deadline realtime -cpu-used 8 -g 25 -f ivf"},
		{"Sorenson", ingest.Sorenson, "-c:v flv -g 25 -f flv"},
		{"JPEG", ingest.MJPEG, "-c:v mjpeg -f nut"},
		{"MPEG-2", ingest.MPEG2, "-c:v mpeg2video -bf 2 -f mpegts"},
		{"MPEG-4", ingest.MPEG4, "-c:v mpeg4 -f mpegts"},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			if encoder := strings.Fields(tc.options)[1]; !strings.Contains(string(ffmpeg("-encoders")), encoder) {
				t.Skip("this ffmpeg has no", encoder)
			}
			v, r := encode(tc.codec, "96x64", 13, tc.options), newRig(t)
			r.send(v.units, nil)
			r.stop()
			// A frame that overtakes others comes before its time, as if all were captured sooner.
			l := testkit.Must(archive.List(t.Context(), r.store(), name, time.Time{}, time.Time{}, dusk))
			start := l.From.Sub(dusk)
			if len(l.Spans) != 1 || len(l.Holes)+len(l.Unknown) > 0 || start > 0 || start < -3*frame || l.To.Sub(l.From.Time) != 13*second {
				t.Fatalf("it lists %+v", l)
			}
			for i, at := range r.wantClip(between(-second, time.Minute), v.pictures) {
				if want := start + time.Duration(i)*frame; at != want {
					t.Fatalf("picture %d is at %v, want %v", i, at, want)
				}
			}
			_, pieces := r.lists()
			for _, p := range pieces { // but for B-frames that are built on the piece before
				got, _ := play(r.path(p.Key()))
				if first := int(p.Start.Sub(l.From.Time) / frame); len(pieces) != 2 || !slices.Equal(got, v.pictures[first:][:p.Length/frame]) {
					t.Errorf("by itself, %s plays %d pictures, which are not its own", p.Key(), len(got))
				}
			}
			for back := range 3 {
				at := pieces[1].Start.Sub(dusk) - time.Duration(back)*frame
				label, file, err := cut(t, r.store(), between(at+frame/2, at+frame/2))
				r.check(err)
				got, times := play(file)
				if i := slices.Index(times, label.Frame.Sub(label.Start.Time)); label.Frame.Sub(dusk) != at || i < 0 || got[i] != v.pictures[(at-start)/frame] || len(got) > 32 {
					t.Errorf("the frame at %v is not in %+v, of %d", at, label, len(got))
				}
			}
		})
	}
}

func TestEveryHoleIsListedAndNothingElseCostsAFrame(t *testing.T) {
	for _, tc := range []struct {
		rule string
		edit func(r *rig, i int, u *unit) (sent bool)
		want string
	}{
		{"late frames keep their places", func(_ *rig, i int, u *unit) bool {
			if i > 200 {
				u.arrived = max(u.arrived, 11*second)
			}
			return true
		}, "h264 0-30"},
		{"so they do after a stall that has finished their piece", func(_ *rig, i int, u *unit) bool {
			if i > 110 {
				u.arrived = max(u.arrived, 12*second)
			}
			return true
		}, "h264 0-30"},
		{"timestamps that jump back are no hole", func(_ *rig, i int, u *unit) bool {
			if i > 110 {
				u.PTS -= time.Hour
			}
			return true
		}, "h264 0-30"},
		{"nor are those that jump forward", func(_ *rig, i int, u *unit) bool {
			if i >= 100 {
				u.PTS += time.Hour
			}
			return true
		}, "h264 0-30"},
		{"what comes before the first keyframe is of no use", func(_ *rig, i int, _ *unit) bool { return i > 3 }, "h264 1-30, unknown 0-1"},
		{"an encoder drops frames until its keyframe", func(_ *rig, i int, _ *unit) bool { return i < 110 || i >= 150 }, "h264 0-30, source 4.4-6"},
		{"it does so between two pieces", func(_ *rig, i int, _ *unit) bool { return i < 240 || i >= 275 }, "h264 0-30, source 9.6-11"},
		{"a loss is listed until the next keyframe", func(_ *rig, i int, u *unit) bool { u.Lost = i == 110; return true }, "h264 0-30, loss 4.4-5"},
		{"and one just before that", func(_ *rig, i int, u *unit) bool { u.Lost = i == 125; return i != 124 }, "h264 0-30, loss 4.96-5"},
		{"a dropped unit is blamed on the disk", func(_ *rig, i int, u *unit) bool {
			if i == 200 {
				u.after = archive.Disk
			}
			return i < 110 || i >= 200
		}, "h264 0-4.4, h264 8-30, disk 4.4-8"},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			var pictures []string
			var times []time.Duration
			r.send(plain().units, func(i int, u *unit) bool {
				sent := tc.edit(r, i, u)
				if sent && (u.Key || len(pictures) > 0) {
					pictures, times = append(pictures, plain().pictures[i]), append(times, time.Duration(i)*frame)
				}
				return sent
			})
			r.stop()
			r.wantListed(30*second, tc.want)
			if got := r.wantClip(between(0, time.Minute), pictures); !slices.Equal(got, times) {
				t.Errorf("the pictures' times are %v", got)
			}
		})
	}
}

func wantRefusal(t *testing.T, s archive.Store, request archive.Request, status int) *archive.Refusal {
	t.Helper()
	_, _, err := cut(t, s, request)
	no, ok := errors.AsType[*archive.Refusal](err)
	if !ok || no.Status != status {
		t.Fatalf("%+v gets %v, want status %d", request, err, status)
	}
	return no
}

func TestASourceThatRestartsWithAnotherSizeOrCodecIsKept(t *testing.T) {
	t.Parallel()
	large, other, r := encode(ingest.H264, "128x96", 2, plainH264), encode(ingest.MJPEG, "96x64", 1, "-c:v mjpeg -f nut"), newRig(t)
	r.send(slices.Concat(plain().units[:50], large.units), nil)
	r.pass(20 * second)
	r.send(other.units, nil)
	r.stop()
	r.wantListed(25*second, "h264 0-2, h264 2-4, mjpeg 20-21, source 4-20, unknown 21-25")
	all := between(0, 25*second)
	wantRefusal(t, r.store(), all, http.StatusConflict)
	all.Part = true
	for _, want := range [][]string{plain().pictures[:50], large.pictures, other.pictures} {
		r.wantClip(all, want)
		label, _, _ := cut(t, r.store(), all)
		all.From = label.Next.Time
	}
	if !all.From.IsZero() {
		t.Errorf("after the last part comes %v", all.From)
	}
	wantRefusal(t, r.store(), between(5*second, 6*second), http.StatusNotFound)
	wantRefusal(t, r.store(), between(22*second, 23*second), http.StatusServiceUnavailable)
}

func TestAStepOfTheWallClockLosesAndOverwritesNothing(t *testing.T) {
	t.Parallel()
	record := func(step time.Duration) *rig {
		r := newRig(t)
		r.send(plain().units, func(i int, _ *unit) bool {
			if i == 240 {
				r.epoch = r.epoch.Add(step)
			}
			return true
		})
		r.stop()
		return r
	}
	r := record(time.Minute)
	r.wantListed(90*second, "h264 0-10, h264 70-90, clock 10-70")
	r.wantClip(between(0, 90*second), plain().pictures)

	r = record(-10 * second)
	r.wantListed(20*second, "h264 0-10, h264 0-20")
	all := between(0, 20*second)
	takes := wantRefusal(t, r.store(), all, http.StatusConflict).Takes
	for i, want := range [][]string{plain().pictures[:250], plain().pictures[250:]} {
		all.Take = takes[i]
		r.wantClip(all, want)
	}
}

// looped returns plain's first second so many times over.
func looped(seconds int) (units []ingest.Unit) {
	units = slices.Repeat(plain().units[25:50], seconds)
	for i := range units {
		units[i].PTS = time.Duration(i) * frame
	}
	return units
}

func TestASourcesClockMayDrift(t *testing.T) {
	t.Parallel()
	for _, rate := range []float64{0.999, 1.002} {
		r := newRig(t)
		r.send(looped(600), func(_ int, u *unit) bool { u.PTS = time.Duration(float64(u.PTS) * rate); return true })
		r.stop()
		l := testkit.Must(archive.List(t.Context(), r.store(), name, time.Time{}, time.Time{}, dusk))
		if len(l.Spans) != 1 || len(l.Holes)+len(l.Unknown) > 0 || (l.To.Sub(dusk)-600*second).Abs() > frame {
			t.Errorf("at %v it lists %+v", rate, l)
		}
	}
}

func TestASynchronisedSourceIsTimedByItsCapture(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.pass(second)
	r.send(plain().units, func(_ int, u *unit) bool { u.Captured = dusk.Add(u.arrived - second); return true })
	r.stop()
	r.wantListed(30*second, "h264 0-30")
	if span := testkit.Must(archive.List(t.Context(), r.store(), name, dusk, dusk, dusk)).Spans[0]; span.Basis != "capture" || span.LateMS != 1000 {
		t.Errorf("it lists %+v", span)
	}
}

func TestASourceWithOneKeyframeIsKeptWhole(t *testing.T) {
	t.Parallel()
	v, r := encode(ingest.H264, "32x32", 130, "-c:v libx264 -preset ultrafast -g 10000 -f mpegts"), newRig(t)
	r.send(v.units, nil)
	r.stop()
	r.wantListed(130*second, "h264 0-130")
	r.wantClip(between(129*second, 130*second), v.pictures)
	if _, pieces := r.lists(); len(pieces) != 3 {
		t.Errorf("it is in %d pieces", len(pieces))
	}
}

// FuzzTimestamps takes each three bytes for what happens to a unit.
func FuzzTimestamps(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x7f\x7f\x00\x7f\x7f\x00\x80\x01\x01\x10\xff\x02\xf0\x00\x04\x01\x01\x08"))
	f.Add([]byte(strings.Repeat("\x07\x12\x10", 60) + "\x14\x12\x10" + strings.Repeat("\x07\x12\x10", 12) + "\xee\x12\x10" + strings.Repeat("\x07\x12\x10", 14)))
	f.Fuzz(func(t *testing.T, script []byte) {
		r, units := newRig(t), slices.Repeat(plain().units[25:29], min(len(script)/12, 50))
		var stamp time.Duration
		r.send(units, func(i int, u *unit) bool {
			step, wait, flags := time.Duration(int8(script[3*i])), time.Duration(script[3*i+1]), script[3*i+2]
			stamp += step * step * step * ms / 8
			u.PTS, u.arrived, u.Lost = stamp, r.now+wait*wait*ms/8, flags&1 != 0
			u.DTS, u.NoDTS = stamp-frame, flags&16 == 0 // as with B-frames
			r.epoch = r.epoch.Add(time.Duration(flags&2)*second - time.Duration(flags&4)*second)
			return true
		})
		r.stop()
		var frames int
		for p, err := range r.store().Pieces(t.Context(), name, time.Time{}) {
			r.check(err)
			data := testkit.Must(archive.Read(t.Context(), r.store(), name, p))
			r.check(archive.Verify(p, data))
			for _, u := range plain().units[25:29] {
				frames += strings.Count(string(data), string(sample(u)))
			}
			if p.Length <= 0 || p.Length > archive.MaxPieceLength {
				t.Errorf("a piece lasts %v", p.Length)
			}
			cut(t, r.store(), archive.Request{Camera: name, From: p.Start, To: p.End().Add(second), Part: true})
		}
		if frames != len(units) {
			t.Errorf("%d frames of %d are kept", frames, len(units))
		}
	})
}

func TestWhatAnotherRecorderHasIsNoHole(t *testing.T) {
	t.Parallel()
	r, other := newRig(t), newRig(t)
	r.send(plain().units[:25], nil)
	r.pass(40 * second)
	r.send(plain().units[:25], nil)
	r.stop()
	other.pass(2 * second)
	other.send(plain().units, nil)
	other.stop()
	r.check(os.CopyFS(r.path(""), os.DirFS(other.path(""))))
	r.wantListed(41*second, "h264 0-1, h264 2-32, h264 40-41, unknown 1-2, unknown 32-40")
}

func TestStepsThatSpanALossAreNotTakenForTheCamerasPace(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units[:400], func(i int, u *unit) bool { u.Lost = i > 0 && i <= 300; return u.Key || i > 300 })
	r.stop()
	l := testkit.Must(archive.List(t.Context(), r.store(), name, dusk, dusk.Add(16*second), dusk))
	for at := second / 2; at < 12*second; at += second {
		if !slices.ContainsFunc(l.Holes, func(h archive.Hole) bool { return h.From.Before(dusk.Add(at)) && h.To.After(dusk.Add(at)) }) {
			t.Errorf("%v is in no hole: %s", at, told(t, r.store(), 0, 16*second))
			break
		}
	}
}
