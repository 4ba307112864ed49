package sim_test

import (
	"fmt"
	"testing"

	"github.com/steadycast/steadycast/lab/check"
)

// The first two links carry the layer's rate, but leave its keyframes no time for a repair. The third has time.
func TestAPassedLayerIsSteadyAndFlowsAtTwoPercentLoss(t *testing.T) {
	t.Parallel()
	const text = `
duration: 150s
relays: 1
links: {lossy: {%s, loss: {rate: 2%%}}}
cameras:
  - {name: drone, layers: [300kbps, 1.2Mbps, 3.8Mbps], keyframe_ratio: 8, keyframe_every: 2s, encode_delay: 40ms, declares_layers: true, passed: true}
viewers:
  - {name: crew, path: [lossy], watch: {cameras: drone}}
`
	for link, onTop := range map[string]bool{"capacity: 5.2Mbps, delay: 40ms": false, "capacity: 6Mbps, delay: 60ms": false, "capacity: 10Mbps, delay: 25ms": true} {
		_, result := runWithUplinks(t, fmt.Sprintf(text, link))
		for name, tally := range result.Promises {
			if tally.Broke() && (onTop || name != check.RightLayer.String()) {
				t.Errorf("%s: %s: %v", link, name, tally.Examples)
			}
		}
	}
}
