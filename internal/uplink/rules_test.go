package uplink

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const start = units.Instant(time.Hour)

func TestOnlyWhatKeepsTheBeatIsACrowd(t *testing.T) {
	const fails, passes = 0.08, 0
	for _, tc := range []struct {
		rule           string
		everyone, stay []float64 // slopes, round by round
		tcp, want      bool
	}{
		{"bids that keep failing where staying passes", []float64{fails, fails}, []float64{passes, passes}, false, true},
		{"once may be somebody's burst", []float64{passes, fails}, []float64{passes, passes}, false, false},
		{"a link that has shrunk fails both", []float64{fails, fails, fails}, []float64{fails, fails, fails}, false, false},
		{"TCP accounts for one sign", []float64{fails, fails}, []float64{passes, passes}, true, false},
		{"but not for two", []float64{fails, fails, fails}, []float64{passes, passes, passes}, true, true},
	} {
		c, now := company{}, start
		for i := range tc.everyone {
			for k, slope := range []float64{everyone: tc.everyone[i], stay: tc.stay[i]} {
				c.begin(now, kind(k), false)
				// Its last queue has not quite drained, which excuses a slope but makes it no pass.
				c.take(now, outcome{Reading: probe.Reading{Slope: slope, Error: 0.002}, kind: kind(k), over: slope - fullLink*float64(k)}, &Stance{Height: 2})
			}
			now = now.Add(round)
		}
		if c.begin(now, everyone, tc.tcp); c.crowded(now) != tc.want {
			t.Errorf("%s: crowded = %v", tc.rule, !tc.want)
		}
	}
}

func TestACrowdBesideTCPClimbsOnlyIfAllCan(t *testing.T) {
	const ms = time.Millisecond
	rising := func(slot int) time.Duration { return time.Duration(40+slot) * ms }
	for _, tc := range []struct {
		rule  string
		queue func(slot int) time.Duration
		load  float64
		want  bool
	}{
		{"with a quarter of the link there is room for the top layer", rising, 0.25, true},
		{"with half there is not", rising, 0.5, false},
		{"a queue that drains is not TCP's", func(slot int) time.Duration { return time.Duration(400-20*slot) * ms }, 0.25, false},
		{"nor is one that empties", func(int) time.Duration { return 0 }, 0.25, false},
	} {
		r, g, bid := rival{}, path.NewGauge(), false
		st := &Stance{Height: 1, Wire: 1270 * units.Kbps, Hold: 1475 * units.Kbps, Next: 4280 * units.Kbps}
		for s := range slot(16) {
			r.begin()
			g.Queue = tc.queue(int(s))
			if r.look(&g, st); s.kind() == stay {
				r.stayed(probe.Reading{Slope: tc.load * wholeLink, Error: 0.003, Full: true, Behind: true})
				bid = r.mayBid(start, st, rand.New(rand.NewPCG(1, 1))) || bid
			}
		}
		if bid != tc.want {
			t.Errorf("%s: bid = %v", tc.rule, bid)
		}
	}
}

func TestAViewerRestsFromFutileBidsUntilTwoPeeksFindRoom(t *testing.T) {
	const goal, ordinary = 4280 * units.Kbps, slot(kinds)
	var c claim
	for range futile {
		if c.resting(ordinary, goal) {
			t.Fatal("it rests before its neighbours have had time to give way")
		}
		c.failed(1500 * units.Kbps)
	}
	if !c.resting(ordinary, goal) || c.resting(0, goal) {
		t.Error("it should rest, except at a roll call")
	}
	if c.peeked(false, goal) || c.peeked(true, goal) || c.peeked(false, goal) || !c.peeked(false, goal) || c.resting(ordinary, goal) {
		t.Error("it should wake on two peeks in a row, and on no fewer")
	}
}

func TestLossIsAPolicerOnlyWhereNoQueueIsSeen(t *testing.T) {
	spill := probe.Reading{Sent: 2 * units.Mbps, Overflow: units.Mbps, Error: 0.001}
	var b bucket
	for i, tc := range []struct {
		reading probe.Reading
		want    bool
	}{{spill, false}, {spill, true}, {probe.Reading{Slope: 0.1, Error: 0.001}, false}} {
		if b.take(tc.reading); b.found(&Stance{}) != tc.want {
			t.Errorf("after reading %d, found = %v", i, !tc.want)
		}
	}
}

func TestABidThatTheRelayWasLateForIsMadeInTheNextSlot(t *testing.T) {
	for lateness, want := range map[time.Duration]bool{0: false, 2 * late: true} {
		m, c, g, ids := Member{}, Clock{origin: start}, path.NewGauge(), probe.IDs{}
		st := &Stance{Wire: 300 * units.Kbps, Next: 1400 * units.Kbps, Best: 4300 * units.Kbps, Proved: true}
		first := slot(kinds) + slot(everyone)
		m.Advance(c.step(first, 0).Add(lateness), &c, st, &g, nil, &ids)
		m.Advance(c.step(first+slot(some), 0), &c, st, &g, nil, &ids)
		if again := m.Order().ID != 0; again != want {
			t.Errorf("%v late, it bids out of turn: %v", lateness, again)
		}
	}
}

func TestThoseWhoBidAreWokenFirst(t *testing.T) {
	c, g := Clock{origin: start}, path.NewGauge()
	wake := func(st Stance) units.Instant {
		_, next := new(Member).Advance(c.step(slot(kinds), 1), &c, &st, &g, nil, new(probe.IDs))
		return next
	}
	if bidder, content := wake(Stance{Wanting: true}), wake(Stance{Height: 2}); bidder >= content || content.Sub(bidder) > late/10 {
		t.Errorf("one that wants more is woken %v before one that does not", content.Sub(bidder))
	}
}

func TestTheMiddleLayerYieldsOnlyToWhatTheTopMustHaveSeen(t *testing.T) {
	for _, tc := range []struct {
		rule      string
		over, err float64
		yields    bool
	}{
		{"a run of narrow failures may be one viewer's noise", 0.009, 0.006, false},
		{"as small an overload, read sharply, is not", 0.009, 0.002, true},
		{"nor is one that forbids the layer", 0.025, 0.010, true},
	} {
		var o overload
		var chance float64
		for range 10 {
			chance = o.take(tc.over, tc.err, 1, 0.04, 0)
		}
		if chance > 0 != tc.yields {
			t.Errorf("%s: the chance of yielding is %.2f", tc.rule, chance)
		}
	}
}
