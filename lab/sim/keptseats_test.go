package sim_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sweep"
)

// lateFailovers counts the breaches of that promise on the first few seeds.
func lateFailovers(t *testing.T, seeds uint64, text string) (late int64, slowestMs float64) {
	for seed := uint64(1); seed <= seeds; seed++ {
		s := testkit.Must(scenario.Parse("failover.yaml", []byte(text), scenario.Options{Seed: &seed}))
		result := testkit.Must(sweep.Judge(t.Context(), s, nil))
		heldOnSeed(t, seed, result, check.OneFeed)
		late, slowestMs = late+result.Promises[check.Failover.String()].Violations, max(slowestMs, result.Failover.Max)
	}
	return late, slowestMs
}

// Twenty-two are let in, and sixteen seats outlive the kill.
func TestNobodyIsAdmittedWhoCouldNotFailOver(t *testing.T) {
	if wholeScenarios(t); testkit.KnownBug(t, "found no seat") {
		return
	}
	switch late, _ := lateFailovers(t, 1, `
duration: 45s
relays: 3
relay_capacity: 8
links: {home: {capacity: 2Mbps, delay: 15ms}}
cameras: [{name: cam, count: 6, path: [home], layers: [200kbps]}]
viewers:
  - {name: early, count: 12, path: [home], watch: {cameras: cam}, join: {at: 0s, over: 10s}}
  - {name: late, count: 10, path: [home], watch: {cameras: cam}, join: {at: 15s, over: 10s}}
faults: [{at: 32s, do: kill, relay: busiest}]
`); {
	case late > 6:
		t.Fatalf("%d were late, which is worse than is known", late)
	case late > 0:
		t.Fatalf("%d found no seat", late)
	}
}

func TestAFailoverToARelayThatReadsReportsLateIsInTime(t *testing.T) {
	wholeScenarios(t)
	switch late, slowestMs := lateFailovers(t, 3, `
duration: 30s
relays: 2
links: {home: {capacity: 2Mbps, delay: 58ms}}
cameras: [{name: cam, count: 3, layers: [300kbps]}]
viewers: [{name: van, count: 9, path: [home], watch: {cameras: cam}}]
faults:
  - {at: 15s, for: 5s, do: isolate, from: viewers, direction: outbound, relay: 0}
  - {at: 15.45s, for: 4s, do: slow_feedback, lag: 390ms, relay: 1}
`); {
	case slowestMs > 6000:
		t.Fatalf("%.0f ms is worse than is known", slowestMs)
	case late > 0:
		t.Fatalf("%d leases kept lapsing, for up to %.0f ms", late, slowestMs)
	}
}
