package sim

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

const twoWithOneName = `
duration: 10m
relays: 3
links:
  mast: {capacity: 8Mbps, delay: 20ms}
  office: {capacity: 10Mbps, delay: 15ms}
cameras:
  - {name: drone, path: [mast]}
  - {name: again, path: [mast]}
viewers:
  - {name: crew, count: 3, path: [office], watch: {cameras: drone}}
`

func TestAPublisherThatWasDisplacedTakesOverFromOneThatDies(t *testing.T) {
	s := newStory(t, 1, twoWithOneName)
	s.film(0)
	s.until(10 * time.Second)
	s.film(1)
	s.until(20 * time.Second)
	s.unplug(1)
	s.until(time.Minute)
	if gap := s.longestGap(0, 19*time.Second); gap > 3*time.Second {
		t.Errorf("no picture for %v, though one publisher was sending throughout", gap)
	}
}

// There is never more than one publisher here. It comes back on a third relay, while two
// others still pull from each other, and each of those tells the other of the old timeline.
func TestACameraThatRestartsElsewhereIsNotLostToAStalePull(t *testing.T) {
	s := newStory(t, 204, `
duration: 10m
relays: 4
relay_capacity: 8
backbone: {delay: 10ms}
links:
  mast: {capacity: 8Mbps, delay: [5ms, 40ms]}
  office: {capacity: 10Mbps, delay: [5ms, 40ms]}
cameras:
  - {name: c0, path: [mast], layers: [100kbps]}
  - {name: c1, path: [mast], layers: [100kbps]}
  - {name: c2, path: [mast], layers: [100kbps, 250kbps]}
viewers:
  - {name: crew, count: 5, path: [office], watch: {cameras: c0}, join: {at: 0s, over: 30s}}
faults:
  - {at: 16527ms, do: drain, relay: random, for: 7328ms}
  - {at: 15069ms, do: drain, relay: busiest, for: 9992ms}
  - {at: 29485ms, do: control_down, for: 5038ms}
  - {at: 35397ms, do: pause, relay: busiest, for: 3501ms}
`)
	s.film(0)
	s.until(18294 * time.Millisecond)
	s.unplug(0)
	s.until(18648 * time.Millisecond)
	s.film(1)
	s.until(37006 * time.Millisecond)
	s.quit(1)
	s.until(40415 * time.Millisecond)
	s.film(2, s.addresses[0])
	s.until(5 * time.Minute)
	for viewer := range 5 {
		if gap := s.longestGap(viewer, 41*time.Second); gap > 3*time.Second {
			t.Errorf("viewer %d had no picture for %v", viewer, gap)
		}
	}
}

// The later one's silence must outlast a failover before it counts. The earlier one's keyframe then has less than half a second.
func TestAFarViewerWaitsNoMoreThanTwoSecondsForADisplacedPublisher(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, `had no picture for 2\.`) {
		return
	}
	for seed := uint64(1); seed <= 20; seed++ {
		s := newStory(t, seed, `
duration: 1m
relays: 4
links:
  mast: {capacity: 8Mbps, delay: 30ms}
  van: {capacity: 4Mbps, delay: [100ms, 120ms]}
cameras:
  - {name: drone, path: [mast], layers: [150kbps]}
  - {name: later, path: [mast], layers: [150kbps]}
viewers:
  - {name: crew, count: 4, path: [van], watch: {cameras: drone}, join: {at: 1s, over: 1s}}
`)
		s.film(0)
		s.until(4 * time.Second)
		s.film(1, s.addresses[seed%4])
		s.until(9 * time.Second)
		s.quit(1)
		s.until(13 * time.Second)
		for v := range 4 {
			if gap := s.longestGap(v, 8*time.Second); gap > 2*time.Second {
				t.Fatalf("seed %d: viewer %d had no picture for %v", seed, v, gap)
			}
		}
	}
}
