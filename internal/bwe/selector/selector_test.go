package selector_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const ms, second, kbps = time.Millisecond, time.Second, units.Kbps

// A step holds the target for a while, and says which layer must follow.
type step struct {
	target      units.Bitrate
	lasts       time.Duration
	want        media.Layer
	spare       time.Duration // 300 ms if zero
	breaksEvery time.Duration
	rising      bool
	blameless   bool
	unbuffered  bool
	contested   bool
	restarted   bool // the feed is on the base layer, whatever is chosen
}

func TestTheRulesOfTheSelector(t *testing.T) {
	const base, middle, top = 0, 1, 2
	onTop, fall := step{target: 4000 * kbps, lasts: second, want: top}, step{target: 1500 * kbps, lasts: 400 * ms, want: middle}
	plenty := func(d time.Duration, want media.Layer) step { return step{target: 4000 * kbps, lasts: d, want: want} }
	for rule, steps := range map[string][]step{
		"a climb skips layers":                       {{target: 4000 * kbps, lasts: 50 * ms, want: top}},
		"but waits while the target is rising":       {{target: 1500 * kbps, lasts: second, rising: true, want: base}},
		"inside the band a layer is not taken":       {{target: 3580 * kbps, lasts: time.Minute, want: middle}},
		"nor left":                                   {onTop, {target: 3580 * kbps, lasts: time.Minute, want: top}},
		"just over the target is borne, not long":    {onTop, {target: 3400 * kbps, lasts: 12 * second, want: top}, {target: 3400 * kbps, lasts: 4 * second, want: middle}},
		"a download's start is waited out":           {onTop, {target: 2000 * kbps, lasts: 500 * ms, want: top}},
		"unless frames are about to be late":         {onTop, {target: 2000 * kbps, lasts: 100 * ms, spare: 150 * ms, want: middle}},
		"or have been":                               {onTop, {target: 3400 * kbps, lasts: second, want: top}, {target: 3400 * kbps, lasts: 50 * ms, breaksEvery: 50 * ms, want: middle}},
		"though not for a moment's fade":             {onTop, {target: 3400 * kbps, lasts: 300 * ms, breaksEvery: 300 * ms, want: top}},
		"a link with no queue is not waited for":     {onTop, {target: 2000 * kbps, lasts: 100 * ms, unbuffered: true, want: middle}},
		"a layer whose keyframe is late is skipped":  {onTop, {target: 2000 * kbps, lasts: 100 * ms, spare: 60 * ms, want: base}},
		"a collapse skips layers, at once":           {onTop, {target: 400 * kbps, lasts: 100 * ms, want: base}},
		"a layer that keeps breaking is left":        {onTop, {target: 4000 * kbps, lasts: 2100 * ms, breaksEvery: 500 * ms, want: middle}},
		"unless any layer would":                     {onTop, {target: 4000 * kbps, lasts: 2100 * ms, breaksEvery: 500 * ms, blameless: true, want: top}},
		"so is one that the feed keeps falling from": {onTop, {target: 4000 * kbps, lasts: second, restarted: true, want: top}, onTop, {target: 4000 * kbps, lasts: 50 * ms, restarted: true, want: middle}},
		"beside a download, once is enough":          {onTop, {target: 4000 * kbps, lasts: 50 * ms, restarted: true, contested: true, want: middle}},
		"a failed layer waits":                       {onTop, fall, plenty(second, middle), plenty(3*second, top)},
		"longer the second time":                     {onTop, fall, plenty(4*second, top), fall, plenty(8*second, middle), plenty(5*second, top)},
		"unless it had held for long":                {onTop, fall, plenty(40*second, top), fall, plenty(4*second, top)},
		"trouble starts the wait afresh": {
			onTop, fall, plenty(2*second, middle), {target: 1000 * kbps, lasts: 100 * ms, want: middle}, plenty(2*second, middle),
		},
		"the base layer outlasts a fade": {{target: 100 * kbps, lasts: 2 * second, breaksEvery: 500 * ms, want: base}},
		"but not a link that stays too slow": {
			{target: 100 * kbps, lasts: 4 * second, breaksEvery: 500 * ms, want: media.NoLayer}, {target: 270 * kbps, lasts: 50 * ms, want: base},
		},
		"and a picture that is whole is never stopped": {{target: 100 * kbps, lasts: 10 * second, want: base}},
	} {
		var needs selector.Needs
		for l, rate := range []units.Bitrate{300 * kbps, 1200 * kbps, 3500 * kbps} {
			needs[l] = selector.NeedOf(&media.Rung{Live: true, Rate: rate, Keyframe: rate.In(4 * second / 30)}, 0, 300*ms)
		}
		var s selector.Selector
		now, random, in := units.Instant(time.Hour), rand.New(rand.NewPCG(1, 1)), selector.Input{Needs: &needs}
		for i, step := range steps {
			if in.Target, in.Spare, in.Rising = step.target, step.spare, step.rising; in.Spare == 0 {
				in.Spare = 300 * ms
			}
			in.Unbuffered, in.Blameless, in.Contested = step.unbuffered, step.blameless, step.contested
			var got media.Layer
			for passed := 50 * ms; passed <= step.lasts; passed += 50 * ms {
				if now = now.Add(50 * ms); step.breaksEvery != 0 && passed%step.breaksEvery == 0 {
					in.Broken = now
				}
				if in.Sending = s.Layer(); step.restarted {
					in.Sending = base
				} else if in.Broken == now {
					in.Sending = media.NoLayer
				}
				got = s.Select(now, &in, random)
			}
			if got != step.want {
				t.Errorf("%s: layer %d after step %d, want %d", rule, got, i+1, step.want)
			}
		}
	}
}

func TestOneBreakTakesOnlyOneLayer(t *testing.T) {
	var needs selector.Needs
	for l, rate := range []units.Bitrate{300 * kbps, 1200 * kbps, 3500 * kbps} {
		needs[l] = selector.NeedOf(&media.Rung{Live: true, Rate: rate}, 0, 300*ms)
	}
	var s selector.Selector
	now, random := units.Instant(time.Hour), rand.New(rand.NewPCG(1, 1))
	s.Resume(now, 2, [media.MaxLayers]uint8{})
	in := selector.Input{Needs: &needs, Sending: 2, Spare: 300 * ms, Target: 3400 * kbps}
	s.Select(now, &in, random)
	now = now.Add(second)
	in.Sending, in.Broken = media.NoLayer, now
	s.Select(now, &in, random)
	in.Target = 1210 * kbps // just under what the next needs, while the queue drains
	if got := s.Select(now.Add(50*ms), &in, random); got != 1 {
		t.Errorf("layer %d, want the middle one", got)
	}
}
