package sim_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sweep"
)

func TestAWebSocketThatLosesPacketsKeepsItsPicture(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	const seeds = 3
	for _, tc := range []struct {
		file, group         string
		mostDark, leastKbps float64
	}{
		{"tcp-loss", "*", 0.005, 2500},
		{"tcp-rough", "loss1-rtt200", 0.02, 290},
		{"tcp-rough", "loss2-rtt200", 0.02, 290},
	} {
		t.Run(tc.file+" "+tc.group, func(t *testing.T) {
			t.Parallel()
			var dark, kbps float64
			for seed := uint64(1); seed <= seeds; seed++ {
				s := load("testdata/"+tc.file+".yaml", scenario.Options{Seed: &seed, Only: []string{tc.group}})
				result := testkit.Must(sweep.Judge(t.Context(), s, nil))
				dark, kbps = dark+result.AllTime.NoPicture/seeds, kbps+float64(result.AllTime.Kbps)/seeds
				for _, wrong := range []check.Promise{check.Decodable, check.Fresh, check.OneFeed} {
					if tally := result.Promises[wrong.String()]; tally.Broke() {
						t.Errorf("seed %d has a wrong picture: %v", seed, tally.Examples)
					}
				}
			}
			if dark > tc.mostDark || kbps < tc.leastKbps {
				t.Errorf("no picture for %.2f%% of all time, at %.0f kbps; want at most %.1f%%, and %.0f", 100*dark, kbps, 100*tc.mostDark, tc.leastKbps)
			}
		})
	}
}

// About one seed in a hundred broke.
func TestAWebSocketSeesAFallThatShrinksItsWindowOnAnySeed(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	holdsBeyondLuck(t, root+"/regressions/websocket-fall-unseen.yaml", check.BaseFlows)
}

// A fault that breaks one seed in a hundred would not show in the twenty of TestFaultsOverTCPKeepThePromisesOnAnySeed.
func TestAWebSocketNearAnEdgeIsBackOnItsLayerAfterAFaultOnAnySeed(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	holdsOnSeeds(t, root+"/only-tcp-faults.yaml", check.Failover, 452, 751)
}
