package sim_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sweep"
)

// The second scenario has only links like the one that breaks the first, so that other luck does not hide the bug.
func TestAWebSocketThatOnlyJustFitsALayerHasItInTimeAfterAFailover(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	if t.Parallel(); testkit.KnownBug(t, "was on layer 1, with layer 2 its target") {
		return
	}
	holdsOnce(t, root+"/only-tcp-faults.yaml", scenario.Options{Seed: new(uint64(452))}, check.Failover)
	holdsBeyondLuck(t, "testdata/websocket-near-an-edge.yaml", check.Failover)
}

func TestAFallOnALossyLinkCostsSubflowsNoMoreThanOneConnection(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	if t.Parallel(); testkit.KnownBug(t, "on subflows, and") {
		return
	}
	const seeds = 12
	dark := func(oneConnection bool) (mean float64) {
		for seed := uint64(1); seed <= seeds; seed++ {
			s := load("testdata/tcp-lossy-fall.yaml", scenario.Options{Seed: &seed})
			for i := range s.Viewers {
				s.Viewers[i].OneConnection = oneConnection
			}
			mean += testkit.Must(sweep.Judge(t.Context(), s, nil)).AllTime.NoPicture / seeds
		}
		return mean
	}
	if one, several := dark(true), dark(false); several > one {
		t.Errorf("no picture for %.1f%% of all time on subflows, and %.1f%% on one connection", 100*several, 100*one)
	}
}
