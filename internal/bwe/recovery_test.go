package bwe_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/netem"
)

func TestAfterADipTheLayerComesBackBehindEveryKindOfQueue(t *testing.T) {
	for name, queue := range map[string]netem.Queue{
		"a policer":         {Kind: netem.Policer, Size: 100 * ms},
		"a deep policer":    {Kind: netem.Policer, Size: 400 * ms},
		"a very short one":  {Kind: netem.DropTail, Size: 3 * ms},
		"an ordinary queue": {Kind: netem.DropTail, Size: 300 * ms},
		"a shaper":          {Kind: netem.Shaper, Size: 200 * ms, Burst: 80 * ms},
	} {
		for _, dip := range []time.Duration{4 * second, 15 * second} {
			steps := []netem.Step{{At: 20 * second, Capacity: 600 * kbps}, {At: 20*second + dip, Capacity: 10_000 * kbps}}
			r := newRig(netem.Lane{Capacity: 10_000 * kbps, Steps: steps, Queue: queue}, 1)
			if got := r.run(50*second + dip); got != top {
				t.Errorf("%s: layer %d, 30 s after a dip of %v, with %+v", name, got, dip, r.Capacity())
			}
		}
	}
}

func TestAThinBaseLayerThatFlowsLiftsALimitUnderIt(t *testing.T) {
	for _, rate := range []units.Bitrate{60 * kbps, 100 * kbps} {
		r := newRig(fifo(2000*kbps, netem.Step{At: 10 * second, Capacity: rate * 6 / 10}, netem.Step{At: 50 * second, Capacity: 2000 * kbps}), 1)
		for l, times := range []units.Bitrate{1, 3, 8} {
			r.view.Ladder[l] = media.Rung{Live: true, Rate: times * rate, Keyframe: (times * rate).In(4 * second / 30), Interval: second / 30}
		}
		r.run(10 * second)
		for range 20 {
			r.view.Broken = r.now
			r.run(second / 2)
		}
		if got := r.run(time.Minute); got != top {
			t.Errorf("a base layer of %v: layer %d, 30 s after the link came back, with %+v", rate, got, r.Capacity())
		}
	}
}
