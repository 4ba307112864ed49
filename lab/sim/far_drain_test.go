package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// The viewer reaches only a third relay, which pulls. Its frames are in time before the drain and after it.
func TestADrainAmongFarRelaysFreezesNoFarViewer(t *testing.T) {
	t.Parallel()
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

// A relay stops for an heir that it heard 40 ms ago. If that has died since, the viewer must wait out the lease that it gave it.
func TestAnHeirThatIsKilledJustBeforeAHandoverFreezesNobody(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, `never showed it a frame`) {
		return
	}
	const began = 8 * time.Second
	for seed := uint64(1); seed <= 6; seed++ {
		for after := 300 * time.Millisecond; after <= 700*time.Millisecond; after += 50 * time.Millisecond {
			s := newStory(t, seed, `
duration: 1m
relays: 3
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  van: {capacity: 8Mbps, delay: [10ms, 40ms]}
cameras:
  - {name: drone, path: [mast]}
viewers:
  - {name: crew, count: 2, path: [van], watch: {cameras: drone}, join: {at: 1s, over: 1s}}
`)
			s.film(0)
			s.until(began)
			camera := s.encoders[0].Stats()
			heir := s.byAddress[camera.Standby]
			s.byAddress[camera.Relay].drain()
			s.until(began + after)
			heir.kill()
			s.until(began + 5*time.Second)
			for v := range 2 {
				moved := slices.ContainsFunc(s.shown[v], func(f shown) bool { return f.relay == heir.index })
				if gap := s.longestGap(v, began); gap > 3*time.Second {
					t.Fatalf("seed %d: the failover took %v", seed, gap)
				} else if gap > 200*time.Millisecond && !moved {
					t.Fatalf("seed %d: viewer %d froze for %v, for a relay that never showed it a frame", seed, v, gap)
				}
			}
		}
	}
}
