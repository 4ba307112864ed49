package bwe_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/bwe/share"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/netem"
)

// starve is run for a relay that sleeps for the last 50 ms of every 300.
func (r *rig) starve(d time.Duration) (layer media.Layer) {
	for range d / (300 * ms) {
		layer = r.run(250 * ms)
		from := r.now
		r.now = from.Add(50 * ms)
		r.Stalled(from, r.now)
	}
	return layer
}

func TestANewcomerFindsItsLayerThoughStallsBreakEveryCluster(t *testing.T) {
	for capacity, want := range map[units.Bitrate]media.Layer{1700 * kbps: middle, 4700 * kbps: top, 9500 * kbps: top, 30_000 * kbps: top} {
		r := newRig(fifo(capacity), 1)
		if got, e := r.starve(20*second), r.Capacity(); got != want || e.Limited && e.Likely < capacity.Times(0.85) {
			t.Errorf("%v: layer %d with %+v, want %d", capacity, got, e, want)
		}
	}
}

func TestWhileTheRelayLagsOnlyCongestionTakesALayer(t *testing.T) {
	for _, tc := range []struct {
		rule          string
		to            units.Bitrate
		during, after media.Layer
	}{
		{"a layer that still gets through waits for the lag to end", 3900 * kbps, top, middle},
		{"one that does not goes at once", 2000 * kbps, middle, middle},
	} {
		r := newRig(fifo(6000*kbps, netem.Step{At: 25 * second, Capacity: tc.to}), 1)
		r.run(25 * second)
		if during, after := r.starve(40*second), r.run(28*second); during != tc.during || after != tc.after {
			t.Errorf("%s: layer %d, and then %d", tc.rule, during, after)
		}
	}
}

func TestARelayThatLagsDoesNotCheckTheLayerThatItSends(t *testing.T) {
	r := newRig(fifo(6000*kbps), 1)
	r.run(30 * second)
	r.starve(3 * second)
	before := r.padding
	if r.starve(40 * second); r.padding != before {
		t.Errorf("%d bytes of padding", r.padding-before)
	}
}

func TestNothingIsPaddedWhileReportsGoUnread(t *testing.T) {
	r := newRig(fifo(2000*kbps), 1)
	for range 200 {
		r.Interrupt(start, r.now.Add(ms))
		r.run(50 * ms)
	}
	if r.padding != 0 {
		t.Errorf("%d bytes of padding", r.padding)
	}
}

func TestACrowdGivesUpOneRampForUnreadReportsAndNoMore(t *testing.T) {
	const step = 100 * ms
	r := newRig(fifo(20_000*kbps), 1)
	site := share.NewGroup("depot", true, 20_000*kbps, "relay", noBus{})
	site.Join(r.now, r.Member())
	r.Interrupt(start.Add(-time.Minute), start.Add(-time.Minute+step)) // too long ago to count
	runDeaf := func(d time.Duration) (layer media.Layer) {
		for range d / step {
			site.Advance(r.now, r.view.Beat, false)
			r.Interrupt(r.now, r.now.Add(2*ms))
			layer = r.run(step)
		}
		return layer
	}
	if runDeaf(ramp.Period); r.padding != 0 {
		t.Errorf("%d bytes of padding in the first ramp", r.padding)
	}
	if layer := runDeaf(4 * ramp.Period); layer != top {
		t.Errorf("layer %d after four more", layer)
	}
}

func TestAWindowThatIsAlwaysTooSmallIsCongestion(t *testing.T) {
	for waitsIn10, want := range map[int]bool{7: false, 10: true} {
		r, congested := newRig(fifo(6000*kbps), 1), false
		r.run(10 * second)
		for n := range 200 {
			if n%10 < waitsIn10 {
				r.gauge.Withheld = r.now.Add(ms)
			}
			r.run(50 * ms)
			congested = congested || r.Congested()
		}
		if congested != want {
			t.Errorf("with a wait in %d reports of 10, congested = %v", waitsIn10, congested)
		}
	}
}

func TestTheWindowOfTCPIsGivenTimeToGrowBack(t *testing.T) {
	for _, tc := range []struct {
		rule      string
		withheld  bool
		to        units.Bitrate
		congested bool
	}{
		{"a short wait for the window is no congestion", true, 3000 * kbps, false},
		{"the same queue on the link is", false, 3000 * kbps, true},
		{"and so is a deep one, whatever the window does", true, 1000 * kbps, true},
	} {
		r := newRig(fifo(6000*kbps, netem.Step{At: 10 * second, Capacity: tc.to}, netem.Step{At: 10*second + 500*ms, Capacity: 6000 * kbps}), 1)
		r.run(10 * second)
		congested := false
		for range 16 {
			if tc.withheld {
				r.gauge.Withheld = r.now
			}
			r.run(50 * ms)
			congested = congested || r.Congested()
		}
		if congested != tc.congested {
			t.Errorf("%s: congested = %v", tc.rule, congested)
		}
	}
}

// A stall takes its time out of the cluster under way, and now and then the relay is deaf too. Each such failure makes the next search later and longer.
func TestANewcomerHasItsLayerInFiveSecondsThoughTheHostTakesASeventhOfTheTime(t *testing.T) {
	if testkit.KnownBug(t, `newcomers took over 5 s`) {
		return
	}
	const newcomers = 100
	slow := 0
	for seed := range uint64(newcomers) {
		r, random := newRig(fifo(30_000*kbps), seed), rand.New(rand.NewPCG(seed, 2))
		for r.now.Sub(start) < 5*second && r.run(time.Duration(1+random.ExpFloat64()*155)*ms) != top {
			from := r.now
			r.now = from.Add(time.Duration(5+random.IntN(46)) * ms)
			if r.Stalled(from, r.now); random.IntN(20) == 0 { // as often as a real relay is slow to catch up
				r.Interrupt(from, r.now)
			}
		}
		if r.decision.Layer != top {
			slow++
		}
	}
	if slow > newcomers/100 {
		t.Errorf("%d of %d newcomers took over 5 s", slow, newcomers)
	}
}
