package sim_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sweep"
)

// stillOpen names the scenarios in testdata/open, each with the promise that a known bug breaks there.
var stillOpen = map[string]check.Promise{
	"beside-bbr":                     check.BaseFlows,
	"bystander-on-a-thin-link":       check.Failover,
	"camera-cut-after-a-dip":         check.Failover,
	"crowd-on-a-starved-relay":       check.BaseFlows,
	"eight-with-no-address":          check.Steady,
	"failover-at-a-fall":             check.Failover,
	"fair-queue-widens-without-nats": check.RightLayer,
	"far-and-dark":                   check.BaseFlows,
	"far-beside-steady-traffic":      check.BaseFlows,
	"far-camera-after-a-flood":       check.BaseFlows,
	"far-drain":                      check.RightLayer,
	"far-failover":                   check.Failover,
	"far-join":                       check.BaseFlows,
	"far-new-address":                check.BaseFlows,
	"far-websocket-drain":            check.Failover,
	"faster-crowd-on-a-policer":      check.RightLayer,
	"few-at-one-address":             check.RightLayer,
	"join-on-a-thin-link":            check.BaseFlows,
	"just-under-the-base-layer":      check.Steady,
	"large-keyframes":                check.RightLayer,
	"lossy-tcp":                      check.BaseFlows,
	"policer-widens-with-no-address": check.RightLayer,
	"redial-collapse":                check.BaseFlows,
	"route-grows-by-steps":           check.RightLayer,
	"slow-vans":                      check.BaseFlows,
	"starved-relay":                  check.BaseFlows,
	"steep-fall":                     check.BaseFlows,
	"still-and-fast-policed":         check.RightLayer,
	"thin-way-back":                  check.BaseFlows,
	"two-frames-a-second":            check.BaseFlows,
	"websocket-fall-unseen":          check.BaseFlows,
	"websockets-share-a-short-queue": check.BaseFlows,
}

// A bug is not mended until its scenario holds on its own seed and on twenty more, so luck cannot turn this red.
func TestThePromisesHoldWhereABugIsKnown(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	if files := testkit.Must(filepath.Glob("testdata/open/*.yaml")); len(files) != len(stillOpen) {
		t.Errorf("testdata/open has %d scenarios, and stillOpen names %d", len(files), len(stillOpen))
	}
	for _, name := range slices.Sorted(maps.Keys(stillOpen)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			promise := stillOpen[name]
			if testkit.KnownBug(t, promise.String()+" broke on seed") {
				return
			}
			holdsOnManySeeds(t, "testdata/open/"+name+".yaml", promise)
		})
	}
}

// These were open, and are pinned now. One seed would not show that their bugs had come back.
func TestThePromisesHoldWhereABugWasMended(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	for name, promise := range map[string]check.Promise{
		"crowd-beside-a-cut-off-relay": check.BaseFlows,
		"crowd-doubles-without-nats":   check.Steady,
		"crowd-grows-without-nats":     check.NoLockstep,
		"crowd-shrinks-without-nats":   check.NoLockstep,
		"crowd-thins-without-nats":     check.RightLayer,
		"crowd-widens-without-nats":    check.RightLayer,
		"crowd-with-no-address":        check.Steady,
		"latecomers-with-no-address":   check.RightLayer,
		"failover-after-a-dip":         check.Failover,
		"paused-over-tcp":              check.Fresh,
		"policer-slow-climb":           check.RightLayer,
		"still-and-fast":               check.RightLayer,
		"very-fast-layer":              check.RightLayer,
		"websocket-at-a-fall":          check.BaseFlows,
		"websocket-on-a-policer":       check.RightLayer,
		"websocket-on-a-short-queue":   check.RightLayer,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			holdsOnManySeeds(t, filepath.Join(root, "regressions", name+".yaml"), promise)
		})
	}
}

// The scenario is still open on its own seed, which ends that test before it comes to these. They all broke once.
func TestAFailoverAtAFallIsInTimeOnTheSeedsThatWereMended(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	holdsOnTwentySeeds(t, "testdata/open/failover-at-a-fall.yaml", check.Failover)
}

// holdsOnManySeeds runs a scenario on its own seed and on twenty more.
func holdsOnManySeeds(t *testing.T, file string, promise check.Promise) {
	holdsOnce(t, file, scenario.Options{}, promise)
	holdsOnTwentySeeds(t, file, promise)
}

func holdsOnTwentySeeds(t *testing.T, file string, promise check.Promise) {
	for seed := uint64(1); seed <= 20; seed++ {
		holdsOnce(t, file, scenario.Options{Seed: &seed}, promise)
	}
}

func holdsOnce(t *testing.T, file string, o scenario.Options, promise check.Promise) {
	s := testkit.Must(scenario.Load(file, o))
	result := testkit.Must(sweep.Judge(t.Context(), s, nil))
	for _, wrong := range []check.Promise{check.Decodable, check.Fresh, check.OneFeed} {
		if tally := result.Promises[wrong.String()]; wrong != promise && tally.Violations > 0 {
			t.Fatalf("seed %d has a wrong picture, which the known bug does not excuse: %v", s.Seed, tally.Examples)
		}
	}
	if tally := result.Promises[promise.String()]; tally.Violations+tally.Stricter > 0 {
		t.Fatalf("%v broke on seed %d: %v", promise, s.Seed, tally.Examples)
	}
}

// The scenario is pinned on its own seed, where it holds by luck.
func TestFaultsOverTCPKeepThePromisesOnAnySeed(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	if testkit.KnownBug(t, `seed \d+ broke`) {
		return
	}
	for seed := uint64(1); seed <= 20; seed++ {
		s := testkit.Must(scenario.Load(filepath.Join(root, "only-tcp-faults.yaml"), scenario.Options{Seed: &seed}))
		if broken := testkit.Must(sweep.Judge(t.Context(), s, nil)).Broken(); len(broken) > 0 {
			t.Fatalf("seed %d broke %v", seed, broken)
		}
	}
}

// About one seed in twenty-five broke, so it takes many more than twenty to be sure of one.
func TestLinksNearAnEdgeKeepTheirLayerOnAnySeed(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	for seed := uint64(15); seed < 215; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := testkit.Must(scenario.Load(filepath.Join(root, "regressions/near-an-edge.yaml"), scenario.Options{Seed: &seed}))
			if tally := testkit.Must(sweep.Judge(t.Context(), s, nil)).Promises[check.RightLayer.String()]; tally.Violations > 0 {
				t.Fatalf("seed %d kept a viewer on a wrong layer: %v", seed, tally.Examples)
			}
		})
	}
}
