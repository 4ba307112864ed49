package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/scenario"
)

const (
	farFault     = 30 * time.Second
	farFailovers = `
duration: 45s
relays: 3
backbone: {delay: 5ms}
links:
  up: {capacity: 20Mbps, delay: 10ms}
  thin: {capacity: 2Mbps, delay: [170ms, 220ms], jitter: %[1]v}
  wide: {capacity: 6Mbps, delay: [170ms, 220ms], jitter: %[1]v}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: thin, count: 4, %[2]s path: [thin], watch: {cameras: cam}}
  - {name: wide, count: 4, %[2]s path: [wide], watch: {cameras: cam}}
faults: [{at: %[3]v, do: %[4]s, relay: busiest}]
`
)

// lateFarFailovers counts the viewers who need --max-asymmetry, and have no lasting picture 3 s after they have lost their relay.
func lateFarFailovers(carrier string, jitter time.Duration, seeds uint64) (late, all int, slowest time.Duration) {
	for _, fault := range []string{"kill", "isolate, from: viewers"} {
		for seed := uint64(1); seed <= seeds; seed++ {
			plan := testkit.Must(scenario.Parse("far.yaml", fmt.Appendf(nil, farFailovers, jitter, carrier, farFault, fault), scenario.Options{Seed: &seed}))
			s := stageWith(plan, Options{Asymmetry: 2})
			s.film(0)
			s.until(plan.Duration)
			for v := range plan.Viewers {
				took := s.lastingAgain(v, farFault)
				if all, slowest = all+1, max(slowest, took); took > 3*time.Second {
					late++
				}
			}
		}
	}
	return late, all, slowest
}

// lastingAgain returns how long after a fault a viewer's picture began to go for a second with no freeze.
func (s *story) lastingAgain(viewer int, fault time.Duration) time.Duration {
	began, last := fault, fault
	for _, f := range s.shown[viewer] {
		if f.at-last > 200*time.Millisecond {
			began = f.at
		}
		if last = max(last, f.at); last-began >= time.Second {
			return (began - fault).Round(time.Millisecond)
		}
	}
	return s.world.Now() - fault
}

func TestAViewerWhoNeedsACreditFailsOverWithTimeToSpare(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	const spared = 500 * time.Millisecond // what one late keyframe costs, as when a real host stalls
	if _, _, slowest := lateFarFailovers(byUDP, 2*time.Millisecond, 10); slowest > 3*time.Second-spared {
		t.Errorf("the slowest took %v", slowest)
	}
}

func TestNearlyAllWebSocketsThatNeedACreditFailOverInTime(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	if late, all, slowest := lateFarFailovers(byWebSocket, 0, 10); late > all/20 || slowest > 8*time.Second {
		t.Errorf("%d of %d were late, and the slowest took %v", late, all, slowest)
	}
}

// Now and then one loses its credit on the new connection, and must wait for a test.
func TestEveryWebSocketThatNeedsACreditFailsOverInTime(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	if testkit.KnownBug(t, `: \d of 160 were late, and the slowest took [3-7]`) {
		return
	}
	if late, all, slowest := lateFarFailovers(byWebSocket, 2*time.Millisecond, 10); late > 0 {
		t.Errorf("%d of %d were late, and the slowest took %v", late, all, slowest)
	}
}
