package sim_test

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/steadycast/steadycast/lab/scenario"
)

func TestThePromisesHoldForTheWholeFleet(t *testing.T) {
	if os.Getenv("STEADYCAST_FLEET") == "" {
		t.Skip("make test-fleet runs these")
	}
	const world, small, timesAsLarge = "zones/harrowgate-world.yaml", "zones/world-small.yaml", 20
	misses := knownMisses(t)
	for m, most := range knownMisses(t) {
		if m.scenario == small {
			misses[miss{world, m.promise, m.stricter}] = timesAsLarge * most
		}
	}
	for _, name := range []string{"harrowgate.yaml", world} {
		t.Run(name, func(t *testing.T) {
			mustHold(t, name, load(filepath.Join(root, name), scenario.Options{}), runtime.GOMAXPROCS(0), misses)
		})
	}
}
