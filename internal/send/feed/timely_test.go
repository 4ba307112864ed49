package feed_test

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send/feed"
	"github.com/steadycast/steadycast/lab/netem"
)

func asymmetry2(c *feed.Config) { c.Asymmetry = 2 }

// distant returns a rig whose camera's frames come so old, and whose viewer is so far away.
func distant(t *testing.T, capacity units.Bitrate, late, oneWay time.Duration, options ...option) *rig {
	spec := link(capacity)
	spec.Delay = oneWay
	r := newRig(t, spec, options...)
	r.late, r.mute = late, true
	r.restart(r.now, 0)
	r.stall(3 * second) // so that the relay has only seen late frames
	r.mute = false
	return r
}

// reasons runs the rig, and returns what the viewer was told in turn.
func (r *rig) reasons(d time.Duration) (told []control.Why) {
	for range d / (100 * ms) {
		r.run(100 * ms)
		told = append(told, r.Status().Why)
	}
	return slices.Compact(told)
}

func TestAViewerWhoCannotBeServedInTimeIsToldWhyOnceAndCostsNoKeyframes(t *testing.T) {
	for _, tc := range []struct {
		rule         string
		late, oneWay time.Duration
		options      []option
		want         control.Why
	}{
		{"the distance, where a stated asymmetry would help", 50 * ms, 200 * ms, nil, control.TooFar},
		{"the source, where it takes the larger part", 300 * ms, 70 * ms, nil, control.LateSource},
		{"even if its frames are too old to send at all", 380 * ms, 20 * ms, nil, control.LateSource},
		{"the link, where no setting would help", 50 * ms, 400 * ms, nil, control.TooSlow},
		{"or the setting is not enough", 100 * ms, 300 * ms, []option{asymmetry2}, control.TooSlow},
	} {
		r := distant(t, 8000*kbps, tc.late, tc.oneWay, tc.options...)
		r.run(5 * second)
		keyframes, video := r.keyframes, r.Counts.Video
		if told := r.reasons(time.Minute); !slices.Equal(told, []control.Why{tc.want}) || r.keyframes > keyframes || r.Counts.Video > video {
			t.Errorf("%s: told %q, asked for %d keyframes, sent %d bytes", tc.rule, told, r.keyframes-keyframes, r.Counts.Video-video)
		}
	}
}

func TestThePictureComesBackAsSoonAsThereIsTimeForIt(t *testing.T) {
	r := distant(t, 8000*kbps, 300*ms, 70*ms)
	r.run(10 * second)
	r.late = 0
	r.run(second)
	if got := r.watch(5 * second); got.frozen > 0 {
		t.Errorf("saw %+v", got)
	}
}

func TestALateCameraGetsTheBestLayerWhoseKeyframesAreOnTime(t *testing.T) {
	// The top layer's keyframes take 49 ms to cross this link, and the middle one's 17.
	for late, want := range map[time.Duration]media.Layer{150 * ms: top, 250 * ms: middle, 275 * ms: media.Base} {
		r := distant(t, 5000*kbps, late, 50*ms)
		r.run(30 * second)
		keyframes := r.keyframes
		if got := r.watch(90 * second); !got.steadyOn(want) || r.keyframes > keyframes {
			t.Errorf("%v late: saw %+v and %d keyframes, want layer %d", late, got, r.keyframes-keyframes, want)
		}
		if why := r.Status().Why; want < top && why != control.LateSource {
			t.Errorf("%v late: told %q", late, why)
		}
	}
}

func TestAStockPlayerIsServedOnTheOperatorsWord(t *testing.T) {
	r := distant(t, 8000*kbps, 50*ms, 200*ms, asymmetry2)
	r.run(30 * second)
	if got := r.watch(10 * second); got.frozen > 0 {
		t.Errorf("saw %+v", got)
	}
}

func TestALateCamerasViewerClimbsWhenTheLinkGrows(t *testing.T) {
	spec := link(550*kbps, netem.Step{At: 30 * second, Capacity: 8000 * kbps})
	spec.Delay = 35 * ms
	r := newRig(t, spec)
	r.late = 215 * ms
	r.restart(r.now, 0)
	r.run(time.Minute)
	if got := r.watch(10 * second); !got.steadyOn(top) {
		t.Errorf("saw %+v", got)
	}
}
