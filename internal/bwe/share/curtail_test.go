package share

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestACrowdFindsItsLayersByRampsThatASaturatedRelayCurtails(t *testing.T) {
	const crowd = 12
	for _, each := range []units.Bitrate{2 * units.Mbps, 100 * units.Mbps} {
		var got [2][media.MaxLayers]int
		var fastest [2]units.Bitrate
		for curtailed := range 2 {
			w := newWorld().address(0)
			viewers := w.join(crowd, &link{rate: crowd * each})
			for range 30 * time.Second / reportLag {
				w.run(reportLag)
				for _, v := range viewers {
					if fastest[curtailed] = max(fastest[curtailed], v.share.Pad.Rate); curtailed == 1 {
						v.Curtail(w.now, v.gauge.Noise)
					}
				}
			}
			got[curtailed] = layers(viewers)
		}
		if got[1] != got[0] || got[1][media.Base] > 0 {
			t.Errorf("with %v each, the layers are %v, and %v if ramps are curtailed", each, got[0], got[1])
		}
		if limit := 2 * ladder[top].Wire; fastest[1] > limit || each > limit && fastest[0] < limit {
			t.Errorf("with %v each, ramps reach %v, and %v if curtailed", each, fastest[0], fastest[1])
		}
	}
}
