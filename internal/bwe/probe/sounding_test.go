package probe

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// None of these loses enough at a time to be barred sooner.
func TestASoundingThatRunsOutOfTimeBarsOnlyAThinPolicer(t *testing.T) {
	const edge, report = 1450 * units.Kbps, 50 * time.Millisecond
	for rule, tc := range map[string]struct {
		passes          float64 // in edges
		dropEvery, lost int     // reports, and segments
		queue           time.Duration
		barred          bool
	}{
		"a thin policer":           {0.95, 6, 2, 0, true},
		"a short queue":            {0.95, 6, 2, 5 * time.Millisecond, false},
		"single losses":            {0.95, 6, 1, 0, false},
		"a few losses":             {0.95, 20, 2, 0, false},
		"a window that stays shut": {0.8, 6, 2, 0, false},
	} {
		var s Sounding
		now, g := units.Instant(time.Hour), path.NewGauge()
		g.RTT = 20 * time.Millisecond
		s.Begin(now, edge, edge)
		for n := 1; s.Edge() != 0; n++ {
			if now = now.Add(report); n%tc.dropEvery == 0 {
				g.Resent += tc.lost
			}
			samples := make([]path.Sample, 8)
			for i := range samples {
				samples[i].Size = uint16(edge.Times(tc.passes).In(report) / 8)
				samples[i].Arrived, samples[i].Queue = time.Duration(n)*report, tc.queue
			}
			s.Observe(now, samples, &g, false)
		}
		if s.Bars(edge) != tc.barred {
			t.Errorf("%s: the layer is barred: %v", rule, s.Bars(edge))
		}
	}
}
