package sim

import (
	"fmt"
	"testing"
	"time"
)

// One viewer is left on relay 1, which is also the camera's standby, and the rest are with the camera on relay 0.
// Relay 1 is cut off, and some replace their standbys for that. The camera has yet to, when its own relay is paused.
func TestNobodyIsLeftBehindByACameraThatMovesToACutOffRelay(t *testing.T) {
	for seed := range uint64(4) {
		s := newStory(t, seed, `
duration: 1m
relays: 3
links:
  mast: {capacity: 8Mbps, delay: 10ms}
  van: {capacity: 4Mbps, delay: 10ms}
  ship: {capacity: 4Mbps, delay: 60ms}
cameras:
  - {name: drone, path: [mast], layers: [300kbps]}
viewers:
  - {name: early, path: [ship], watch: {cameras: drone}, join: {at: 1s, over: 100ms}}
  - {name: crew, count: 16, path: [van], watch: {cameras: drone}, join: {at: 5s, over: 1s}}
faults:
  - {at: 3s, do: isolate, from: cameras, relay: "camera:drone-0", for: 1s}
  - {at: 3500ms, do: isolate, from: cameras, relay: 2, for: 10s}
  - {at: 15s, do: isolate, from: cluster, direction: outbound, relay: 1, for: 8s}
  - {at: 15250ms, do: pause, relay: 0, for: 500ms}
`)
		s.film(0)
		s.until(15800 * time.Millisecond)
		if !s.relays[1].process.Publishes("drone-0") {
			t.Fatalf("seed %d: the camera did not come to the relay that is cut off", seed)
		}
		s.until(21 * time.Second)
		for viewer := range s.scenario.Viewers {
			if gap := s.longestGap(viewer, 14*time.Second); gap > 3*time.Second {
				t.Errorf("seed %d: viewer %d had no picture for %v", seed, viewer, gap)
			}
		}
	}
}

// Relay 1 gives up its silent sessions a moment before a peer does, and takes that peer's last Ping for the end of the cut.
// That depends on where the cut falls between two Pings, so it is tried all along them. The first pause puts the relays' Pings out of step.
func TestACameraLeavesACutOffRelayThatStillHearsItsPeersPings(t *testing.T) {
	for seed := range uint64(4) {
		for cut := 15 * time.Second; cut < 15060*time.Millisecond; cut += 4 * time.Millisecond {
			s := newStory(t, seed, fmt.Sprintf(`
duration: 1m
relays: 3
links:
  mast: {capacity: 8Mbps, delay: 10ms}
  van: {capacity: 4Mbps, delay: 10ms}
  ship: {capacity: 4Mbps, delay: 80ms}
cameras:
  - {name: drone, path: [mast], layers: [300kbps]}
viewers:
  - {name: early, path: [ship], watch: {cameras: drone}, join: {at: 1s, over: 100ms}}
  - {name: crew, count: 6, path: [van], watch: {cameras: drone}, join: {at: 5s, over: 1s}}
faults:
  - {at: 3s, do: isolate, from: cameras, relay: "camera:drone-0", for: 1s}
  - {at: 3500ms, do: isolate, from: cameras, relay: 2, for: 10s}
  - {at: 9s, do: pause, relay: 2, for: 1234ms}
  - {at: %v, do: isolate, from: cluster, direction: outbound, relay: 1, for: 8s}
  - {at: %v, do: pause, relay: 0, for: 500ms}
`, cut, cut+100*time.Millisecond))
			s.film(0)
			if s.until(15800 * time.Millisecond); !s.relays[1].process.Publishes("drone-0") {
				t.Fatalf("seed %d, cut at %v: the camera did not come to the relay that is cut off", seed, cut)
			}
			if s.until(19 * time.Second); s.relays[1].process.Publishes("drone-0") {
				t.Fatalf("seed %d, cut at %v: the camera stays", seed, cut)
			}
		}
	}
}

// The others have known all along where it is, and its viewer could not follow it.
func TestACameraThatRestartsOnACutOffRelayStaysWithItsViewers(t *testing.T) {
	restartBehindACut(t, 200*time.Millisecond)
}

func TestACameraThatRestartsSlowlyOnACutOffRelayStaysWithItsViewers(t *testing.T) {
	restartBehindACut(t, 6*time.Second)
}

func restartBehindACut(t *testing.T, away time.Duration) {
	for seed := range uint64(4) {
		s := newStory(t, seed, `
duration: 1m
relays: 3
links:
  mast: {capacity: 8Mbps, delay: 10ms}
  van: {capacity: 4Mbps, delay: 10ms}
cameras:
  - {name: drone, path: [mast], layers: [300kbps]}
  - {name: again, path: [mast], layers: [300kbps]}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}, join: {at: 1s, over: 100ms}}
faults:
  - {at: 5s, do: isolate, from: viewers, relay: 0, for: 40s}
  - {at: 5s, do: isolate, from: viewers, relay: 2, for: 40s}
  - {at: 10s, do: isolate, from: cluster, relay: 1, for: 30s}
`)
		s.film(0)
		s.until(15 * time.Second)
		s.quit(0)
		s.until(15*time.Second + away)
		s.film(1, s.addresses[1])
		s.until(25*time.Second + away)
		if gap := s.longestGap(0, 14*time.Second); gap > away+1800*time.Millisecond {
			t.Errorf("seed %d: the viewer had no picture for %v", seed, gap)
		}
	}
}

// The others last had it elsewhere, so they send nobody there.
func TestACameraThatReturnsToACutOffRelayDoesNotStay(t *testing.T) {
	s := newStory(t, 1, `
duration: 1m
relays: 3
links:
  mast: {capacity: 8Mbps, delay: 10ms}
  van: {capacity: 4Mbps, delay: 10ms}
cameras:
  - {name: drone, path: [mast], layers: [300kbps]}
  - {name: again, count: 2, path: [mast], layers: [300kbps]}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}, join: {at: 1s, over: 100ms}}
faults:
  - {at: 5s, do: isolate, from: viewers, relay: 0, for: 40s}
  - {at: 5s, do: isolate, from: viewers, relay: 2, for: 40s}
  - {at: 10s, do: isolate, from: cluster, relay: 1, for: 30s}
`)
	s.film(0)
	s.until(15 * time.Second)
	s.quit(0)
	s.film(1, s.addresses[0])
	s.until(25 * time.Second)
	s.quit(1)
	s.film(2, s.addresses[1])
	if s.until(30 * time.Second); s.relays[1].process.Publishes("drone-0") {
		t.Error("it stays")
	}
}
