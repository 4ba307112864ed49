package sim_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sim"
)

// Relays that lose NATS still hear each other. So each scenario that takes NATS away has a twin,
// with the same seeds and assertions, in which they do not. A twin is named by its file with this after it.
const twin = "+cut"

func load(file string, o scenario.Options) *scenario.Scenario {
	file, cut := strings.CutSuffix(file, twin)
	s := testkit.Must(scenario.Load(file, o))
	if cut {
		sim.CutApart(s)
	}
	return s
}

// variants returns what to put after a scenario's file: nothing, and twin if it has one.
func variants(file string) []string {
	if s, err := scenario.Load(file, scenario.Options{}); err == nil && // one that needs a trace has no faults
		slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.Do == scenario.ControlDown }) {
		return []string{"", twin}
	}
	return []string{""}
}

// openTwins names the pinned scenarios whose twins break a promise.
var openTwins = map[string]check.Promise{
	"regressions/last-seats.yaml":      check.Failover,
	"regressions/rolling-upgrade.yaml": check.Failover,

	"regressions/crowd-grows-fast-without-nats.yaml":  check.NoLockstep,
	"regressions/fair-queue-widens-without-nats.yaml": check.RightLayer,
	"regressions/site-grows-and-nats-returns.yaml":    check.NoLockstep,
	"regressions/site-regrows-after-a-failover.yaml":  check.RightLayer,
	"regressions/site-shrinks-and-nats-returns.yaml":  check.RightLayer,
}

// pinnedVariants is variants, less the open twins.
func pinnedVariants(name string) []string {
	if _, open := openTwins[name]; open {
		return []string{""}
	}
	return variants(filepath.Join(root, name))
}

func TestThePromisesHoldThoughNoRelayHearsAnother(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	for name, promise := range openTwins {
		t.Run(filepath.Base(name), func(t *testing.T) {
			if t.Parallel(); !testkit.KnownBug(t, promise.String()+" broke on seed") {
				holdsBeyondLuck(t, filepath.Join(root, name)+twin, promise)
			}
		})
	}
}

// The twin is pinned on its own seed. About one in twenty breaks.
func TestNewcomersAtASiteHaveTheirShareInTimeThoughNoRelayHearsAnother(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	if t.Parallel(); testkit.KnownBug(t, check.RightLayer.String()+" broke on seed") {
		return
	}
	holdsOnSeeds(t, filepath.Join(root, "regressions/site-grows-without-nats.yaml")+twin, check.RightLayer, 1, 200)
}
