package bwe

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAProbeWaitsForAKeyframeOnASlowLinkButNotForEver(t *testing.T) {
	const began = units.Instant(time.Hour)
	gauge := path.NewGauge()
	p, v := NewPolicy(nil), &View{Gauge: &gauge, Spare: 300 * time.Millisecond}
	p.estimate.Limited, p.estimate.Likely, p.betweenKeyframes = true, 120*units.Kbps, began
	v.Ladder[media.Base].Keyframe, v.KeyframeRoom[media.Base] = 5000, v.Spare
	p.needs[media.Base].Wire = 325 * units.Kbps
	for waited, want := range map[time.Duration]time.Duration{time.Second: 0, 4 * time.Second: v.Spare} {
		now := began.Add(waited)
		if v.KeyframeDue = now.Add(time.Second / 2); p.spareForProbes(now, v) != want {
			t.Errorf("after %v of keyframes that were about to come, a probe may take %v", waited, p.spareForProbes(now, v))
		}
	}
}

func TestAProbeDoesNotWaitForEverOnAHigherLayerEither(t *testing.T) {
	const began, middle = units.Instant(time.Hour), media.Layer(1)
	now, gauge := began.Add(4*time.Second), path.NewGauge()
	p, v := NewPolicy(nil), &View{Gauge: &gauge, Spare: 300 * time.Millisecond, KeyframeDue: now.Add(time.Second / 2)}
	p.selector.Resume(began, middle, [media.MaxLayers]uint8{})
	p.estimate.Limited, p.estimate.Likely, p.betweenKeyframes = true, 1500*units.Kbps, began
	v.Ladder[middle].Keyframe, v.KeyframeRoom[middle], p.needs[middle].Wire = 20_000, v.Spare, 1270*units.Kbps
	if got := p.spareForProbes(now, v); got != v.Spare {
		t.Errorf("after 4 s of keyframes that were about to come, a probe may take %v", got)
	}
}
