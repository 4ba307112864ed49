package sim

import (
	"fmt"
	"testing"
	"time"
)

const heavyTop = `
duration: 30s
relays: 1
links:
  up: {capacity: 2Gbps, delay: 1ms}
  home: {capacity: 2Gbps, delay: 1ms, shared: true}
cameras:
  - {name: cam, path: [up], layers: [300kbps, 1.2Mbps, 25Mbps], keyframe_ratio: 10, keyframe_every: 2s}
viewers:
  - {name: home, count: 6, path: [home], watch: {cameras: cam}}
`

// Some climb just after a ramp was planned from their old layer's rate.
func TestACrowdClimbsToAVeryFastLayerWithoutFreezing(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, seed, heavyTop)
			s.film(0)
			s.until(25 * time.Second)
			for v := range 6 {
				if gap := s.longestGap(v, 7*time.Second); gap > 200*time.Millisecond {
					t.Errorf("viewer %d had no picture for %v", v, gap)
				}
			}
		})
	}
}
