package check_test

import (
	"testing"

	"github.com/steadycast/steadycast/lab/check"
)

func TestAllTimeExcusesNothing(t *testing.T) {
	t.Parallel()
	// Each run lasts 110 s, of which the last 100 count.
	for _, tc := range []struct {
		rule   string
		script script
		want   check.AllTime
	}{
		{"all is shown", script{}, check.AllTime{Kbps: 3500, TopLayer: 1}},
		{"the first 10 s do not count", script{layers: plan{0: none, 9 * s: top}}, check.AllTime{Kbps: 3500, TopLayer: 1}},
		{"a lower layer is a picture", script{layers: plan{0: mid}}, check.AllTime{Kbps: 1200}},
		{"a refused viewer has none", script{layers: plan{0: none}}, check.AllTime{NoPicture: 1, NeverServed: 1}},
		{"an outage counts", script{link: "outages: [{at: 50s, for: 8s}]", layers: plan{50 * s: none, 60*s - frameTime: top}},
			check.AllTime{NoPicture: 0.1, Kbps: 3500 * 0.9004, TopLayer: 0.9}},
		{"so does a gap across a hop", script{hops: plan{50 * s: 1}, layers: plan{50 * s: none, 50*s + 160*ms: top}},
			check.AllTime{NoPicture: 0.0024, Kbps: 3500 * 0.998, TopLayer: 0.9976}},
		{"a gap of 200 ms is none", script{layers: plan{50 * s: none, 50*s + 160*ms: top}}, check.AllTime{Kbps: 3500 * 0.9984, TopLayer: 1}},
	} {
		tc.script.duration = 110 * s
		got := tc.script.judge(t).Groups["v"].AllTime
		near(t, tc.rule+": no picture", got.NoPicture, tc.want.NoPicture)
		near(t, tc.rule+": kbps", got.Kbps, tc.want.Kbps)
		near(t, tc.rule+": top layer", got.TopLayer, tc.want.TopLayer)
		near(t, tc.rule+": never served", float64(got.NeverServed), float64(tc.want.NeverServed))
	}
}

func TestLeftOutTimeIsToldByItsCause(t *testing.T) {
	t.Parallel()
	result := script{duration: 100 * s, hops: plan{10 * s: 1}, link: `capacity: 9Mbps, outages: [{at: 20s, for: 3s}],
    steps: [{at: 30s, capacity: 8Mbps}, {at: 40s, capacity: 100kbps}, {at: 45s, capacity: 8Mbps}],
    routes: [{at: 60s, delay: 500ms}, {at: 67s, delay: 0ms}]`}.judge(t)
	want := [check.Causes]float64{
		check.Outage: 3, check.LowCapacity: 5, check.LongDelay: 7, check.AfterJoin: 2, check.AfterHop: 2, check.AfterOutage: 2, check.AfterFall: 2,
	}
	for cause := range check.Causes {
		near(t, cause.String(), 100*result.LeftOut[cause.String()], want[cause])
	}
	near(t, "all causes", 100*result.GoodPicture.Excluded, 23)
}
