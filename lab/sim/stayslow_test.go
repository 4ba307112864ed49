package sim_test

import (
	"testing"

	"github.com/steadycast/steadycast/lab/check"
)

func TestARouteThatGrowsBySmallStepsKeepsNobodyLow(t *testing.T) {
	wholeScenarios(t)
	holdsOnManySeeds(t, "testdata/route-grows-by-steps.yaml", check.RightLayer)
}

// The scenario is still open, on about one seed in twelve. Four of these broke once.
func TestAWayBackThatLosesReportsSeldomKeepsAnybodyLow(t *testing.T) {
	wholeScenarios(t)
	holdsOnManySeeds(t, "testdata/open/lossy-way-back.yaml", check.RightLayer)
}

// The scenario is still open, on about one seed in seventeen. Five of these or more broke once.
func TestACrowdSeldomOutlivesItsBottleneck(t *testing.T) {
	wholeScenarios(t)
	holdsOnManySeeds(t, "testdata/open/crowd-outlives-its-bottleneck.yaml", check.RightLayer)
}

// The scenario is still open, on about one seed in twenty.
func TestWhatAPolicersBucketLetsThroughIsNotRoomForAll(t *testing.T) {
	wholeScenarios(t)
	goodOnSeeds(t, "testdata/open/faster-crowd-on-a-policer.yaml", 8, 0.98)
}
