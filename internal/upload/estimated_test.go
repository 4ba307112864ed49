package upload_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/lab/baseline"
	"github.com/steadycast/steadycast/lab/netem"
)

// STEADYCAST_POLICY=+bounds runs all of this package's tests on that estimator.
func TestAnEstimatedUplinkCarriesWhatFits(t *testing.T) {
	for _, tc := range []struct {
		rule     string
		from, to units.Bitrate // it steps at 10 s
		queue    netem.Queue
		carries  int
	}{
		{"all three, within 95% of it", 5600 * kbps, 5600 * kbps, netem.Queue{}, 3},
		{"two after a fall", 8000 * kbps, 2200 * kbps, netem.Queue{}, 2},
		{"three again after a rise", 800 * kbps, 8000 * kbps, netem.Queue{}, 3},
		{"one, where a short queue drops nearly all of three", 450 * kbps, 450 * kbps, netem.Queue{Size: 140 * ms}, 1},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			t.Parallel()
			uplink := link(tc.from, 20*ms, netem.Step{At: 10 * second, Capacity: tc.to})
			uplink.Queue = tc.queue
			relay, _ := publishing(t, 1, camera(), uplink)
			relay.source.Estimate(baseline.Uplink("+bounds")(), relay.random)
			relay.run(40 * second)
			if got := relay.watch(10 * second)[tc.carries-1]; relay.source.Carried() != tc.carries || got.frozen > 0 {
				t.Errorf("carried %v, the highest frozen for %v; want %d", relay.carried, got.frozen, tc.carries)
			}
		})
	}
}
