package playout

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func (r *relay) longestGap() (longest time.Duration) {
	for n := 1; n < len(r.shownAt); n++ {
		longest = max(longest, r.shownAt[n]-r.shownAt[n-1])
	}
	return longest
}

func TestAFrameIsHeldOnlyUntilTheNextIsWhole(t *testing.T) {
	r := watching(0)
	r.play(0, 50)
	if first, later := r.shownAt[0], r.shownAt[49]-49*frameTime; first != 0 || later != frameTime {
		t.Errorf("the first frame was held for %v, and a later one for %v", first, later)
	}
}

func TestAHitchThatLeavesFramesFreshIsNoFreeze(t *testing.T) {
	for _, hitch := range []time.Duration{100 * ms, 200 * ms, 340 * ms} {
		r := watching(0)
		r.play(0, 9)
		r.wait(frameTime + hitch)
		r.play(10, 30)
		if r.wait(time.Second); !slices.Equal(r.shown, frames(0, 30)) || r.longestGap() > 200*ms {
			t.Errorf("a hitch of %v: shown %v, with a gap of %v", hitch, r.shown, r.longestGap())
		}
	}
}

func TestAnOldFrameIsNotHeldPastTheDeadline(t *testing.T) {
	r := watching(0)
	r.wait(300 * ms)
	r.play(0, 1)
	if r.wait(time.Second); !slices.Equal(r.shown, frames(0, 1)) {
		t.Errorf("shown %v", r.shown)
	}
}

func TestAFrameIsHeldLongerBeforeAKeyframeOrALoss(t *testing.T) {
	const start, middle = 6, 7 // of the next frame
	shownAt := func(next int, keyframes ...int) time.Duration {
		r := watching(keyframes...)
		r.wait(250 * ms)
		r.play(0, 1)
		r.send(false, next)
		r.wait(time.Second)
		return r.shownAt[1]
	}
	usual, want := shownAt(start, 0), oldestAtBreak-oldestHeld
	if keyframe, loss := shownAt(start, 0, 2)-usual, shownAt(middle, 0)-usual; keyframe != want || loss != want {
		t.Errorf("it was held %v longer before a keyframe, and %v before a loss", keyframe, loss)
	}
}

func TestAFrameThatGoesStaleWhileHeldIsNotShown(t *testing.T) {
	r := watching(0, 30)
	r.play(0, 10)
	r.now = r.now.Add(390 * ms) // the viewer's own machine is held up
	r.play(11, 40)
	if r.wait(time.Second); !slices.Equal(r.shown, append(frames(0, 9), frames(30, 40)...)) || r.plis == 0 {
		t.Errorf("shown %v, after %d PLIs", r.shown, r.plis)
	}
}

func TestTheFrameInHandOutlivesItsSession(t *testing.T) {
	old := watching(0)
	old.play(0, 60)
	r := watch(old.Gate, 61)
	r.now = old.now
	r.play(61, 70)
	if r.wait(time.Second); !slices.Equal(append(old.shown, r.shown...), frames(0, 70)) {
		t.Errorf("shown %v, and then %v", old.shown, r.shown)
	}
}

func TestASlowCamerasFramesComeToBeHeldAndShownEvenly(t *testing.T) {
	const interval = 500 * ms
	var gate Gate
	var shown []units.Instant
	deliver := func(now units.Instant, _ media.Frame) bool { shown = append(shown, now); return true }
	for n := range 60 {
		captured, late := start.Add(time.Duration(n)*interval), 30*ms
		if n == 50 {
			late = 300 * ms
		}
		frame := media.Frame{Keyframe: n == 0, Timestamp: media.Timestamp(0).Add(captured.Sub(start)), Captured: captured}
		gate.take(captured.Add(late), waiting{frame, deliver})
		gate.Advance(gate.Advance(captured.Add(late)))
	}
	for n := 1; n < 60; n++ {
		if gap := shown[n].Sub(shown[n-1]); gap > interval+stretch {
			t.Errorf("frame %d came %v after the one before", n, gap)
		}
	}
}

func TestAFrameThatHasYetToBeDecodedIsLetGoSooner(t *testing.T) {
	heldUntil := func(lead time.Duration) time.Duration {
		r := watching(0)
		r.Gate.Lead = lead
		r.wait(250 * ms)
		r.play(0, 1)
		r.wait(time.Second)
		return r.shownAt[1]
	}
	if sooner := heldUntil(0) - heldUntil(30*ms); sooner != 30*ms {
		t.Errorf("it was let go %v sooner", sooner)
	}
}

// Both of a virtual machine's clocks may stand still. What waited then comes in a burst, and soon seems to be from the future.
func TestTheFrameInHandIsNotShownOnceAnotherHasShownAPauseOfBothClocks(t *testing.T) {
	r := watching(0)
	r.play(0, 10)
	r.send(false, 3*14)
	r.send(false, 3*11, 3*11+1, 3*11+2, 3*12, 3*12+1, 3*12+2, 3*13, 3*13+1, 3*13+2)
	if r.Gate.Dates() {
		t.Fatal("no frame was from the future")
	}
	before := len(r.shown)
	if r.wait(time.Second); len(r.shown) > before {
		t.Errorf("it went on to show %v", r.shown[before:])
	}
}

func TestTheFrameInHandIsNotShownOnceAPongHasShownAPauseOfBothClocks(t *testing.T) {
	r := watching(0)
	pong := func(paused time.Duration) {
		there := r.now.Add(paused - rtt/2)
		r.give(control.Pong{
			Sent: control.StampAt(there), Echo: control.StampAt(r.now.Add(-rtt)), Clock: r.origin.Add(there.Sub(start)), HasClock: true,
		}.Append(nil))
	}
	r.play(0, 10)
	pong(0)
	pong(500 * ms)
	if r.wait(time.Second); !slices.Equal(r.shown, frames(0, 9)) {
		t.Errorf("shown %v", r.shown)
	}
}

func TestAnotherCamerasClockBringsNoFrameFromBeforeTheLast(t *testing.T) {
	r := watching(0)
	r.play(0, 10)
	took := r.now
	r.origin = r.origin.Add(time.Hour)
	r.wait(100 * ms)
	r.pong()
	for since, want := range map[time.Duration]bool{-200 * ms: false, 50 * ms: true} {
		if _, got := r.Gate.admits(r.now, r.origin.Add(took.Add(since).Sub(start))); got != want {
			t.Errorf("a frame that was captured %v after the last one came is admitted: %v", since, got)
		}
	}
}

func TestAnotherCameraIsNotHeldToTheClockOfTheLast(t *testing.T) {
	var gate Gate
	const last = media.Timestamp(1 << 30)
	gate.take(start, waiting{media.Frame{Keyframe: true, Timestamp: last, Captured: start}, func(units.Instant, media.Frame) bool { return true }})
	for rule, tc := range map[string]struct {
		captured, back time.Duration
		refused        bool
	}{
		"a later frame of another clock is shown":     {100 * ms, time.Hour, false},
		"one that may be from before the last is not": {-10 * ms, time.Hour, true},
		"nor is the last again, however it is dated":  {100 * ms, 0, true},
		"nor one just before it":                      {100 * ms, frameTime, true},
	} {
		if gate.goesBack(start.Add(200*ms), start.Add(tc.captured), last.Add(-tc.back)) != tc.refused {
			t.Error(rule)
		}
	}
}
