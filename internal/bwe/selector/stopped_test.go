package selector_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAHigherLayerStandsInOnlyUntilTheViewersOwnIsBack(t *testing.T) {
	var needs selector.Needs
	for l, rate := range []units.Bitrate{300 * kbps, 1200 * kbps, 3500 * kbps} {
		needs[l] = selector.NeedOf(&media.Rung{Live: true, Rate: rate}, 0, 300*ms)
	}
	var s selector.Selector
	now, random := units.Instant(time.Hour), rand.New(rand.NewPCG(1, 1))
	in := selector.Input{Needs: &needs, Spare: 300 * ms}
	for i, step := range []struct {
		lowerLive bool
		target    units.Bitrate
		want      media.Layer
	}{
		{true, 1700 * kbps, 1},
		{false, 3300 * kbps, 2}, // the target follows the lowest live layer
		{false, 3300 * kbps, 2},
		{true, 3300 * kbps, 1},
	} {
		needs[0].Live, needs[1].Live = step.lowerLive, step.lowerLive
		now, in.Target, in.Sending = now.Add(50*ms), step.target, s.Layer()
		if got := s.Select(now, &in, random); got != step.want {
			t.Errorf("layer %d after step %d, want %d", got, i+1, step.want)
		}
	}
}
