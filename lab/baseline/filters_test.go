package baseline_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/gcc"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/lab/baseline"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/synthetic"
)

var seeds = flag.Uint64("seeds", 3, "how many seeds to compare the filters on")

const (
	ms    = time.Millisecond
	start = units.Instant(time.Hour)
	// A link is filled to 80% until it falls, and then watched until patience runs out.
	warm, fallsAt, patience = 5 * time.Second, 35 * time.Second, 5 * time.Second
)

// detect returns how many times overuse was signalled before the fall, and how
// long after it the first packet arrived that showed it.
func detect(filter gcc.Filter, lane netem.Lane, layer units.Bitrate, overload float64, seed uint64) (alarms int, delay time.Duration) {
	onWire := layer.Times(1.05) + 10*units.Kbps
	lane.Capacity, lane.Queue.Size = onWire.Times(1/0.8), time.Second
	lane.Steps = []netem.Step{{At: fallsAt, Capacity: onWire.Times(1 / (1 + overload))}}
	pipe := netem.New(netem.Spec{Lane: lane}, start, seed).Forward
	spec := scenario.Camera{
		Layers: []units.Bitrate{layer}, FPS: 30, FrameSpread: 0.15, KeyframeRatio: 4, KeyframeEvery: 10 * time.Second,
	}
	spec.Seed = seed
	camera := synthetic.New(&spec)
	estimator, free, delay := gcc.New(filter, layer), start, patience
	for now := time.Duration(0); now < fallsAt+patience; {
		now = camera.Advance(now, func(f synthetic.Frame) {
			packets := (len(f.Data)-1)/wire.MaxPayload + 1
			for range packets {
				sent, size := max(free, start.Add(f.At)), units.Bytes(len(f.Data)/packets+64)
				free = sent.Add(lane.Capacity.Times(1.05).TimeFor(size)) // paced to the link, as a feed does
				fate, before := pipe.Enter(sent, netem.Packet{Size: size}), estimator.Usage()
				if fate.Verdict != netem.Delivered {
					continue
				}
				at := fate.Arrives.Sub(start)
				switch estimator.Arrived(sent, at.Truncate(wire.Tick)); {
				case estimator.Usage() != gcc.Overuse:
				case at >= fallsAt:
					delay = min(delay, at-fallsAt)
				case at >= warm && before != gcc.Overuse:
					alarms++
				}
			}
		})
	}
	return alarms, delay
}

// With -v this prints the comparison in journal/decisions/layers/gcc.md.
func TestBothFiltersFindAFallOnACleanLink(t *testing.T) {
	for _, layer := range []units.Bitrate{300 * units.Kbps, 3500 * units.Kbps} {
		for _, lane := range []netem.Lane{{}, {Jitter: 5 * ms, Batch: 8 * ms}, {Jitter: 15 * ms, Batch: 10 * ms}} {
			for i, filter := range []func() gcc.Filter{
				func() gcc.Filter { return new(baseline.Kalman) },
				func() gcc.Filter { return new(gcc.Trendline) },
			} {
				row, alarms := fmt.Sprintf("%v, jitter %v, %s:", layer, lane.Jitter, []string{"Kalman", "trendline"}[i]), 0
				for _, overload := range []float64{0.1, 0.5} {
					var delays []time.Duration
					alarms = 0 // the same until the fall, whatever its depth
					for seed := range *seeds {
						raised, delay := detect(filter(), lane, layer, overload, seed)
						alarms, delays = alarms+raised, append(delays, delay)
					}
					slices.Sort(delays)
					found, _ := slices.BinarySearch(delays, patience)
					row += fmt.Sprintf(" %.0f%% over: %d found, median %v;", 100*overload, found, delays[len(delays)/2].Round(10*ms))
					if slowest := slices.Max(delays); lane.Jitter == 0 && overload == 0.5 && slowest > time.Second {
						t.Errorf("%s the slowest took %v", row, slowest)
					}
				}
				t.Logf("%s %.1f false alarms a minute", row, float64(alarms)/float64(*seeds)/(fallsAt-warm).Minutes())
			}
		}
	}
}
