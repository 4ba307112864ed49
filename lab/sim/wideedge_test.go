package sim_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sweep"
)

func TestTheCamerasOfAnEdgeWithAWideLinkDoNotClimbOneAtATime(t *testing.T) {
	wholeScenarios(t)
	for seed := uint64(1); seed <= 3; seed++ {
		s := load("testdata/crowds-and-edges/many-cameras-on-a-wide-edge.yaml", scenario.Options{Seed: &seed})
		if result := testkit.Must(sweep.Judge(t.Context(), s, nil)); len(result.Broken()) > 0 || result.ToTarget.Max > 12_000 {
			t.Errorf("seed %d broke %v, and its last viewer had its layer after %.0f ms", seed, result.Broken(), result.ToTarget.Max)
		}
	}
}
