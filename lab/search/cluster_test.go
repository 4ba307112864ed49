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

// missedStricter is in how many the stricter reading finds more. It may only shrink.
// Both are one freeze, which scenarios/known-misses.md explains.
var missedStricter = map[check.Promise]int{check.Failover: 1, check.BaseFlows: 1}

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
		broken, stricter := map[uint64]check.Violation{}, map[uint64]check.Violation{}
		for i, result := range results {
			tally := result.Promises[promise.String()]
			if tally.Violations > 0 {
				broken[seeds[i]] = tally.Examples[0]
			}
			if tally.Stricter > 0 {
				stricter[seeds[i]] = tally.Examples[len(tally.Examples)-1]
			}
		}
		if len(broken) > missed[promise] {
			t.Errorf("%v broke in %d schedules, where %d are known; by seed of steadycast search --cluster: %v", promise, len(broken), missed[promise], broken)
		}
		if len(stricter) > missedStricter[promise] {
			t.Errorf("read more strictly, %v broke in %d schedules, where %d are known: %v", promise, len(stricter), missedStricter[promise], stricter)
		}
	}
}
