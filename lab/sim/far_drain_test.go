package sim

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/testkit"
)

// The viewer reaches only a third relay, which pulls. Its frames are in time before the drain and after it.
func TestADrainAmongFarRelaysFreezesNoFarViewer(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, `the drain froze the picture`) {
		return
	}
	for seed := range uint64(20) {
		s := newStory(t, seed, `
duration: 1m
relays: 3
backbone: {delay: 50ms}
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  far: {capacity: 2Mbps, delay: 65ms}
cameras:
  - {name: drone, path: [mast], layers: [300kbps], encode_delay: 100ms}
viewers:
  - {name: crew, path: [far], watch: {cameras: drone}, join: {at: 2s, over: 1s}}
faults:
  - {at: 0s, do: isolate, from: cameras, relay: 2, for: 1m}
  - {at: 0s, do: isolate, from: viewers, relay: 0, for: 1m}
  - {at: 0s, do: isolate, from: viewers, relay: 1, for: 1m}
`)
		s.film(0)
		const began, frozen = 20 * time.Second, 200 * time.Millisecond
		s.until(began)
		before := s.longestGap(0, began-8*time.Second)
		s.byAddress[s.encoders[0].Stats().Relay].drain()
		s.until(began + 16*time.Second)
		if after := s.longestGap(0, began+8*time.Second); max(before, after) > frozen {
			t.Fatalf("seed %d: gaps of %v before the drain, and %v after it", seed, before, after)
		}
		if gap := s.longestGap(0, began); gap > frozen {
			t.Errorf("seed %d: the drain froze the picture for %v", seed, gap)
		}
	}
}
