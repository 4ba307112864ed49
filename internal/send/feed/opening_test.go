package feed_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
)

func TestAResumedFeedTakesAKeyframeThatItJustMissedOnlyIfTheNextFramesCanWait(t *testing.T) {
	for trip, want := range map[time.Duration]bool{40 * ms: true, 110 * ms: false} {
		layer := top
		r := newRig(t, link(8000*kbps), steered, fixed(&layer))
		r.late = 50 * ms
		r.run(second)
		r.request(r.now, top) // for a nearer viewer
		missed := r.next.Add(-r.late)
		r.run(r.next.Sub(r.now) + 90*ms)

		r.tell(control.AppendJSON(nil, control.KindProof, control.Proof{Layer: top, RTTMs: int(trip / ms)}))
		r.ping(2, r.now, lease)
		if r.run(second); len(r.frames) == 0 || r.frames[0].captured == missed != want {
			t.Errorf("at a round trip of %v it began with %+v, and the one missed was of %v", trip, r.frames[:min(1, len(r.frames))], missed)
		}
	}
}
