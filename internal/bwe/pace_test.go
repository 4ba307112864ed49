package bwe

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// viewOn returns a camera with a base layer of 325 kbps on the wire, behind a link with so much noise.
func viewOn(noise time.Duration) *View {
	v := &View{Gauge: &path.Gauge{Noise: noise}, Room: 300 * time.Millisecond}
	v.Ladder[media.Base] = media.Rung{Live: true, Rate: 300 * units.Kbps, Keyframe: 5000}
	v.KeyframeRoom[media.Base] = v.Room
	return v
}

func TestHowEachKindOfLinkIsPaced(t *testing.T) {
	const k, wire = units.Kbps, 325 * units.Kbps
	limit := func(rate units.Bitrate, l capacity.Limiter) capacity.Estimate {
		return capacity.Estimate{Likely: rate, Limited: true, Limiter: l}
	}
	for _, tc := range []struct {
		rule  string
		link  capacity.Estimate
		noise time.Duration
		want  units.Bitrate
	}{
		{"an unknown link, at half as much again as the layer", capacity.Estimate{}, 0, wire.Times(1.5)},
		{"a queue, a little over its rate", limit(1000*k, capacity.Queue), 0, 1050 * k},
		{"but not if the layer nearly fills it", limit(400*k, capacity.Queue), 0, 400 * k},
		{"a rate that was read low does not starve the layer", limit(200*k, capacity.Queue), 0, wire.Times(1.1)},
		{"nor does a radio's", limit(400*k, capacity.Queue), 20 * time.Millisecond, 2 * wire},
		{"a policer, a little under its rate", limit(1000*k, capacity.Policer), 0, 970 * k},
		{"a shallow queue, hardly faster than the layer", limit(1000*k, capacity.Shallow), 0, wire.Times(1.15)},
		{"beside TCP, with no bursts at the link's rate", capacity.Estimate{Likely: 5000 * k, Elastic: true}, 0, wire.Times(1.5)},
	} {
		p, d := Policy{Estimator: Estimator{estimate: tc.link}}, Decision{}
		if p.pace(1, viewOn(tc.noise), &d); d.Pace != tc.want {
			t.Errorf("%s: %v, want %v", tc.rule, d.Pace, tc.want)
		}
	}
}

func TestARoughLinkLeavesMoreRoomBesideALayerButAPolicerDoesNot(t *testing.T) {
	climb := func(noise time.Duration, l capacity.Limiter) units.Bitrate {
		p := Policy{Estimator: Estimator{estimate: capacity.Estimate{Limiter: l}}}
		p.measureLadder(1, viewOn(noise))
		return p.needs[media.Base].Climb.From
	}
	smooth := climb(0, capacity.Queue)
	if got := climb(20*time.Millisecond, capacity.Queue); got <= smooth {
		t.Errorf("under jitter a layer needs %v, and without it %v", got, smooth)
	}
	if got := climb(20*time.Millisecond, capacity.Policer); got != smooth {
		t.Errorf("behind a policer a layer needs %v, want %v", got, smooth)
	}
}

func TestAFarEdgeWaitsWhileALimitIsKnown(t *testing.T) {
	near, far := selector.Band{From: 1200 * units.Kbps, To: 1250 * units.Kbps}, selector.Band{From: 3600 * units.Kbps, To: 3650 * units.Kbps}
	for limited, want := range map[bool]selector.Band{true: near, false: far} {
		e, q := Estimator{estimate: capacity.Estimate{High: capacity.Unbounded, Likely: 500 * units.Kbps, Limited: limited}}, probe.Question{}
		if e.question(&q, []selector.Band{{}, near, far}); q.Edge != edgeOf(want) {
			t.Errorf("limited %v: it asks about %v", limited, q.Edge)
		}
	}
}
