package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster/health"
	"github.com/steadycast/steadycast/lab/sim"
)

const twelveRelays = "relay_capacity: 20\nzones: [{name: eu/a, relays: 4}, {name: eu/b, relays: 4}, {name: eu/c, relays: 4}]\n"

// stutter returns faults that stop some relays for 40 ms, four times a second, for 12 s. Their hosts say so all along.
func stutter(relays ...int) (faults string, o sim.Options) {
	faults, o.Stolen = "faults:\n", map[int]func() float64{}
	for at := greyAt * time.Second; at < (greyAt+12)*time.Second; at += time.Second / 4 {
		for _, relay := range relays {
			faults += fmt.Sprintf("  - {at: %v, do: pause, relay: %d, for: 40ms}\n", at, relay)
			o.Stolen[relay] = func() float64 { return 0.7 }
		}
	}
	return faults, o
}

func TestClientsLeaveARelayThatItsHostKeepsWaiting(t *testing.T) {
	faults, o := stutter(bad)
	g := runGrey(t, 60, twelveRelays+greyFleet+faults, o)
	if before := g.relay(greyAt, bad); !before.Ready || before.Viewers == 0 {
		t.Fatalf("before it had stalled, the relay was %+v", before.Load)
	}
	for _, second := range []int{greyAt + 10, 60} { // by the second, its hold would be over, but its host is no better
		if r := g.relay(second, bad); r.Ready || r.Health.Impairment() != health.CPU || r.Viewers+r.Cameras > 0 {
			t.Errorf("at %d s it is %+v, %+v", second, r.Load, r.Health)
		}
	}
	if impaired := g.impaired(); len(impaired) != 1 {
		t.Errorf("%v were impaired", impaired)
	}
	g.allGoodAgain()
}

func TestNobodyLeavesHostsThatAreAllBusy(t *testing.T) {
	faults, o := stutter(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11)
	runGrey(t, 36, twelveRelays+greyFleet+faults, o).allStayedReady()
}

func TestAStutterThatIsNotTheHostsEmptiesNoRelay(t *testing.T) {
	faults, _ := stutter(bad)
	runGrey(t, 36, twelveRelays+greyFleet+faults, sim.Options{}).allStayedReady()
}

func TestARelayOnABusyHostStaysIfTheLossOfAZoneWouldNeedIt(t *testing.T) {
	faults, o := stutter(bad)
	runGrey(t, 36, strings.Replace(twelveRelays, "20", "12", 1)+greyFleet+faults, o).allStayedReady()
}
