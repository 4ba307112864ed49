package sim_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sweep"
)

// stillOpen names the scenarios in testdata/open, each with the promise that a known bug breaks there.
var stillOpen = map[string]check.Promise{
	"beside-bbr":                       check.BaseFlows,
	"bystander-on-a-thin-link":         check.Failover,
	"camera-cut-after-a-dip":           check.Failover,
	"crowd-moves-without-nats":         check.NoLockstep,
	"crowd-outlives-its-bottleneck":    check.RightLayer,
	"crowd-on-a-starved-relay":         check.BaseFlows,
	"edge-beside-a-thin-member":        check.RightLayer,
	"full-relay-on-a-busy-host":        check.RightLayer,
	"zone-lost-on-slow-hosts":          check.Failover,
	"eight-with-no-address":            check.Steady,
	"failover-at-a-fall":               check.Failover,
	"far-and-dark":                     check.BaseFlows,
	"far-beside-steady-traffic":        check.BaseFlows,
	"far-camera-after-a-flood":         check.BaseFlows,
	"far-drain":                        check.RightLayer,
	"far-failover":                     check.Failover,
	"far-join":                         check.BaseFlows,
	"far-new-address":                  check.BaseFlows,
	"far-websocket-drain":              check.Failover,
	"far-websocket-with-rare-loss":     check.RightLayer,
	"far-websockets-with-room-for-all": check.RightLayer,
	"faster-crowd-on-a-policer":        check.RightLayer,
	"few-at-one-address":               check.RightLayer,
	"jittery-route-grows":              check.RightLayer,
	"join-on-a-thin-link":              check.BaseFlows,
	"just-under-the-base-layer":        check.Steady,
	"large-keyframes":                  check.RightLayer,
	"lossy-route-grows":                check.RightLayer,
	"lossy-tcp":                        check.BaseFlows,
	"lossy-way-back":                   check.RightLayer,
	"narrow-with-no-address":           check.BaseFlows,
	"no-address-grows":                 check.RightLayer,
	"policer-on-a-lossy-websocket":     check.RightLayer,
	"policer-widens-with-no-address":   check.RightLayer,
	"redial-collapse":                  check.BaseFlows,
	"restart-in-a-crowd":               check.RightLayer,
	"site-grows-after-a-failover":      check.RightLayer,
	"slow-vans":                        check.BaseFlows,
	"starved-relay":                    check.BaseFlows,
	"steep-fall":                       check.BaseFlows,
	"still-and-fast-policed":           check.RightLayer,
	"region-split-on-a-lossy-way":      check.Failover,
	"thin-way-back":                    check.BaseFlows,
	"websocket-on-a-thin-policer":      check.RightLayer,
	"websocket-slow-after-a-dip":       check.RightLayer,
	"websockets-share-a-short-queue":   check.BaseFlows,
}

// A bug is not mended until its scenario holds on its own seed and on 220 more, so luck can hardly turn this red.
func TestThePromisesHoldWhereABugIsKnown(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	if files := testkit.Must(filepath.Glob("testdata/open/*.yaml")); len(files) != len(stillOpen) {
		t.Errorf("testdata/open has %d scenarios, and stillOpen names %d", len(files), len(stillOpen))
	}
	for _, name := range slices.Sorted(maps.Keys(stillOpen)) {
		file := "testdata/open/" + name + ".yaml"
		for _, variant := range variants(file) {
			t.Run(name+variant, func(t *testing.T) {
				t.Parallel()
				promise := stillOpen[name]
				if testkit.KnownBug(t, promise.String()+" broke on seed") {
					return
				}
				holdsOnSeeds(t, file+variant, promise, 221, lastSeed[name])
				holdsBeyondLuck(t, file+variant, promise)
			})
		}
	}
}

// lastSeed is for a bug that shows on about one seed in two hundred, which 220 would often miss.
var lastSeed = map[string]uint64{"few-at-one-address": 1200}

