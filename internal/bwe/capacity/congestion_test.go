package capacity

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// Probes stop at the top layer's edge, so a policer may have been much faster than was proved.
func TestAPolicerThatFellMayHaveKeptMoreBucketThanWasProved(t *testing.T) {
	const proved = 4 * units.Mbps
	now, g := units.Instant(time.Hour), path.NewGauge()
	var b Bounds
	b.prove(now, proved)
	var samples []path.Sample
	for i := range 100 {
		now = now.Add(2 * time.Millisecond)
		samples = append(samples, path.Sample{Sent: path.Sent{At: now, Size: 1200}, Arrived: time.Duration(now), Lost: i%2 == 1})
	}
	g.Take(now, now, samples)
	b.Congested(now, proved/4, &g)
	if kept, want := b.Estimate(now).Kept, (2 * proved).In(deepestPolicer); kept < want {
		t.Errorf("the search allows for a bucket of %v, and not %v", kept, want)
	}
}
