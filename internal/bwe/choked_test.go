package bwe_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/lab/netem"
)

func TestDroppingNearlyEverythingIsCongestionButOneOutageIsNot(t *testing.T) {
	for _, tc := range []struct {
		rule    string
		arrives func(n int) bool
		want    bool
	}{
		{"one packet in twenty gets through", func(n int) bool { return n%20 == 19 }, true},
		{"none does for 400 ms", func(n int) bool { return n < 799 || n == 999 }, false},
	} {
		e, g := bwe.NewEstimator(), path.NewGauge()
		var report []path.Sample
		for n := range 1000 {
			since := time.Duration(n) * 2 * time.Millisecond
			at := units.Instant(time.Hour).Add(since)
			if report = append(report, path.Sample{Sent: path.Sent{At: at, Size: 1200}, Lost: !tc.arrives(n), Arrived: since}); n%20 == 19 {
				g.Take(at, at, report)
				e.Report(at, report, &g)
				report = nil
			}
		}
		if e.Congested() != tc.want {
			t.Errorf("%s: congested = %v", tc.rule, !tc.want)
		}
	}
}

func TestALinkThatLosesMuchByChanceIsStillProbed(t *testing.T) {
	lane := fifo(8000 * kbps)
	lane.Loss = netem.Loss{Rate: 0.25, Burst: 5}
	r := newRig(lane, 1)
	r.run(10 * second)
	before := r.padding
	if r.run(30 * second); r.padding-before < 40_000 {
		t.Errorf("only %d bytes of padding, on layer %d", r.padding-before, r.decision.Layer)
	}
}
