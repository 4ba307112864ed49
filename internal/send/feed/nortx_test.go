package feed_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Without RTX, padding takes the video's sequence numbers, and is in the log of
// repairs with no layer. An honest viewer on a long and lossy path must not crash the feed.
func TestAViewerWithoutRTXMayLosePacketsThatCannotBeRepaired(t *testing.T) {
	for _, delay := range []time.Duration{60 * ms, 100 * ms, 140 * ms} {
		for _, capacity := range []units.Bitrate{600 * kbps, 2000 * kbps, 8000 * kbps} {
			t.Run(fmt.Sprintf("%v one way, %v, 2%% loss", delay, capacity), func(t *testing.T) {
				spec := link(capacity)
				spec.Delay, spec.Loss.Rate = delay, 0.02
				r := newRig(t, spec, withoutRTX)
				r.framesAreGivenUp = true
				defer func() {
					if crash := recover(); crash != nil {
						t.Errorf("after %v the feed panicked: %v", r.now.Sub(start), crash)
					}
				}()
				if r.run(20 * second); len(r.frames) < 100 {
					t.Errorf("only %d frames of 600 came whole", len(r.frames))
				}
			})
		}
	}
}
