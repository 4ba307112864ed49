package playout

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
)

// watchingDelayed has asked for one grace, and been granted another.
func watchingDelayed(asked, granted time.Duration, keyframes ...int) *relay {
	r := watch(NewGate(0, asked, 0), keyframes...)
	r.grant(granted)
	return r
}

func (r *relay) grant(grace time.Duration) {
	r.give(control.Pong{
		Echo: control.StampAt(r.now.Add(-rtt)), Clock: r.origin.Add(r.now.Sub(start) - rtt/2), HasClock: true, Grace: grace,
	}.Append(nil))
}

func TestALateFrameIsShownOnlyIfTheViewerAskedAndTheRelayAllows(t *testing.T) {
	for _, tc := range []struct {
		asked, granted time.Duration
		want           int
	}{{time.Second, time.Second, 4}, {0, time.Second, 0}, {time.Second, 0, 0}, {100 * ms, time.Second, 0}, {time.Second, 100 * ms, 0}} {
		r := watchingDelayed(tc.asked, tc.granted, 0)
		r.wait(time.Second)
		r.play(0, 3)
		if r.wait(time.Second); len(r.shown) != tc.want {
			t.Errorf("asked for %v and granted %v, it showed %v", tc.asked, tc.granted, r.shown)
		}
	}
}

func TestADelayedPictureIsEvenThroughARepairThatTakesASecond(t *testing.T) {
	const grace, lost = 1600 * ms, 3*400 + 1
	r := watchingDelayed(grace, grace, 0, 410)
	r.play(0, 433, lost)
	r.send(true, lost)
	r.play(434, 500)
	if r.wait(2 * time.Second); len(r.shown) != 501 {
		t.Fatalf("it showed %d frames of 501", len(r.shown))
	}
	for i := 1; i < len(r.shown); i++ {
		if gap, age := r.shownAt[i]-r.shownAt[i-1], r.shownAt[i]-time.Duration(i)*frameTime; gap < frameTime-ms || gap > frameTime*9/8+ms || age > 2*time.Second {
			t.Fatalf("frame %d came %v after the last, and %v old", i, gap, age)
		}
	}
}

func TestDelayedFramesThatGoStaleAreDroppedUpToAKeyframe(t *testing.T) {
	r := watchingDelayed(time.Second, time.Second, 0, 12)
	r.play(0, 14)
	r.now = r.now.Add(1100 * ms) // the process stood still
	if r.wait(time.Second); !slices.Equal(r.shown, []int{12, 13, 14}) {
		t.Errorf("it showed %v", r.shown)
	}
}

func TestNoDelayedFrameFollowsAMoveToARelayThatAllowsNone(t *testing.T) {
	r := watchingDelayed(time.Second, time.Second, 0, 12)
	r.play(0, 9)
	r.grant(0)
	r.play(10, 14)
	if r.wait(time.Second); !slices.Equal(r.shown, []int{12, 13, 14}) {
		t.Errorf("it showed %v", r.shown)
	}
}
