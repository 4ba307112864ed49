package check_test

import (
	"math"
	"testing"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
)

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 1e-6 {
		t.Errorf("%s = %.6f, want %.6f", what, got, want)
	}
}

func TestGoodPictureTime(t *testing.T) {
	t.Parallel()
	// Each run lasts 102 s, of which the first 2 are left out.
	const rise = "capacity: 2Mbps, steps: [{at: 50s, capacity: 6Mbps}]"
	const fall = "capacity: 6Mbps, steps: [{at: 50s, capacity: 2Mbps}]"
	const halved = "keep_every: [2, 2, 1]"
	for _, tc := range []struct {
		rule                   string
		script                 script
		good, frozen, excluded float64
	}{
		{"all is good", script{}, 1, 0, 2},
		{"a refused viewer scores nothing", script{layers: plan{0: none}}, 0, 1, 2},
		{"base is good for the first 30 s", script{layers: plan{0: low}}, 0.28, 0, 2},
		{"a freeze costs its whole gap", script{layers: plan{50 * s: none, 51*s - frameTime: top}}, 0.99, 0.01, 2},
		{"a missed frame costs its time", script{layers: plan{50 * s: none, 50*s + frameTime: top}}, 0.9996, 0, 2},
		{"a picture that its layer leaves out is not missed", script{camera: halved, layers: plan{0: low, 10 * s: mid, 20 * s: top}}, 1, 0, 2},
		{"a missed frame of such a layer costs both", script{camera: halved, link: "capacity: 2Mbps", layers: plan{0: mid, 50 * s: none, 50*s + frameTime: mid}}, 0.9992, 0, 2},
		{"one of the layer above it costs as before", script{camera: halved, layers: plan{50 * s: none, 50*s + frameTime: top}}, 0.9996, 0, 2},
		{"a relay's death excuses nothing", killed(2 * s), 0.98, 0.02, 2},
		{"a higher target is owed after 30 s", script{link: rise, layers: plan{0: mid}}, 0.78, 0, 2},
		{"a forbidden layer is bad once steady", script{link: fall}, 76.0 / 98, 0, 4},
		{"any step down is a fall", script{link: "capacity: 9Mbps, steps: [{at: 50s, capacity: 8Mbps}]"}, 1, 0, 4},
		{"an outage and 2 s are left out", script{link: "outages: [{at: 50s, for: 8s}]", layers: plan{50 * s: none, 59 * s: top}}, 1, 0, 12},
		{"so are 2 s after a hop", script{hops: plan{50 * s: 1}, layers: plan{50 * s: none, 51 * s: top}}, 1, 0, 4},
	} {
		tc.script.duration = 102 * s
		result := tc.script.judge(t)
		near(t, tc.rule+": good", result.GoodPicture.Mean, tc.good)
		near(t, tc.rule+": frozen", result.Frozen.Mean, tc.frozen)
		near(t, tc.rule+": seconds left out", 102*result.GoodPicture.Excluded, tc.excluded)
	}
}

func TestTheWorstAreAtLeastFive(t *testing.T) {
	t.Parallel()
	result := script{viewers: 8, duration: 62 * s, layerOf: first(1, plan{0: none}, nil)}.judge(t)
	near(t, "mean", result.GoodPicture.Mean, 7.0/8)
	near(t, "worst", result.GoodPicture.Worst, 4.0/5)
	near(t, "worst frozen", result.Frozen.Worst, 1.0/5)
}

func TestFigures(t *testing.T) {
	t.Parallel()
	result := killed(1500*ms, layers(plan{0: none, s: low, 5 * s: top}), func(sc *script) {
		sc.homes = plan{0: 0, 41 * s: 1}
		sc.damage = func(e *events) {
			e.send(10*s, 0, record.Padding, 0)
			e.send(10*s+100*ms, 0, record.Repair, 10*s)
			e.send(40*s, 0, record.Video, 40*s)
		}
	}).judge(t)
	near(t, "first frame", result.FirstFrame.Max, 1040)
	near(t, "to target", result.ToTarget.P50, 5040)
	near(t, "failover", result.Failover.P99, 1500)
	near(t, "latency p50", result.Latency.P50, 40)
	near(t, "latency max", result.Latency.Max, 60)
	near(t, "changes a minute", result.ChangesPerMinute, 1)
	const payload = 100*1500 + (875+464)*17500
	near(t, "kbps", math.Floor(result.MeanVideoKbps), math.Floor(payload*8/60_000.0))
	want := check.Bytes{Video: payload + 100, Padding: 100, Repair: 100, Late: 100, Backbone: cameras * 15 * 100, Uplink: cameras * 1000 * 1500}
	if result.Bytes != want {
		t.Errorf("bytes = %+v, want %+v", result.Bytes, want)
	}
}

func TestASharedLinksFigures(t *testing.T) {
	t.Parallel()
	result := office("capacity: 20Mbps", 10, first(2, plan{0: mid, 35*s - toViewer: top}, plan{0: mid})).judge(t)
	l := result.SharedLinks[0]
	near(t, "fill", l.Fill, (12+16.6)/2/20)
	if l.MedianChanges != 0 || l.MostChanges != 1 || l.MostAtOnce != 2 {
		t.Errorf("changes: median %d, most %d, at once %d; want 0, 1, 2", l.MedianChanges, l.MostChanges, l.MostAtOnce)
	}
}

func TestTheWorstOffAreToldWhereTheirTimeWent(t *testing.T) {
	t.Parallel()
	run := script{link: "capacity: 2Mbps", duration: 102 * s, layers: plan{0: mid, 40 * s: low, 50 * s: top, 70 * s: mid}}
	worst := run.judge(t).Laggards[0]
	near(t, "too low", worst.TooLow, 0.1)
	near(t, "too high", worst.TooHigh, 0.2)
	near(t, "seconds in the longest bad stretch", math.Round(worst.For), 30)
}
