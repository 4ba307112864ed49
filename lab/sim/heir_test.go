package sim

import (
	"testing"
	"time"
)

// The viewers are on a relay that the camera cannot reach, so none holds it back on its own.
func TestADrainFreezesNobodyWhoseCameraTakesNoKeyframeRequests(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := newStory(t, seed, `
duration: 1m
relays: 4
links:
  mast: {capacity: 8Mbps, delay: 10ms}
  van: {capacity: 4Mbps, delay: 10ms}
cameras:
  - {name: drone, path: [mast], layers: [300kbps], keyframe_every: 4s, keyframes_on_request: false}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}, join: {at: 2s, over: 1s}}
faults:
  - {at: 0s, do: isolate, from: cameras, relay: 3, for: 1m}
  - {at: 0s, do: isolate, from: viewers, relay: 0, for: 1m}
  - {at: 0s, do: isolate, from: viewers, relay: 1, for: 1m}
  - {at: 0s, do: isolate, from: viewers, relay: 2, for: 1m}
`)
		s.film(0)
		began := 20*time.Second + time.Duration(seed)*700*time.Millisecond%(4*time.Second)
		s.until(began)
		home := s.byAddress[s.encoders[0].Stats().Relay]
		home.drain()
		s.until(began + 8*time.Second)
		if gap := s.longestGap(0, began); gap > 200*time.Millisecond || home.process != nil {
			t.Errorf("seed %d: no picture for %v; the relay has gone: %v", seed, gap, home.process == nil)
		}
	}
}
