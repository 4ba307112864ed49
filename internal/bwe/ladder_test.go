package bwe

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestInACrowdAKeyframeCountsOnTheWholeLink(t *testing.T) {
	const middle = 1
	for whole, want := range map[units.Bitrate]bool{0: false, 9 * units.Mbps: true} {
		var p Policy
		p.share.Whole = whole
		v := View{Gauge: new(path.Gauge)}
		v.Ladder[middle] = media.Rung{Live: true, Rate: 1200 * units.Kbps, Keyframe: 20_000}
		v.KeyframeRoom[middle] = 70 * time.Millisecond
		p.measureLadder(1, &v)
		if need := p.needs[middle]; need.Climb.From < need.Wire != want {
			t.Errorf("on a link of %v the layer needs a target of %v", whole, need.Climb.From)
		}
	}
}
