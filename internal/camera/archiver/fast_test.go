package archiver

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

func (r *rig) wantTimes(v video, within time.Duration, taken func(i int) time.Duration) {
	r.Helper()
	r.stop()
	for i, at := range r.wantClip(between(-time.Minute, time.Minute), v.pictures) {
		if (at - taken(i)).Abs() > within {
			r.Fatalf("frame %d is at %v, and not %v", i, at, taken(i))
		}
	}
}

func TestASourceWhoseTimestampsRunAFifthFastIsDatedRightly(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units, func(_ int, u *unit) bool { u.arrived = u.arrived * 5 / 6; return true })
	r.wantTimes(plain(), 2*ms, func(i int) time.Duration { return time.Duration(i) * frame * 5 / 6 })
	r.wantListed(25*second, "h264 0-25")
}

func TestTimestampsThatRunFastStayInOneTakeThroughJitter(t *testing.T) {
	t.Parallel()
	for options, within := range map[string]time.Duration{"": 2 * frame, "-bf 3 ": 5 * frame} {
		v := encode(ingest.H264, "96x64", 55, options+plainH264)
		for _, percent := range []time.Duration{80, 96, 98} {
			r, luck := newRig(t), rand.New(rand.NewPCG(uint64(percent), 1))
			taken := func(i int) time.Duration { return time.Duration(i) * frame * percent / 100 }
			r.send(v.units, func(i int, u *unit) bool {
				u.arrived = max(r.now, 700*ms, taken(i)+time.Duration(luck.Int64N(int64(60*ms))))
				return true
			})
			t.Logf("%d%% %s", percent, options)
			r.wantTimes(v, within, taken)
		}
	}
}

func TestAFirstQueueThatDrainsSlowlyIsNotTakenForFastTimestamps(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units, func(_ int, u *unit) bool { u.arrived = max(u.arrived, 3*second+u.arrived*5/6); return true })
	r.wantTimes(plain(), ms, func(i int) time.Duration { return time.Duration(i) * frame })
}

func TestARestartAfterFramesThatWereHeldThroughItsSilenceIsAHole(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	taken := func(i int) time.Duration { return time.Duration(i)*frame + time.Duration(min(i/100, 1))*3*second }
	r.send(plain().units, func(i int, u *unit) bool {
		if u.arrived = taken(i); i >= 100 {
			u.PTS -= time.Hour
		} else if i >= 98 {
			u.Held = 3 * second
		}
		return true
	})
	r.wantTimes(plain(), ms, taken)
	r.wantListed(33*second, "h264 0-33, source 4-6.92") // when the first of those arrived
}

func TestTimestampsThatRunFastKeepTheirPaceThroughAStall(t *testing.T) {
	t.Parallel()
	v := encode(ingest.H264, "96x64", 55, plainH264)
	taken := func(i int) time.Duration { return time.Duration(i) * frame * 5 / 6 }
	for _, from := range []time.Duration{27 * second, 31 * second} {
		r := newRig(t)
		r.send(v.units, func(i int, u *unit) bool {
			if u.arrived = taken(i); u.arrived > from {
				u.arrived = max(u.arrived, from+3*second+(u.arrived-from)/2)
			}
			return true
		})
		r.wantTimes(v, frame, taken)
	}
}

// slowQueue returns the time between the first frame and the one 8 s later, of a connection whose queue never ends draining.
func slowQueue(t *testing.T, reports bool) time.Duration {
	r := newRig(t)
	r.send(plain().units[:240], func(_ int, u *unit) bool {
		if u.arrived = 3*second + u.arrived*94/100; reports {
			u.Reported = dusk.Add(u.PTS)
		}
		return true
	})
	r.stop()
	times := r.wantClip(between(0, time.Minute), plain().pictures[:240])
	return (times[200] - times[0]).Round(100 * ms)
}

func TestTimestampsThatReportsBearOutAreNotFitted(t *testing.T) {
	if t.Parallel(); slowQueue(t, true) != 8*second {
		t.Error("they are")
	}
}

// It brings the same bytes at the same times as a source whose timestamps run fast.
func TestAQueueThatOutlastsItsPieceIsFittedNoFurtherThanItsArrivals(t *testing.T) {
	t.Parallel()
	if got := slowQueue(t, false); got < 7500*ms || got > 8*second {
		t.Errorf("8 s are recorded as %v", got)
	}
}

func TestFittedTimesShowTheirDoubtAsLateness(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units[:251], func(_ int, u *unit) bool { u.arrived = u.arrived * 9 / 10; return true })
	if r.stop(); r.last.Late.Round(100*ms) != second {
		t.Errorf("it has gained a second, and is %v late", r.last.Late)
	}
}

func TestAQueueThatHasDrainedLeavesNoGainForAStallToPassOn(t *testing.T) {
	t.Parallel()
	v := encode(ingest.H264, "96x64", 90, plainH264)
	for stall := 33 * second; stall < 42*second; stall += 2 * second {
		r := newRig(t)
		r.send(v.units, func(_ int, u *unit) bool {
			if u.arrived = max(u.arrived, 4*second+u.arrived*7/8); u.arrived > stall {
				u.arrived = max(u.arrived, stall+second)
			}
			return true
		})
		if r.stop(); (r.last.End().Sub(dusk) - 90*second).Abs() > archive.MaxOverlap {
			t.Errorf("with a stall at %v, a flight of 90 s ends at %v", stall, r.last.End().Sub(dusk))
		}
	}
}
