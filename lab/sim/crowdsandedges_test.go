package sim_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sweep"
)

// onThreeSeeds runs a scenario of testdata/crowds-and-edges, and requires a least share of good picture, and then the promises.
func onThreeSeeds(t *testing.T, name string, leastGood float64, promises ...check.Promise) {
	var results [3]*check.Result
	for i := range results {
		s := load("testdata/crowds-and-edges/"+name+".yaml", scenario.Options{Seed: new(uint64(i + 1))})
		if results[i] = testkit.Must(sweep.Judge(t.Context(), s, nil)); results[i].GoodPicture.Mean < leastGood {
			t.Fatalf("with seed %d the picture is good for only %.0f%% of the time", i+1, 100*results[i].GoodPicture.Mean)
		}
	}
	for i, result := range results {
		for _, promise := range promises {
			heldOnSeed(t, uint64(i+1), result, promise)
		}
	}
}

func wholeScenarios(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
}

func TestASlowViewerInAnOfficeKeepsToItsOwnLayer(t *testing.T) {
	wholeScenarios(t)
	onThreeSeeds(t, "slow-member", 0.95, check.Steady)
	onThreeSeeds(t, "thin-link-inside-a-crowd", 0.95, check.Steady, check.RightLayer)
}

// On these seeds the slow viewer stays in the crowd, with which it agrees for as long as it pads only for the base layer.
func TestAMemberThatKeepsLosingALayerMeetsItsOwnLimit(t *testing.T) {
	wholeScenarios(t)
	for _, seed := range []uint64{880003, 880048} {
		s := load("testdata/crowds-and-edges/slow-member.yaml", scenario.Options{Seed: &seed})
		heldOnSeed(t, seed, testkit.Must(sweep.Judge(t.Context(), s, nil)), check.Steady)
	}
}

// On these seeds the office's ramp makes a slow viewer suspect neighbours, while it only watches.
func TestALevelThatAViewerOnlyWatchedIsNotItsShare(t *testing.T) {
	wholeScenarios(t)
	for seed, promise := range map[uint64]check.Promise{820024: check.BaseFlows, 820042: check.RightLayer} {
		holdsOnce(t, "testdata/crowds-and-edges/slow-member.yaml", scenario.Options{Seed: &seed}, promise)
	}
}

func TestOneThinCameraTakesNoLayerFromAnEdge(t *testing.T) {
	wholeScenarios(t)
	onThreeSeeds(t, "one-thin-camera-caps-an-edge", 0.95, check.RightLayer)
}

func TestAFarViewerDoesNotKeepTryingALayerThatIsLate(t *testing.T) {
	wholeScenarios(t)
	onThreeSeeds(t, "far-retry", 0.4, check.BaseFlows)
}

func TestAnEdgesUnwatchedCamerasLeaveItsLinkToTheWatched(t *testing.T) {
	wholeScenarios(t)
	onThreeSeeds(t, "unwatched-cameras-fill-an-edge", 0.99, check.BaseFlows, check.RightLayer, check.Steady)
}

func TestAnEdgeTakesTheNearestWayToTheCluster(t *testing.T) {
	wholeScenarios(t)
	onThreeSeeds(t, "edge-pulls-the-long-way", 0.99, check.BaseFlows, check.RightLayer)
	onThreeSeeds(t, "edge-forwards-to-a-thin-member", 0.99, check.BaseFlows, check.RightLayer)
}

func TestAThinMembersPullsFromSeveralRelaysClimbInTurn(t *testing.T) {
	wholeScenarios(t)
	onThreeSeeds(t, "pulls-from-several-relays-flap", 0.8, check.Steady)
}

// A picture that is worse than leastGood is not the failure that is expected.
func TestCrowdsAndEdgesKeepTheirPromisesWithNoFault(t *testing.T) {
	wholeScenarios(t)
	for name, bug := range map[string]struct {
		promise   check.Promise
		leastGood float64
	}{
		"far-retry":                      {check.RightLayer, 0.4},
		"new-address":                    {check.BaseFlows, 0.95},
		"policer-no-address":             {check.BaseFlows, 0.8},
		"pulls-from-several-relays-flap": {check.RightLayer, 0.8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if testkit.KnownBug(t, bug.promise.String()+" broke on seed") {
				return
			}
			onThreeSeeds(t, name, bug.leastGood, bug.promise)
		})
	}
}

// On the first seed the slow viewers outvoted the one member with leftovers. On the second, one had only watched its first ramp.
func TestASlowViewerInACrowdNeverTriesItsShare(t *testing.T) {
	wholeScenarios(t)
	for _, seed := range []uint64{940006, 940016} {
		s := load("testdata/crowds-and-edges/thin-link-inside-a-crowd.yaml", scenario.Options{Seed: &seed})
		switch result := testkit.Must(sweep.Judge(t.Context(), s, nil)); {
		case result.GoodPicture.Mean < 0.99:
			t.Fatalf("the picture is good for only %.1f%% of the time", 100*result.GoodPicture.Mean)
		case result.Promises[check.RightLayer.String()].Broke():
			t.Fatal("it was given too high a layer")
		}
	}
}

// On this seed each camera's turn to climb begins just after another's probe.
func TestAnEdgeBesideAThinMemberHasItsTopLayersInTimeOnARareSeed(t *testing.T) {
	wholeScenarios(t)
	s := load("testdata/crowds-and-edges/edge-forwards-to-a-thin-member.yaml", scenario.Options{Seed: new(uint64(972013))})
	switch result := testkit.Must(sweep.Judge(t.Context(), s, nil)); {
	case result.GoodPicture.Mean < 0.8:
		t.Fatalf("the picture is good for only %.1f%% of the time", 100*result.GoodPicture.Mean)
	case result.Promises[check.RightLayer.String()].Broke():
		t.Fatal("some are a layer low after 30 s")
	}
}
