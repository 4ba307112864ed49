package ingest

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Chromium repeats nothing of a layer that is off. Once it is on again, it pads with the layer's last packets.
func TestALayersPauseIsNotTakenForItsRoundTrip(t *testing.T) {
	for _, tc := range []struct {
		rule     string
		sizes    []int
		repeatAt time.Duration // after the layer is turned on
	}{
		{"the only layer, repeated before its next frame", []int{1000}, 0},
		{"the only layer, repeated after its next frame", []int{1000}, 150 * ms},
		{"the base of two, repeated before its next frame", []int{1000, 4000}, 0},
		{"the base of two, repeated after its next frame", []int{1000, 4000}, 150 * ms},
	} {
		for phase := time.Duration(0); phase < second; phase += 200 * ms {
			b := publish(t, &media.Camera{}, tc.sizes...)
			b.run(5*second + phase)
			base := b.encodings[0]
			base.size = 0
			b.run(b.encoding)
			last := base.history[base.seq]
			clear(base.history)
			b.run(11 * second)

			base.size, base.keyframe = tc.sizes[0], true
			b.later(tc.repeatAt, func() { b.repeat(base, last) })
			frames := b.run(4 * second)
			for l := range tc.sizes {
				if got := len(frames[l]); got < 95 {
					t.Errorf("%s, at %v: layer %d got %d of 100 frames, and the round trip is %v", tc.rule, phase, l, got, b.foreign.trip.most())
				}
			}
		}
	}
}

func TestTheRoundTripIsStillTimedWhileTheBaseLayerIsOff(t *testing.T) {
	b := publish(t, &media.Camera{}, 1000, 4000)
	b.run(5 * second)
	b.encodings[0].size, b.delay = 0, 5*ms
	b.run(5 * second)
	if got := b.foreign.trip.most(); got > 12*ms {
		t.Errorf("the round trip has fallen to 10 ms, and is taken for %v", got)
	}
}
