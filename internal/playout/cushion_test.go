package playout

import (
	"slices"
	"testing"
	"time"
)

// stall plays up to a frame, and holds that one and those after it back.
func (r *relay) stall(frame int, length time.Duration) {
	r.play(len(r.shown)+r.Gate.waiting.Len(), frame-1)
	r.pong()
	r.wait(frameTime + length)
}

func (r *relay) longestGap(from, to int) (longest time.Duration) {
	for n := from; n < to; n++ {
		longest = max(longest, r.shownAt[n]-r.shownAt[n-1])
	}
	return longest
}

func (r *relay) held(frame int) time.Duration {
	return r.shownAt[frame] - time.Duration(frame)*frameTime
}

func TestSmallHitchesCostNoDelay(t *testing.T) {
	r := watching(0)
	r.stall(10, 80*ms)
	if r.play(10, 50); r.held(50) != 0 {
		t.Errorf("frames are held for %v", r.held(50))
	}
}

func TestAfterAFreezeFramesAreHeldToHideTheNextAndThenLetGo(t *testing.T) {
	r := watching(0)
	r.stall(10, 300*ms)
	r.play(10, 99)
	r.stall(100, 300*ms)
	r.play(100, 1500)
	if first, second := r.longestGap(1, 50), r.longestGap(50, 150); first < 300*ms || second > 150*ms {
		t.Errorf("the same stall left gaps of %v and then %v", first, second)
	}
	if r.held(90) > 200*ms || r.held(1500) != 0 {
		t.Errorf("frames are held for %v at first, and %v after 40 s", r.held(90), r.held(1500))
	}
}

func TestAFrameThatGoesStaleWhileHeldIsNotShown(t *testing.T) {
	r := watching(0, 80)
	r.stall(10, 350*ms)
	r.play(10, 60)
	shown := len(r.shown)
	r.now = r.now.Add(200 * ms) // the viewer's own machine is held up
	r.play(61, 90)
	if r.wait(time.Second); !slices.Equal(r.shown[shown:], frames(80, 90)) || r.plis == 0 {
		t.Errorf("then shown %v, after %d PLIs", r.shown[shown:], r.plis)
	}
}

func TestFramesHeldOutliveTheirSession(t *testing.T) {
	old := watching(0)
	old.stall(10, 300*ms)
	old.play(10, 60)
	r := watch(old.Gate, 61)
	r.now = old.now
	r.play(61, 70)
	if r.wait(time.Second); !slices.Equal(append(old.shown, r.shown...), frames(0, 70)) {
		t.Errorf("shown %v, and then %v", old.shown, r.shown)
	}
}
