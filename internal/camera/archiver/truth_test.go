package archiver

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
)

const (
	intraRefresh = "-c:v libx264 -preset veryfast -tune zerolatency -g 25 -intra-refresh 1 -f mpegts"
	openGOP      = "-c:v libx264 -x264-params open-gop=1:keyint=24:b-adapt=0:scenecut=0 -f mpegts"
)

func TestEveryGarbledPictureLiesInAHole(t *testing.T) {
	for kind, options := range map[string]string{"IDRs": plainH264, "intra-refresh": intraRefresh, "open GOPs": openGOP} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			v, r := encode(ingest.H264, "320x64", 8, options), newRig(t)
			r.send(v.units, func(i int, _ *unit) bool { return i < 60 || i > 63 }) // and the link knows nothing of it
			r.stop()
			label, file, err := cut(t, r.store(), between(0, 8*second))
			r.check(err)
			holes := testkit.Must(archive.List(t.Context(), r.store(), name, dusk, dusk.Add(8*second), dusk)).Holes
			if len(holes) == 0 || holes[0].From.Sub(dusk) < 2*second || holes[len(holes)-1].To.Sub(dusk) > 4*second {
				t.Fatalf("it lists %v", holes)
			}
			pictures, times := play(file)
			for i, picture := range pictures {
				at := label.Start.Add(times[i])
				if !slices.Contains(v.pictures, picture) && !slices.ContainsFunc(holes, func(h archive.Hole) bool { return !h.From.After(at) && h.To.After(at) }) {
					t.Errorf("the picture at %v is garbled, and it lists %s", at.Sub(dusk), told(t, r.store(), 0, 8*second))
				}
			}
		})
	}
}

func TestWhatTheLiveDecoderFindsMalformedIsListed(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		for i, u := range v.units[:100] {
			u.Arrived = time.Now()
			id := source.ID{Connection: 1, Ticks: u.PTS.Milliseconds() * 90}
			a.Unit(id, u)
			a.Picture(source.Picture{ID: id, Malformed: i >= 30 && i < 50})
			time.Sleep(frame)
		}
		r.check(a.Close())
		r.wantListed(4*second, "h264 0-4, loss 1.2-2")
	})
}

func TestAClipShowsItsFirstFrameWhateverItsKeyframesAre(t *testing.T) {
	for kind, options := range map[string]string{"intra-refresh": intraRefresh, "open GOPs": openGOP} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			v, r := encode(ingest.H264, "320x64", 13, options), newRig(t)
			r.send(v.units, nil)
			r.stop()
			times := r.wantClip(between(-second, 13*second), v.pictures)
			for _, n := range []int{95, 96, 97, 100, 105, 252, 263, 264} {
				_, file, err := cut(t, r.store(), between(times[n], times[n]+5*frame)) // ffmpeg 5 drops the last picture of a very short one
				r.check(err)
				if got, _ := play(file); !slices.Contains(got, v.pictures[n]) {
					t.Errorf("the clip of frame %d shows %d others", n, len(got))
				}
			}
		})
	}
}

func TestNoFrameIsDatedLongAfterItArrived(t *testing.T) {
	t.Parallel()
	for _, drained := range []time.Duration{7 * second, 17 * second} {
		r := newRig(t)
		r.send(plain().units, func(_ int, u *unit) bool {
			u.arrived += min(1500*ms, max(0, drained-u.arrived)/2)
			return true
		})
		r.stop()
		if times := r.wantClip(between(18*second, 30*second), plain().pictures[450:]); times[0] != 18*second {
			t.Errorf("with a queue until %v, the frame that came at 18s is dated %v", drained, times[0])
		}
	}
}

func TestACameraOfOnePictureASecondHasNoHole(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units, func(_ int, u *unit) bool { return u.Key })
	r.stop()
	r.wantListed(30*second, "h264 0-30")
}

