package player

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A viewer of a 30 fps camera whose first keyframe comes alone (the next frame is lost or late) gets its second
// frame, another keyframe, up to a second later. That gap is the network's, and says nothing of the camera's rate.

// keyframe draws one that was captured after the last frame by a gap, and is of some age.
func (o *onlooker) keyframe(gap, age time.Duration) {
	o.wait(gap)
	o.cadence.note(media.Frame{Timestamp: o.cadence.stamp.Add(gap), Keyframe: true})
	o.draw(o.now, int64(o.now)+1, o.now.Add(-age), o.now, 0)
}

func TestLoneKeyframesAreNotLivePastTheDeadline(t *testing.T) {
	const age = 100 * ms
	for _, gap := range []time.Duration{330 * ms, 660 * ms, time.Second} {
		o := newOnlooker()
		o.keyframe(0, age)
		o.keyframe(gap, age)
		if oldest := o.badge.until.Sub(o.now) + age; o.live() && oldest > media.Deadline {
			t.Errorf("keyframes %v apart: the badge says LIVE until the picture is %v old", gap, oldest)
		}
	}
}

func TestAStopSoonAfterALoneFirstKeyframeIsMarkedInTime(t *testing.T) {
	o := newOnlooker()
	o.keyframe(0, 100*ms)
	o.keyframe(time.Second, 100*ms)
	o.show(2, 33*ms, 100*ms) // so the camera's rate is plain
	if moving := o.motion.until.Sub(o.now); moving > longestGap {
		t.Errorf("if no frame follows, the picture counts as moving for %v", moving)
	}
}

// The README: "A stopped picture is marked within 250 ms."
func TestALoneFirstFrameIsMarkedInTime(t *testing.T) {
	o := newOnlooker()
	o.keyframe(0, 100*ms)
	if moving := o.motion.until.Sub(o.now); moving > longestGap {
		t.Errorf("if no frame follows, the picture counts as moving for %v", moving)
	}
}
