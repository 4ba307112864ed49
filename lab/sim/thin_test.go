package sim_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sweep"
)

// goodOnSeeds requires a least share of good picture, in the mean of a scenario's first seeds.
func goodOnSeeds(t *testing.T, file string, seeds uint64, least float64) {
	good := 0.0
	for seed := range seeds {
		s := load(file, scenario.Options{Seed: new(1 + seed)})
		good += testkit.Must(sweep.Judge(t.Context(), s, nil)).GoodPicture.Mean / float64(seeds)
	}
	if good < least {
		t.Errorf("%s: the picture is good for only %.1f%% of the time", file, 100*good)
	}
}

func TestRepairsDoNotKeepAThinLinkOverflowing(t *testing.T) {
	wholeScenarios(t)
	goodOnSeeds(t, "testdata/crowds-and-edges/thin-office.yaml", 10, 0.995)
	goodOnSeeds(t, "testdata/open/join-on-a-thin-link.yaml", 20, 0.98)
}

func TestChanceLossOnAThinLinkDoesNotPassForAnOverflow(t *testing.T) {
	wholeScenarios(t)
	goodOnSeeds(t, "testdata/thin-and-lossy.yaml", 6, 0.985)
}

// On about one seed in ten, a ramp freezes one viewer for just over 0.2 s.
func TestARampFreezesNobodyInAThinOfficeOnAnySeed(t *testing.T) {
	if wholeScenarios(t); !testkit.KnownBug(t, "base_flows broke on seed") {
		holdsOnSeeds(t, "testdata/crowds-and-edges/thin-office.yaml", check.BaseFlows, 1, 220)
	}
}
