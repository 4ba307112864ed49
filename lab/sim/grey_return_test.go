package sim_test

import (
	"fmt"
	"testing"

	"github.com/steadycast/steadycast/lab/sim"
)

// threeStalls takes the bad relay out of service, and is over 5 s after greyAt.
const threeStalls = "  - {at: 20200ms, do: pause, relay: 2, for: 500ms}\n  - {at: 22200ms, do: pause, relay: 2, for: 500ms}\n  - {at: 24200ms, do: pause, relay: 2, for: 500ms}\n"

func TestAnImpairedRelayReturnsThoughThePathsBetweenRelaysLoseALittle(t *testing.T) {
	t.Parallel()
	const background = "faults:\n  - {at: 1s, do: degrade, relay: random, count: 3, loss: 0.7%, from: cluster}\n"
	for name, fault := range map[string]string{
		"after stalls": threeStalls,
		"after a loss": "  - {at: 20s, do: degrade, relay: 2, loss: 10%, for: 6s}\n",
	} {
		t.Run(name, func(t *testing.T) {
			g := runGrey(t, 64, greyZones+smallFleet+background+fault, sim.Options{})
			if absences := g.absences(); len(absences) != 1 || !g.relay(64, bad).Ready {
				t.Errorf("it was out of service for %v s, and is now %+v", absences, g.relay(64, bad).Health)
			}
		})
	}
}

func TestAnImpairedRelayReturnsWhenOnlyADeadPeerHasSeats(t *testing.T) {
	t.Parallel()
	const fillers = "  - {name: late, count: 4, path: [for-base], watch: {cameras: two}, join: {at: 33s}}\n" // two relays have seats for the others
	for _, killed := range []int{0, 1, 3} {
		t.Run(fmt.Sprint("killed=", killed), func(t *testing.T) {
			g := runGrey(t, 38, "relays: 4\nrelay_capacity: 24"+smallFleet+fillers+"faults:\n"+threeStalls+fmt.Sprintf("  - {at: 32s, do: kill, relay: %d}", killed), sim.Options{})
			if before, after := g.relay(31, bad), g.relay(38, bad); before.Ready || !after.Ready {
				t.Errorf("ready before the kill: %t, and once the others are full: %t", before.Ready, after.Ready)
			}
		})
	}
}
