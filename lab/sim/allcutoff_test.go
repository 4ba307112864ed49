package sim

import (
	"testing"
	"time"
)

// Its camera has nowhere to flee to, and their own relays could not pull it if it had.
func TestViewersGoStraightToTheirCameraWhenNoRelayHearsAnother(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 6; seed++ {
		s := newStory(t, seed, `
duration: 15s
relays: 4
relay_capacity: 24
links:
  up: {capacity: 4Mbps, delay: 25ms}
  home: {capacity: [400kbps, 3Mbps], delay: [5ms, 50ms]}
cameras:
  - {name: cam, path: [up], layers: [200kbps]}
viewers:
  - {name: home, count: 20, path: [home], watch: {cameras: cam}, join: {at: 0s, over: 3s}}
faults:
  - {at: 8s, do: isolate, from: cluster, relay: busiest, count: 4}
`)
		s.film(0)
		s.until(13 * time.Second)
		for v := range s.scenario.Viewers {
			s.darkAtMost(t, v, 8*time.Second, 1500*time.Millisecond)
		}
	}
}
