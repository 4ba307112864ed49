package sim

import (
	"testing"
	"time"
)

// Each fall resets a connection. Were the next one started on the old layer, it would be reset too.
func TestAWebSocketViewerHasAPictureThroughADip(t *testing.T) {
	const viewers, fall, longest = 8, 15 * time.Second, 7 * time.Second
	for seed := uint64(1); seed <= 6; seed++ {
		s := newStory(t, seed, `
duration: 1m
links:
  mast: {capacity: 20Mbps, delay: 15ms}
  van: {capacity: 2Mbps, delay: [10ms, 40ms], queue: {kind: fq_codel, size: [100ms, 300ms]}, steps: [{at: 15s, capacity: 450kbps}]}
cameras:
  - {name: drone, path: [mast]}
viewers:
  - {name: crew, count: 8, path: [van], watch: {cameras: drone}, carrier: websocket}
`)
		s.film(0)
		s.until(fall + longest + 3*time.Second)
		for v := range viewers {
			if gap := s.longestGap(v, fall); gap > longest {
				t.Errorf("seed %d: viewer %d had no picture for %v", seed, v, gap)
			}
		}
	}
}
