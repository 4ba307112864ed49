package feed_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A viewer is held to a slow layer until it has had three frames of it. Chromium slows a layer just before it stops it.
func TestAViewerIsNotHeldToASlowLayerThatHasStopped(t *testing.T) {
	for _, tc := range []struct{ slow, next media.Layer }{{media.Base, middle}, {media.Base, top}, {middle, top}} {
		for shown := 1; shown <= 4; shown++ {
			wanted := media.NoLayer
			r := newRig(t, link(20_000*kbps), steered, fixed(&wanted))
			r.slow = r.slow.With(tc.slow)
			for end := r.now.Add(10 * second); r.now < end; r.now = r.now.Add(ms) {
				r.capture(r.now) // so that its slowness is known
			}
			r.tell(control.AppendJSON(nil, control.KindProof, control.Proof{Layer: tc.slow}))
			for wanted = tc.slow; len(r.frames) < shown && r.now < start.Add(20*second); {
				r.ping(2, r.now, lease)
				r.run(50 * ms)
			}
			for l := range tc.next {
				r.stopped = r.stopped.With(l)
			}
			wanted = tc.next
			for range 40 {
				r.ping(2, r.now, lease)
				r.run(100 * ms)
			}
			if got := len(r.frames) - shown; got < 45 || r.frames[len(r.frames)-1].layer != tc.next {
				t.Errorf("%+v, stopped after %d frames: %d frames in the next 4 s", tc, shown, got)
			}
		}
	}
}
