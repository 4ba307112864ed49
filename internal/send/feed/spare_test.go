package feed_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/send/scavenge"
)

// The last frame waits in the link's queue, or overflows it.
func TestATransferHasTheLinkOnceItsCameraHasStopped(t *testing.T) {
	for _, last := range []int{0, 5000, 10_000, 20_000, 40_000} {
		r := newRig(t, link(500*kbps))
		r.framesAreGivenUp = true
		r.run(10 * second)
		r.outsize = last
		r.run(interval)
		r.stopped = 0b111
		r.run(2 * second)

		var pacer scavenge.Pacer
		var sent units.Bytes
		for range 5 * second / ms {
			n, _ := pacer.Take(r.now, r.Spare(r.now), 1200)
			sent += n
			r.run(ms)
		}
		if rate := sent.Over(5 * second); rate < 90*kbps {
			t.Errorf("after a last frame of %d bytes, the transfer has %v", last, rate)
		}
	}
}
