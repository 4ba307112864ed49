package path_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/lab/netem"
)

// tideShare sends a minute of uneven 1.2 Mbps video over a link, and returns the
// share of the last 40 s in which a tide was running.
func tideShare(lane netem.Lane) float64 {
	const frames, settled, keyframeEvery = 1800, 600, 150
	g, pipe := path.NewGauge(), netem.New(netem.Spec{Lane: lane, Delay: oneWay}, start, 1).Forward
	random, running, at := rand.New(rand.NewPCG(1, 1)), 0, start
	for frame := range frames {
		left := units.Bytes(4900 * (1 + 0.2*random.NormFloat64()))
		if frame%keyframeEvery == 0 {
			left = 20_000
		}
		var samples []path.Sample
		for at = max(at, start.Add(time.Duration(frame)*time.Second/30)); left > 0; left -= size {
			fate := pipe.Enter(at, netem.Packet{Size: size})
			samples = append(samples, path.Sample{Sent: path.Sent{At: at, Size: size}, Lost: fate.Verdict != netem.Delivered, Arrived: fate.Arrives.Sub(start)})
			at = at.Add(2 * ms)
		}
		if g.Take(at.Add(2*oneWay), at.Add(2*oneWay), samples); frame >= settled && g.Tide.Running {
			running++
		}
	}
	return float64(running) / (frames - settled)
}

func TestOnlyTCPMakesATide(t *testing.T) {
	const mbps = 1000 * units.Kbps
	tcp := func(flows int) []netem.Cross { return []netem.Cross{{Kind: netem.TCP, Flows: flows}} }
	for _, tc := range []struct {
		rule string
		lane netem.Lane
		want bool
	}{
		{"behind a deep queue", netem.Lane{Capacity: 8 * mbps, Queue: netem.Queue{Size: 200 * ms}, Cross: tcp(1)}, true},
		{"or one that it empties at every halving", netem.Lane{Capacity: 8 * mbps, Queue: netem.Queue{Size: 40 * ms}, Cross: tcp(1)}, true},
		{"in several flows", netem.Lane{Capacity: 12 * mbps, Queue: netem.Queue{Size: 100 * ms}, Cross: tcp(3)}, true},
		{"through jitter", netem.Lane{Capacity: 8 * mbps, Queue: netem.Queue{Size: 100 * ms}, Jitter: 4 * ms, Cross: tcp(1)}, true},
		{"but not jitter alone", netem.Lane{Capacity: 8 * mbps, Jitter: 15 * ms}, false},
		{"nor batches that drift against the frames", netem.Lane{Capacity: 50 * mbps, Batch: 17 * ms}, false},
		{"nor a layer that only just fits", netem.Lane{Capacity: 1400 * units.Kbps}, false},
		{"nor steady traffic that leaves just enough", netem.Lane{Capacity: 8 * mbps, Cross: []netem.Cross{{Kind: netem.CBR, Rate: 6600 * units.Kbps}}}, false},
	} {
		if share := tideShare(tc.lane); tc.want && share < 0.9 || !tc.want && share > 0 {
			t.Errorf("%s: it ran for %.0f%% of the time", tc.rule, 100*share)
		}
	}
}
