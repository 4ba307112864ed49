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

// The encoder is slow, and so is the keyframe that is asked for. One of the top layer would hold the fallen link for 1.2 s.
func TestAFallIsFoundWhileAFailoverWaitsForItsKeyframe(t *testing.T) {
	const fall = 20 * time.Second
	s := newStory(t, 1, `
duration: 30s
relays: 3
links:
  mast: {capacity: 12Mbps, delay: 10ms}
  van: {capacity: 6Mbps, delay: 20ms, queue: {size: 500ms}, steps: [{at: 20s, capacity: 400kbps}]}
cameras:
  - {name: drone, path: [mast], encode_delay: 150ms}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}}
faults:
  - {at: 20s, do: kill, relay: busiest}
`)
	s.film(0)
	s.until(fall + 6*time.Second)
	s.darkAtMost(t, 0, fall, 1500*time.Millisecond)
}
