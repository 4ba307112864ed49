package sim

import (
	"fmt"
	"testing"
	"time"
)

// The cameras restart, and a relay goes deaf just before its viewers have a picture again. They fail over with no Proof.
func TestALoneViewerThatFailsOverWithoutAProofIsNotTakenForACrowd(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes many seeds")
	}
	const cameras = 4
	for seed := range uint64(20) {
		fault := 18600*time.Millisecond + time.Duration(seed%8)*40*time.Millisecond
		s := newStory(t, seed, fmt.Sprintf(`
duration: 1m
relays: 3
links:
  mast: {capacity: 8Mbps, delay: 10ms}
  van: {capacity: 2Mbps, delay: 30ms, queue: {size: 150ms}}
cameras:
  - {name: drone, count: 4, path: [mast], layers: [300kbps, 1200kbps]}
  - {name: again, count: 4, path: [mast], layers: [300kbps, 1200kbps]}
viewers:
  - {name: crew, count: 12, path: [van], watch: {cameras: drone}, join: {at: 1s, over: 3s}}
faults:
  - {at: %v, do: isolate, from: all, direction: inbound, relay: busiest, for: 2s}
`, fault))
		for c := range cameras {
			s.filmAs(c, c)
		}
		s.until(fault - 700*time.Millisecond)
		for c := range cameras {
			s.unplug(c)
			s.filmAs(c, cameras+c)
		}
		s.until(fault + 8*time.Second)
		for viewer := range s.scenario.Viewers {
			for i, f := range s.shown[viewer] {
				if f.at > fault+1500*time.Millisecond && f.of.Layer < s.shown[viewer][i-1].of.Layer && f.relay == s.shown[viewer][i-1].relay {
					t.Fatalf("seed %d: viewer %d stepped down %v after the fault", seed, viewer, f.at-fault)
				}
			}
		}
	}
}
