package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/scenario"
)

// CutApart turns a scenario that takes NATS away into its twin, in which every relay is cut off from
// all the others for as long. It returns the scenario.
func CutApart(s *scenario.Scenario) *scenario.Scenario {
	var faults []scenario.Fault
	for _, f := range s.Faults {
		faults = append(faults, f)
		for i := 0; i < s.Relays && f.Do == scenario.ControlDown; i++ {
			faults = append(faults, scenario.Fault{
				At: f.At, For: f.For, Do: scenario.Isolate, From: scenario.Cluster, Direction: scenario.Both,
				Relay: scenario.Target{Rule: scenario.Numbered, Index: i, Count: 1},
			})
		}
	}
	s.Faults = faults
	return s
}

// newTwin is newStory for the twin.
func newTwin(_ testing.TB, seed uint64, text string) *story {
	return stage(CutApart(testkit.Must(scenario.Parse("story.yaml", []byte(text), scenario.Options{Seed: &seed}))))
}

const fewOnFiveRelays = `
duration: 30s
relays: 5
links:
  up: {capacity: 6Mbps, delay: [10ms, 40ms]}
  home: {capacity: 4Mbps, delay: [10ms, 60ms]}
cameras:
  - {name: cam, path: [up], layers: [200kbps]}
viewers:
  - {name: home, count: 4, path: [home], watch: {cameras: cam}}
faults:
  - {at: 14s, do: control_down}
  - {at: 18s, do: kill, relay: busiest, for: %v}
`

func TestACameraAndItsViewersFailOverTogetherThoughEveryRelayIsCutOff(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 10; seed++ {
		s := newTwin(t, seed, fmt.Sprintf(fewOnFiveRelays, time.Minute))
		s.film(0)
		s.until(25 * time.Second)
		for viewer := range s.scenario.Viewers {
			if gap := s.longestGap(viewer, 13*time.Second); gap > 1500*time.Millisecond {
				t.Errorf("seed %d: viewer %d had no picture for %v", seed, viewer, gap)
			}
		}
	}
}

func TestACameraDoesNotFleeToARelayThatHasRestartedBehindACut(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 10; seed++ {
		s := newTwin(t, seed, fmt.Sprintf(fewOnFiveRelays, 500*time.Millisecond))
		s.film(0)
		if s.until(25 * time.Second); s.encoders[0].Stats().Failovers != 1 {
			t.Errorf("seed %d: it moved %d times", seed, s.encoders[0].Stats().Failovers)
		}
	}
}
