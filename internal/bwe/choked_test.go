package bwe_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/units"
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
