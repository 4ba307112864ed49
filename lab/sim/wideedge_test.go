package sim_test

import (
	"os"
	"strings"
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

func TestManyMoreCamerasOfAnEdgeHaveTheirLayersWithinTenSeconds(t *testing.T) {
	if wholeScenarios(t); testkit.KnownBug(t, `had its layer after [12]\d s`) {
		return
	}
	text := string(testkit.Must(os.ReadFile("testdata/crowds-and-edges/many-cameras-on-a-wide-edge.yaml")))
	s := parse(t, strings.NewReplacer("count: 14", "count: 40", "count: 28", "count: 80", "delay: 15ms", "delay: 30ms").Replace(text))
	if last := testkit.Must(sweep.Judge(t.Context(), s, nil)).ToTarget.Max; last > 10_000 {
		t.Errorf("its last viewer had its layer after %.0f s", last/1000)
	}
}
