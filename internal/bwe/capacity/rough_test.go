package capacity

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

func TestAWindowThatALossHasHalvedIsNoTokenBucket(t *testing.T) {
	for _, lost := range []int{0, 1} {
		f, b, g := flow{now: units.Instant(time.Hour)}, Bounds{}, path.Gauge{Noise: ms / 2, Ordered: true}
		slowsHalfway := func(d time.Duration) time.Duration { return max(d-100*ms, 0) }
		f.send(5*units.Mbps, 160*ms, path.Sample{Sent: path.Sent{Train: 1}}, slowsHalfway, func(s *path.Sample) {
			if s.Queue > 0 {
				g.Withheld, g.Resent = f.now, lost
			}
			b.Observe(f.now, []path.Sample{*s}, &g)
		})
		if bucket := b.Estimate(f.now).Bucket; (bucket == 0) != (lost > 0) {
			t.Errorf("with %d segments lost, the bucket is %v", lost, bucket)
		}
	}
}

func TestALimitOnALinkThatHasGrownIsSoonCheckedAgain(t *testing.T) {
	for _, grown := range []bool{false, true} {
		now, b := units.Instant(time.Hour), Bounds{}
		b.limit(now, units.Mbps, 0.01)
		if now = now.Add(time.Minute); grown {
			b.prove(now, 1500*units.Kbps)
		}
		b.limit(now, b.known.Likely.Times(1.04), 0.1)
		if high := b.Estimate(now.Add(2 * highLastsLeast)).High; (high == Unbounded) != grown {
			t.Errorf("grown is %t, and the upper bound %v", grown, high)
		}
	}
}

func TestAFewSlowPacketsAfterAStallAreNoFall(t *testing.T) {
	const link = 1500 * units.Kbps
	for _, stalled := range []bool{false, true} {
		f, b, g := flow{now: units.Instant(time.Hour)}, Bounds{}, path.NewGauge()
		if b.limit(f.now, link, 0.01); stalled {
			g.Tide.Ignore(f.now.Add(time.Second))
		}
		f.send(link, 80*ms, path.Sample{}, func(d time.Duration) time.Duration { return d }, func(s *path.Sample) {
			g.Take(f.now.Add(200*ms), f.now.Add(200*ms), []path.Sample{*s})
		})
		b.Congested(f.now, link.Times(0.95), &g)
		if e := b.Estimate(f.now); (e.Likely > link.Times(0.9)) != stalled {
			t.Errorf("stalled is %t, and the link is taken for %v", stalled, e.Likely)
		}
	}
}

func TestGrowthDoesNotReviveAnUpperBoundThatHasLapsed(t *testing.T) {
	now, b := units.Instant(time.Hour), Bounds{}
	b.limit(now, units.Mbps, 0.2)
	now = now.Add(2 * highLastsLeast)
	if b.prove(now, 1200*units.Kbps); b.Estimate(now).High != Unbounded {
		t.Errorf("the upper bound is %v", b.Estimate(now).High)
	}
}