// These were open, and are pinned now. One seed would not show that their bugs had come back.
func TestThePromisesHoldWhereABugWasMended(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	for name, promise := range map[string]check.Promise{
		"crowd-beside-a-cut-off-relay":   check.BaseFlows,
		"crowd-doubles-without-nats":     check.Steady,
		"crowd-grows-without-nats":       check.NoLockstep,
		"crowd-shrinks-without-nats":     check.NoLockstep,
		"crowd-thins-without-nats":       check.RightLayer,
		"crowd-widens-without-nats":      check.RightLayer,
		"crowd-with-no-address":          check.Steady,
		"latecomers-with-no-address":     check.RightLayer,
		"fair-queue-widens-without-nats": check.RightLayer,
		"failover-after-a-dip":           check.Failover,
		"paused-over-tcp":                check.Fresh,
		"policer-after-a-failover":       check.RightLayer,
		"policer-slow-climb":             check.RightLayer,
		"site-grows-without-nats":        check.RightLayer,
		"crowd-grows-fast-without-nats":  check.NoLockstep,
		"site-grows-and-nats-returns":    check.NoLockstep,
		"site-regrows-after-a-failover":  check.RightLayer,
		"site-shrinks-and-nats-returns":  check.RightLayer,
		"still-and-fast":                 check.RightLayer,
		"thin-backbone":                  check.RightLayer,
		"very-fast-layer":                check.RightLayer,
		"websocket-at-a-fall":            check.BaseFlows,
		"websocket-on-a-policer":         check.RightLayer,
		"websocket-on-a-short-queue":     check.RightLayer,
	} {
		file := "regressions/" + name + ".yaml"
		for _, variant := range pinnedVariants(file) {
			if name+variant == "site-grows-without-nats"+twin { // which has a test of its own
				continue
			}
			t.Run(name+variant, func(t *testing.T) {
				t.Parallel()
				holdsOnManySeeds(t, filepath.Join(root, file)+variant, promise)
			})
		}
	}
}

// Both are still open, for a few viewers who are late to their layer.
func TestNobodyStaysLowForLongWhereABugWasPartlyMended(t *testing.T) {
	wholeScenarios(t)
	for _, name := range []string{"crowd-outlives-its-bottleneck", "lossy-way-back"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const seeds, leastGood = 4, 0.99
			good := 0.0
			for seed := range uint64(seeds) {
				s := load("testdata/open/"+name+".yaml", scenario.Options{Seed: new(1 + seed)})
				good += testkit.Must(sweep.Judge(t.Context(), s, nil)).GoodPicture.Mean / seeds
			}
			if good < leastGood {
				t.Errorf("the picture is good for only %.1f%% of the time", 100*good)
			}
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

// The scenario is still open on other seeds, on which the link is overfilled for some seconds. On these it was for so long that a restart met it.
func TestACrowdBehindAFairQueueRestartsOnLayersThatFit(t *testing.T) {
	wholeScenarios(t)
	for _, seed := range []uint64{900052, 900053, 900060, 7040} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := testkit.Must(sweep.Judge(t.Context(), load("testdata/open/restart-in-a-crowd.yaml", scenario.Options{Seed: &seed}), nil))
			heldOnSeed(t, seed, result, check.SafeRestart)
			heldOnSeed(t, seed, result, check.RightLayer)
		})
	}
}

// The scenario is also pinned on seeds 1 to 20.
func TestNewcomersAtASiteHaveTheirShareInTimeWithoutNATSOnAnySeed(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	holdsOnSeeds(t, filepath.Join(root, "regressions", "site-grows-without-nats.yaml"), check.RightLayer, 41, 100)
}

// holdsOnManySeeds runs a scenario on its own seed and on twenty more.
func holdsOnManySeeds(t *testing.T, file string, promise check.Promise) {
	holdsOnce(t, file, scenario.Options{}, promise)
	holdsOnTwentySeeds(t, file, promise)
}

// holdsBeyondLuck goes on to 200 more, for a bug that is rare. The first breach ends it.
func holdsBeyondLuck(t *testing.T, file string, promise check.Promise) {
	holdsOnManySeeds(t, file, promise)
	holdsOnSeeds(t, file, promise, 21, 220)
}

func holdsOnTwentySeeds(t *testing.T, file string, promise check.Promise) {
	holdsOnSeeds(t, file, promise, 1, 20)
}

// holdsOnSeeds judges them in order. The longer none breaks, the more it runs at once.
func holdsOnSeeds(t *testing.T, file string, promise check.Promise, first, last uint64) {
	for next := first; next <= last; {
		wave := min(1+(next-first)/2, uint64(runtime.GOMAXPROCS(0)), last+1-next)
		results := make([]*check.Result, wave)
		var runs sync.WaitGroup
		for i := range wave {
			runs.Go(func() {
				results[i] = testkit.Must(sweep.Judge(t.Context(), load(file, scenario.Options{Seed: new(next + i)}), nil))
			})
		}
		runs.Wait()
		for _, result := range results {
			heldOnSeed(t, next, result, promise)
			next++
		}
	}
}

