package capacity

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/units"
)

// probed sends one more stretch of a cluster, and reports it.
func (f *flow) probed(b *Bounds, g *path.Gauge, rate units.Bitrate, length time.Duration, queue func(time.Duration) time.Duration) Estimate {
	var samples []path.Sample
	f.send(rate, length, path.Sample{Sent: path.Sent{Train: 1}}, queue, func(s *path.Sample) { samples = append(samples, *s) })
	b.Observe(f.now, samples, g)
	return b.Estimate(f.now)
}

func TestAQueueThatTheRestOfAClusterBeliesDoesNotShortenTheSearchForAPolicer(t *testing.T) {
	f, b, g := flow{now: units.Instant(time.Hour)}, Bounds{}, path.Gauge{Noise: ms}
	if e := f.probed(&b, &g, 8*units.Mbps, 40*ms, func(d time.Duration) time.Duration { return d / 2 }); e.Limiter != Queue {
		t.Fatalf("a rise was not taken for a queue: %+v", e)
	}
	if e := f.probed(&b, &g, 8*units.Mbps, 200*ms, noQueue); e.Limiter != Unknown || e.Low > 3*units.Mbps {
		t.Errorf("%+v", e)
	}
}

func TestWhatTheWindowOfTCPAllowsForASawtoothIsTheRate(t *testing.T) {
	const rate = 4 * units.Mbps
	f, b := flow{now: units.Instant(time.Hour)}, Bounds{}
	g := path.Gauge{Noise: ms, Withheld: f.now.Add(ms)}
	if e := f.probed(&b, &g, rate, Sawtooth/2, noQueue); e.Low > rate.Times(0.55) || e.High != Unbounded {
		t.Errorf("after half of one: %+v", e)
	}
	if e := f.probed(&b, &g, rate, Sawtooth*6/10, noQueue); e.Low < rate.Times(0.95) || e.High > rate.Times(1.25) {
		t.Errorf("after a whole one: %+v", e)
	}
}
