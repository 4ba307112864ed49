package path_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// gauged sends a packet every so often, and returns the gauge and the longest queue that it showed.
// The far end reports each at once, at the time that its clock gives for how long the session has run.
func gauged(packets int, every time.Duration, clock func(n int, ran time.Duration) time.Duration) (g path.Gauge, longest time.Duration) {
	var l path.Ledger
	g = path.NewGauge()
	for n := range packets {
		ran := time.Duration(n) * every
		now := start.Add(ran)
		report := wire.Report{Base: l.NextSeq(), Arrivals: []wire.Arrival{{Received: true, At: clock(n, ran)}}}
		l.Add(path.Sent{At: now, Size: size})
		samples, _ := l.Settle(nil, &report)
		g.Take(now, now, samples)
		if longest = max(longest, samples[0].Queue, g.Noise); min(samples[0].Queue, g.Noise) < 0 {
			return g, math.MaxInt64
		}
	}
	return g, longest
}

func TestTheStepsOfAReceiversClockCannotAddUp(t *testing.T) {
	const day = 24 * time.Hour
	random := rand.New(rand.NewPCG(1, 1))
	for lie, clock := range map[string]func(n int, ran time.Duration) time.Duration{
		"six days on with each report":   func(n int, _ time.Duration) time.Duration { return time.Duration(n) * 6 * day },
		"six days back with each report": func(n int, _ time.Duration) time.Duration { return time.Duration(-n) * 6 * day },
		"a second on with each report":   func(n int, _ time.Duration) time.Duration { return time.Duration(n) * time.Second },
		"back, and then on":              func(n int, _ time.Duration) time.Duration { return time.Duration(n-500).Abs() * time.Minute },
		"from the end of time":           func(n int, _ time.Duration) time.Duration { return math.MaxInt64 + time.Duration(n)*time.Second },
		"anywhere at all":                func(int, time.Duration) time.Duration { return time.Duration(random.Uint64()) },
	} {
		if _, longest := gauged(40_000, 30*ms, clock); longest > 5*time.Minute {
			t.Errorf("%s: the gauge showed %v", lie, longest)
		}
	}
}

func TestAnHonestClockThatIsSetAnewShowsNoQueue(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour, 6 * 24 * time.Hour} {
		g, longest := gauged(200, 30*ms, func(n int, ran time.Duration) time.Duration { return ran + time.Duration(n/100)*step })
		if want := units.Bytes(size).Over(30 * ms); longest > 5*ms || g.Received() < want.Times(0.99) || g.Received() > want.Times(1.01) {
			t.Errorf("after a step of %v: a queue of %v, and %v received", step, longest, g.Received())
		}
	}
}

func TestAQueueIsStillSeenAfterDaysOfDrift(t *testing.T) {
	const packets, queue = 30_000, 30 * time.Second
	g, _ := gauged(packets, 20*time.Second, func(n int, ran time.Duration) time.Duration {
		return ran - ran/1000 + time.Duration(n/(packets-1))*queue
	})
	if (g.Queue - queue).Abs() > 50*ms {
		t.Errorf("a queue of %v was read as %v", queue, g.Queue)
	}
}

// Pion's reports count from the first packet's arrival.
func TestWhereTheReceiversClockStartsMakesNoDifference(t *testing.T) {
	held := func(zero time.Duration) time.Duration {
		g, _ := gauged(20, 30*ms, func(_ int, ran time.Duration) time.Duration { return zero + ran })
		return g.Held()
	}
	for _, zero := range []time.Duration{-30 * ms, -200 * ms, -7 * 24 * time.Hour, 0} {
		if got, want := held(zero), held(time.Hour); got != want {
			t.Errorf("from %v the link seems to hold packets for %v, and from an hour for %v", zero, got, want)
		}
	}
}
