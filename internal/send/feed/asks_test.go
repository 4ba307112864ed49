package feed

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestASpentRationDoesNotHoldUpAStepDown(t *testing.T) {
	const now, top = units.Instant(time.Hour), media.MaxLayers - 1
	var a asks
	for range askBurst {
		a.allow(now, top, true)
		a.allow(now, top, false)
	}
	if a.allow(now, top, true) {
		t.Error("the top layer's ration has no end")
	}
	if !a.allow(now, media.Base, true) {
		t.Error("the base layer's went with it")
	}
}

func TestOnlyAChronicAskerOfLargeKeyframesWaitsItsTurn(t *testing.T) {
	for _, tc := range []struct {
		rule     string
		every    time.Duration
		layer    media.Layer
		keyframe units.Bytes // where a frame is 5 kB
		want     bool
	}{
		{"one each second, of six frames' size", time.Second, 1, 30_000, true},
		{"not one now and then", 6 * time.Second, 1, 30_000, false},
		{"nor small ones", time.Second, 1, 20_000, false},
		{"nor the base layer's", time.Second, media.Base, 30_000, false},
	} {
		var a asks
		now := units.Instant(time.Hour)
		for range 10 {
			now = now.Add(tc.every)
			a.allow(now, tc.layer, true)
			a.allow(now, tc.layer, false)
		}
		rung := media.Rung{Rate: 1200 * units.Kbps, Interval: time.Second / 30, Keyframe: tc.keyframe}
		if a.chronic(now, tc.layer, &rung) != tc.want {
			t.Errorf("%s: chronic = %v", tc.rule, !tc.want)
		}
	}
}

func TestARequestOnAPassedLayerStaysUrgent(t *testing.T) {
	now := units.Instant(time.Hour)
	a := asks{habit: now.Add(2 * chronicBurst * chronicEvery)}
	for _, passed := range []bool{false, true} {
		rung := media.Rung{Rate: 4 * units.Mbps, Interval: time.Second / 30, Keyframe: 130_000, Passed: passed}
		if a.chronic(now, 2, &rung) == passed {
			t.Errorf("passed: %v, and so is chronic", passed)
		}
	}
}
