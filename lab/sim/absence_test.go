package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Few seeds show it, so it takes many to be sure of one.
func TestACameraThatWasLongAwayIsFoundInTimeWithoutTheBus(t *testing.T) {
	t.Parallel()
	seeds := uint64(300)
	if testing.Short() { // the race detector would take twenty minutes over them all
		seeds = 3
	}
	for seed := uint64(1); seed <= seeds; seed++ {
		r := newRivalry(t, seed, 7, "{at: 8s, do: control_down}")
		r.film(0)
		r.until(15 * time.Second)
		r.silence(0, true)
		const back = 85 * time.Second // its sessions last a minute
		r.until(back)
		r.silence(0, false)
		r.until(back + 2*time.Second)
		for viewer := range r.scenario.Viewers {
			if !slices.ContainsFunc(r.shown[viewer], func(f shown) bool { return f.at > back }) {
				t.Fatalf("on seed %d, viewer %d had no picture within 2 s of the camera's return", seed, viewer)
			}
		}
	}
}

// The viewer can reach only relay 3, and the camera only the others.
const apart = `
duration: 2m
relays: 4
links:
  mast: {capacity: 8Mbps, delay: 10ms}
  van: {capacity: 4Mbps, delay: 10ms}
cameras:
  - {name: drone, path: [mast], layers: [100kbps]}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}, join: {at: 2s, over: 1s}}
faults:
  - {at: 0s, do: isolate, from: cameras, relay: 3, for: 2m}
  - {at: 0s, do: isolate, from: viewers, relay: 0, for: 2m}
  - {at: 0s, do: isolate, from: viewers, relay: 1, for: 2m}
  - {at: 0s, do: isolate, from: viewers, relay: 2, for: 2m}
`

func TestARelayThatWasLongCutOffFindsItsCameraInTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		cut := 45*time.Second + time.Duration(seed)*700*time.Millisecond%(5*time.Second)
		s := newStory(t, seed, apart+fmt.Sprintf("  - {at: 15s, do: isolate, from: cluster, relay: 3, for: %v}", cut))
		s.film(0, s.addresses[0])
		s.until(cut + 21*time.Second)
		if gap := s.longestGap(0, cut+15*time.Second); gap > 2*time.Second {
			t.Errorf("seed %d: no picture for %v after the cut had healed", seed, gap)
		}
	}
}