func holdsOnce(t *testing.T, file string, o scenario.Options, promise check.Promise) {
	s := load(file, o)
	heldOnSeed(t, s.Seed, testkit.Must(sweep.Judge(t.Context(), s, nil)), promise)
}

func heldOnSeed(t *testing.T, seed uint64, result *check.Result, promise check.Promise) {
	for _, wrong := range []check.Promise{check.Decodable, check.Fresh, check.OneFeed} {
		if tally := result.Promises[wrong.String()]; wrong != promise && tally.Violations > 0 {
			t.Fatalf("seed %d has a wrong picture, which the known bug does not excuse: %v", seed, tally.Examples)
		}
	}
	if tally := result.Promises[promise.String()]; tally.Broke() {
		if times, most := tally.Violations+tally.Stricter, worstKnown[result.Scenario]; times > most {
			t.Fatalf("seed %d of %s breaks %v %d times, where worstKnown allows %d: %v", seed, result.Scenario, promise, times, most, tally.Examples)
		}
		t.Fatalf("%v broke on seed %d: %v", promise, seed, tally.Examples)
	}
}

func TestFaultsOverTCPKeepThePromisesOnAnySeed(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	for seed := uint64(1); seed <= 20; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := testkit.Must(scenario.Load(filepath.Join(root, "only-tcp-faults.yaml"), scenario.Options{Seed: &seed}))
			if broken := testkit.Must(sweep.Judge(t.Context(), s, nil)).Broken(); len(broken) > 0 {
				t.Fatalf("seed %d broke %v", seed, broken)
			}
		})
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

// It is steady on any seed. The seeds that broke these come first, so that the test is short while they do.
func TestACrowdWithNoAddressKeepsItsOtherPromisesOnAnySeed(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	for promise, seeds := range map[check.Promise][]uint64{check.NoLockstep: {7, 13}, check.RightLayer: {18}} {
		t.Run(promise.String(), func(t *testing.T) {
			t.Parallel()
			if testkit.KnownBug(t, promise.String()+" broke on seed") {
				return
			}
			for seed := range uint64(300) {
				seeds = append(seeds, seed+1)
			}
			for _, seed := range seeds {
				holdsOnce(t, filepath.Join(root, "regressions/crowd-with-no-address.yaml"), scenario.Options{Seed: &seed}, promise)
			}
		})
	}
}

// The picture was that good before WebSockets were sounded for policers and paced for short queues.
func TestChanceLossCostsWebSocketsNoMoreThanItDid(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	for draw := range uint64(21) {
		t.Run(fmt.Sprint(draw), func(t *testing.T) {
			t.Parallel()
			chanceLossCostsNoMore(t, draw)
		})
	}
}

func chanceLossCostsNoMore(t *testing.T, draw uint64) {
	const seeds, was = 6, 0.95
	var good float64
	for seed := uint64(1); seed <= seeds; seed++ {
		s := testkit.Must(scenario.Parse("chance.yaml", []byte(`
duration: 60s
links:
  up: {capacity: 20Mbps, delay: 15ms}
  v: {capacity: [2Mbps, 10Mbps], delay: [10ms, 40ms], loss: {rate: 1%}}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 12, path: [v], watch: {cameras: cam}, carrier: websocket}
`), scenario.Options{Seed: &seed}))
		good += testkit.Must(sweep.Judge(t.Context(), s.Redrawn(draw), nil)).GoodPicture.Mean / seeds
	}
	if good < was {
		t.Fatalf("draw %d: the picture is good for %.1f%% of the time, and was for %.0f%%", draw, 100*good, 100*was)
	}
}

// About one seed in ten broke.
func TestACrowdBehindAFairQueueTakesTurnsOnAnySeed(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	holdsBeyondLuck(t, filepath.Join(root, "regressions/crowd-on-a-fair-queue.yaml"), check.NoLockstep)
}

// About one seed in forty broke, the first two among them.
func TestNobodyInACrowdWithNoAddressTakesTooMuchOnAnySeed(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	seeds := []uint64{7184, 7250}
	for seed := uint64(21); seed <= 220; seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			holdsOnce(t, filepath.Join(root, "regressions/latecomers-with-no-address.yaml"), scenario.Options{Seed: &seed}, check.RightLayer)
		})
	}
}
