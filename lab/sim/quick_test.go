package sim_test

import (
	"fmt"
	"testing"
)

const roundTrips = `
seed: %d
duration: 50s
relays: 3
relay_loops: %d
links:
  up: {capacity: 10Mbps, delay: 20ms}
  rtt100: {capacity: 10Mbps, delay: 50ms}
  rtt200: {capacity: 10Mbps, delay: 100ms}
  short: {capacity: [380kbps, 700kbps], delay: 50ms, queue: {kind: droptail, size: 20ms}}
cameras: [{name: cam, count: 6, path: [up]}]
`

func TestAColdJoinTakesFiveRoundTrips(t *testing.T) {
	t.Parallel()
	for seed := range 2 {
		_, r := keepPromises(t, fmt.Sprintf(roundTrips, seed, 1)+`
viewers:
  - {name: wide, count: 7, path: [rtt100], watch: {cameras: cam}, join: {at: 30s, over: 17s}}
  - {name: short, count: 7, path: [short], watch: {cameras: cam}, join: {at: 30s, over: 17s}}
`)
		if wide, short := r.Groups["wide"].FirstFrame, r.Groups["short"].FirstFrame; wide.P50 > 555 || short.P50 > 870 {
			t.Errorf("seed %d: a first picture took %+v ms on a wide link, and %+v on a short queue", seed, wide, short)
		}
	}
}

func TestAHopTakesThreeRoundTripsAndDoesNotFreeze(t *testing.T) {
	t.Parallel()
	for seed := range 2 {
		_, r := keepPromises(t, fmt.Sprintf(roundTrips, seed, 1)+`
viewers:
  - {name: near, count: 3, path: [rtt100], watch: {cameras: cam}, hop_every: 6s}
  - {name: far, count: 3, path: [rtt200], watch: {cameras: cam}, hop_every: 6s}
`)
		if near, far := r.Groups["near"].FirstFrame, r.Groups["far"].FirstFrame; near.P50 > 400 || far.P50 > 750 {
			t.Errorf("seed %d: a hop took %+v ms at a round trip of 100 ms, and %+v at 200", seed, near, far)
		}
	}
}

// A connection that was kept may lead to a relay that has died or restarted, or be from an address that is no more.
func TestHopsKeepThePromisesWhileRelaysFail(t *testing.T) {
	t.Parallel()
	for seed := range 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			text := fmt.Sprintf(roundTrips, seed, 1+seed%2*2) + `
viewers: [{name: v, count: 6, path: [rtt100], watch: {cameras: cam}, hop_every: 3s, rebind_every: 20s}]
faults:
  - {at: 10s, do: kill, relay: busiest, for: 3s}
  - {at: 20s, do: pause, relay: busiest, for: 2s}
  - {at: 30s, do: isolate, relay: busiest, from: viewers, for: 3s}
  - {at: 42s, do: drain, relay: busiest}
`
			keepPromises(t, text)
		})
	}
}
