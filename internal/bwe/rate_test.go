package bwe

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/gcc"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

func TestWhatTheTargetFollows(t *testing.T) {
	const k, needs, none = units.Kbps, 1220 * units.Kbps, capacity.Unbounded
	type bounds struct{ low, high units.Bitrate }
	for _, tc := range []struct {
		rule  string
		state rateController
		then  []bounds
		want  units.Bitrate
	}{
		{"with no evidence the flow goes on as it is", rateController{}, []bounds{{0, none}}, needs},
		{"it rises to 85% of what is proved", rateController{}, []bounds{{4000 * k, none}}, 3400 * k},
		{"and is held to 85% of a limit", rateController{}, []bounds{{0, 1400 * k}}, 1190 * k},
		{"which outlasts its bound", rateController{}, []bounds{{0, 1400 * k}, {0, none}}, 1190 * k},
		{"and a looser one", rateController{}, []bounds{{0, 1400 * k}, {0, 2000 * k}}, 1190 * k},
		{"until the link has carried more", rateController{}, []bounds{{0, 1400 * k}, {1420 * k, none}}, needs},
		{"only GCC can say that the flow does not get through", rateController{}, []bounds{{0, 300 * k}}, 1098 * k},
		{"it then falls to 85% of what is served", rateController{congested: true, served: 600 * k}, []bounds{{4000 * k, none}}, 510 * k},
		{"while a queue stands the flow is over its target, however fast that drains", rateController{congested: true, served: 9000 * k}, []bounds{{4000 * k, none}}, needs.Times(justUnder)},
		{"nor do repairs hide losses", rateController{congested: true, served: 2000 * k, loss: 0.5}, []bounds{{0, none}}, needs / 2},
	} {
		var got units.Bitrate
		for _, b := range tc.then {
			got = tc.state.target(1, &capacity.Estimate{Low: b.low, High: b.high}, needs)
		}
		if got != tc.want {
			t.Errorf("%s: target %v, want %v", tc.rule, got, tc.want)
		}
	}
}

func TestTheBestGuessDecidesOnceNothingHasBeenProvedForAWhile(t *testing.T) {
	const needs = 1220 * units.Kbps
	full := capacity.Estimate{High: capacity.Unbounded, Likely: 1300 * units.Kbps, Limited: true}
	var c rateController
	now := units.Instant(1)
	if got := c.target(now, &full, needs); got != needs {
		t.Errorf("at first the target is %v, want %v", got, needs)
	}
	if got := c.target(now.Add(2*unprovedFor), &full, needs); got >= needs {
		t.Errorf("later the target is %v, want it under %v", got, needs)
	}
}

func TestBesideTCPOnlyASqueezeLowersTheTarget(t *testing.T) {
	const needs = 1220 * units.Kbps
	download := capacity.Estimate{High: capacity.Unbounded, Elastic: true}
	for _, tc := range []struct {
		rule  string
		state rateController
		lower bool
	}{
		{"a rising queue is TCP's own", rateController{congested: true, served: 1100 * units.Kbps, usual: needs}, false},
		{"and so is an overflow", rateController{congested: true, served: 1100 * units.Kbps, loss: 0.12}, false},
		{"but not half the rate", rateController{congested: true, served: 600 * units.Kbps, usual: needs}, true},
		{"unless no more has yet been sent", rateController{congested: true, served: 600 * units.Kbps, usual: 400 * units.Kbps}, false},
		{"or a third of the packets", rateController{congested: true, served: 1100 * units.Kbps, loss: 0.33}, true},
	} {
		if got := tc.state.target(1, &download, needs); (got < needs) != tc.lower {
			t.Errorf("%s: target %v for a flow that needs %v", tc.rule, got, needs)
		}
	}
}

func TestADeepQueueThatIsServedSlowlyIsCongestionWithNoTrend(t *testing.T) {
	for served, want := range map[units.Bitrate]bool{450 * units.Kbps: true, 9000 * units.Kbps: false} {
		g, c := path.NewGauge(), rateController{needed: 3500 * units.Kbps}
		samples := []path.Sample{{Sent: path.Sent{At: 1, Size: 1200, Train: 1}}}
		for i := range 20 {
			arrived := 400*time.Millisecond + served.TimeFor(units.Bytes(1200*i))
			samples = append(samples, path.Sample{Sent: path.Sent{At: units.Instant(2 + i), Size: 1200, Train: 1}, Arrived: arrived})
		}
		g.Take(units.Instant(time.Second), units.Instant(time.Second), samples)
		if c.report(gcc.Normal, &g); c.congested != want {
			t.Errorf("served at %v: congested = %v", served, c.congested)
		}
	}
}

func TestBesideTCPAFlowMayKeepMoreThanItCouldTake(t *testing.T) {
	const needs = 1220 * units.Kbps
	for elastic, keeps := range map[bool]bool{true: true, false: false} {
		var c rateController
		if got := c.target(1, &capacity.Estimate{High: 1300 * units.Kbps, Elastic: elastic}, needs); (got >= needs) != keeps {
			t.Errorf("elastic %v: target %v for a flow that needs %v", elastic, got, needs)
		}
	}
}

func TestAPolicersRateCountsBeforeTheMeanHasFallenToIt(t *testing.T) {
	c := rateController{congested: true, served: 3 * units.Mbps}
	e := capacity.Estimate{High: units.Mbps, Limiter: capacity.Policer}
	if got := c.target(1, &e, 3500*units.Kbps); got != 850*units.Kbps {
		t.Errorf("target %v, want 85%% of the policer's rate", got)
	}
}
