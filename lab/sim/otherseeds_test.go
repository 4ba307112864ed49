package sim_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sweep"
)

func TestAnEdgeWhoseLinkThinsKeepsItsLayersOnAnySeed(t *testing.T) {
	if wholeScenarios(t); testkit.KnownBug(t, "right_layer broke on seed") {
		return
	}
	holdsOnSeeds(t, filepath.Join(root, "edges/office-edge-thin.yaml"), check.RightLayer, 2, 60)
}

func TestTwoModemsThatFadeTogetherKeepTheBaseLayerFlowing(t *testing.T) {
	traces, wanted := os.LookupEnv("STEADYCAST_TRACES")
	if !wanted {
		t.Skip("make test-long runs this")
	}
	if wholeScenarios(t); testkit.KnownBug(t, "base_flows broke on seed") {
		return
	}
	for seed := uint64(2); seed <= 20; seed++ {
		s := load(filepath.Join(root, "cellular/two-modems-drone.yaml"), scenario.Options{Seed: &seed, Traces: traces})
		heldOnSeed(t, seed, testkit.Must(sweep.Judge(t.Context(), s, nil)), check.BaseFlows)
	}
}