func TestAClipCountsTheHolesOfAllTheTimeAskedForAndHasItsOwnName(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units[:250], func(i int, _ *unit) bool { return i < 110 || i >= 150 })
	r.stop()
	names := map[string]string{}
	for _, tc := range []struct {
		from, to time.Duration
		holes    int
	}{{0, 2 * second, 0}, {0, 4390 * ms, 0}, {0, 5 * second, 1}, {5 * second, 7 * second, 1}, {7 * second, 12 * second, 1}, {-second, 12 * second, 3}} {
		label, _, err := cut(t, r.store(), between(tc.from, tc.to))
		if r.check(err); label.Holes != tc.holes {
			t.Errorf("%+v: it counts %d", tc, label.Holes)
		}
		if sum, taken := names[label.FileName(name)]; taken && sum != label.SHA256 {
			t.Errorf("two clips are called %s", label.FileName(name))
		}
		names[label.FileName(name)] = label.SHA256
	}
}

func TestBFramesKeepTheirTimesAcrossAPause(t *testing.T) {
	t.Parallel()
	v, r := encode(ingest.H264, "96x64", 4, "-c:v libx264 -g 25 -x264-params b-adapt=0:scenecut=0 -f mpegts"), newRig(t)
	paused := func(at time.Duration) time.Duration {
		if at > 26*frame {
			return at + 2*second
		}
		return at
	}
	r.send(v.units, func(_ int, u *unit) bool {
		u.PTS = paused(u.PTS - v.units[0].PTS)
		u.arrived = max(r.now, u.PTS)
		return true
	})
	r.stop()
	for i, at := range r.wantClip(between(0, 6*second), v.pictures) {
		if want := paused(time.Duration(i) * frame); at != want {
			t.Fatalf("picture %d is at %v, want %v", i, at, want)
		}
	}
}

func TestAClipGoesOnInAnotherFileWhereASourceIsJoinedAtAnOpenGOP(t *testing.T) {
	t.Parallel()
	v, r := encode(ingest.H264, "96x64", 4, openGOP), newRig(t)
	key := func(from int) int {
		return from + slices.IndexFunc(v.units[from:], func(u ingest.Unit) bool { return u.Key })
	}
	r.send(v.units[:key(1)], nil)
	r.pass(5 * second)
	r.send(v.units[key(30):], nil)
	r.stop()
	all := between(0, 10*second)
	all.From = wantRefusal(t, r.store(), all, http.StatusConflict).Next.Time
	r.wantClip(all, v.pictures[48:])
}

func TestATimeIsCutToItsMillisecondAsItIsForARelay(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.flight()
	r.wantClip(between(second-ms/2, second-ms/2), plain().pictures[:25])
}

func TestALossBetweenTwoPiecesIsKnownToHaveNoFrames(t *testing.T) {
	t.Parallel()
	for from, want := range map[int]string{280: "loss 11.2-12", 175: "source 7-12"} { // the second may be a camera that was off
		r := newRig(t)
		r.send(plain().units[:400], func(i int, u *unit) bool { u.Lost = i == 300; return i < from || i >= 300 })
		r.stop()
		r.wantListed(16*second, "h264 0-16, "+want)
		_, _, err := cut(t, r.store(), between(time.Duration(from+5)*frame, 295*frame))
		if no, _ := errors.AsType[*archive.Refusal](err); no == nil || no.Status != http.StatusNotFound {
			t.Errorf("a clip of it gets %v", err)
		}
	}
}

// Its first long steps could hide a keyframe, if its numbers wrap just there.
func TestACameraThatLowersItsRateHasNoHole(t *testing.T) {
	t.Parallel()
	for from, want := range map[int]string{110: "h264 0-34.4", 240: "h264 0-34.4, doubt 10.4-13.24", 310: "h264 0-34.4"} {
		r := newRig(t)
		r.send(plain().units[:500], func(i int, u *unit) bool {
			slowed := time.Duration(min(max(0, i-from), 40)) * 9 * frame
			u.PTS, u.arrived = u.PTS+slowed, u.arrived+slowed
			return true
		})
		r.stop()
		r.wantListed(34400*ms, want)
	}
}

func TestASenderThatDropsAllButItsKeyframesHasHoles(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units[:250], func(i int, u *unit) bool { return u.Key || i < 100 || i > 200 })
	r.stop()
	r.wantListed(10*second, "h264 0-10, source 4.04-5, source 5.04-6, source 6.04-7, source 7.04-8")
}
