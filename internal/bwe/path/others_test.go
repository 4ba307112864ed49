package path_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/lab/netem"
)

// foreignShare sends frames of five packets, paced at twice their rate, for 30 s.
// It returns the share of the reports on a deep queue that took it for others'.
func foreignShare(t *testing.T, lane netem.Lane, alone bool) float64 {
	const packets, deep = 5, 150 * ms
	g, pipe := path.NewGauge(), netem.New(netem.Spec{Lane: lane, Delay: oneWay}, start, 1).Forward
	g.Alone = alone
	var reports, foreign float64
	for frame := start; frame < start.Add(30*time.Second); frame = frame.Add(rate.TimeFor(packets * size)) {
		var samples []path.Sample
		var now units.Instant
		for n := range units.Bytes(packets) {
			at := frame.Add(rate.TimeFor(n*size) / 2)
			fate := pipe.Enter(at, netem.Packet{Size: size})
			samples = append(samples, path.Sample{Sent: path.Sent{At: at, Size: size}, Lost: fate.Verdict != netem.Delivered, Arrived: fate.Arrives.Sub(start)})
			now = max(now, at, fate.Arrives.Add(oneWay))
		}
		g.Take(now, now, samples)
		if g.Queue > deep {
			reports++
		}
		if g.Queue > deep && g.Foreign() {
			foreign++
		}
		if g.Foreign() && g.Busy.Rate() != 0 {
			t.Fatalf("behind others' queue, the link was read as %v", g.Busy.Rate())
		}
	}
	if reports < 200 {
		t.Fatalf("only %.0f reports met a deep queue", reports)
	}
	return foreign / reports
}

func TestADeepQueueIsForeignOnlyIfOthersKeepIt(t *testing.T) {
	beside := func(cross netem.Cross) netem.Lane {
		cross.From = 2 * time.Second
		return netem.Lane{Capacity: 10 * units.Mbps, Cross: []netem.Cross{cross}}
	}
	download := beside(netem.Cross{Kind: netem.TCP, Flows: 1, Flavour: netem.CUBIC})
	for _, tc := range []struct {
		rule        string
		lane        netem.Lane
		alone       bool
		least, most float64
	}{
		{"a download keeps it", download, true, 0.9, 1},
		{"a crowd must give way together, whoever keeps it", download, false, 0, 0},
		{"a link a little too thin has our own", netem.Lane{Capacity: rate.Times(0.97)}, true, 0, 0},
		{"through jitter too", netem.Lane{Capacity: rate.Times(0.97), Jitter: 5 * ms}, true, 0, 0},
		{"a flood that does not give way is an overload", beside(netem.Cross{Kind: netem.CBR, Rate: 14 * units.Mbps}), true, 0, 0.05},
	} {
		if got := foreignShare(t, tc.lane, tc.alone); got < tc.least || got > tc.most {
			t.Errorf("%s: foreign for %.0f%% of the time", tc.rule, 100*got)
		}
	}
}
