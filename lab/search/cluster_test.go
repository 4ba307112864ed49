package search

import (
	"runtime"
	"testing"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/sweep"
)

// missed is in how many of the schedules a promise is known to break. Both are
// about time, and journal/fault-search.md says why. Every other
// promise must hold in all: faults may never cost a right answer.
var missed = map[check.Promise]int{check.Failover: 1, check.BaseFlows: 2}

func TestThePromisesHoldUnderRandomFaults(t *testing.T) {
	seeds := make(sweep.Seeds, 24)
	if testing.Short() {
		seeds = seeds[:2]
	}
	for i := range seeds {
		seeds[i] = uint64(i + 1)
	}
	results, err := sweep.Each(seeds, runtime.GOMAXPROCS(0), func(seed uint64) (*check.Result, error) {
		s, err := Generate(seed, Scope{Cluster: true}).Scenario()
		if err != nil {
			return nil, err
		}
		return sweep.Judge(t.Context(), s, nil)
	})
	if err != nil {
		t.Fatal(err)
	}
	for promise := range check.Promises {
		broken := map[uint64]check.Violation{}
		for i, result := range results {
			if tally := result.Promises[promise.String()]; tally.Violations > 0 {
				broken[seeds[i]] = tally.Examples[0]
			}
		}
		if len(broken) > missed[promise] {
			t.Errorf("%v broke in %d schedules, where %d are known; by seed of steadycast search --cluster: %v", promise, len(broken), missed[promise], broken)
		}
	}
}
