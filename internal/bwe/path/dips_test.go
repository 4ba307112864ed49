package path_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// Video of 2.5 Mbps is on a link of 6, which slows to 550 kbps twice: for a while at 5 s, and then for good.
func TestAQueueIsBelievedLateOnlyOnAConnectionThatHasDipped(t *testing.T) {
	const first, dip = 5 * time.Second, 280 * ms
	for _, tc := range []struct {
		rule          string
		ordered, lost bool
		lasts, falls  time.Duration
		excused       bool
	}{
		{"a connection that has dipped is expected to again", true, false, dip, 15 * time.Second, true},
		{"but not for ever", true, false, dip, 70 * time.Second, false},
		{"one that never has is not", true, false, 0, 15 * time.Second, false},
		{"nor one that was slow for longer", true, false, time.Second, 15 * time.Second, false},
		{"nor one that waited for a repair", true, true, dip, 15 * time.Second, false},
		{"nor are datagrams", false, false, dip, 15 * time.Second, false},
	} {
		g := path.NewGauge()
		g.Ordered = tc.ordered
		var served time.Duration
		for sent := time.Duration(0); sent < tc.falls || g.Queue < 50*ms; sent += (2500 * units.Kbps).TimeFor(size) {
			rate := 6 * units.Mbps
			if served = max(served, sent); served >= first && served < first+tc.lasts || served >= tc.falls {
				rate = 550 * units.Kbps
			}
			if served += rate.TimeFor(size); tc.lost && sent > first {
				g.Resent = 1
			}
			now := start.Add(served + 2*oneWay)
			g.Take(now, now, []path.Sample{{Sent: path.Sent{At: start.Add(sent), Size: size}, Arrived: served + oneWay}})
		}
		if took := served - tc.falls; took > dip != tc.excused || took > 700*ms {
			t.Errorf("%s: the fall was believed after %v", tc.rule, took)
		}
	}
}
