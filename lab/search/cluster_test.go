package search

import (
	"fmt"
	"testing"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/sweep"
)

// Faults may cost time, and in some of these plans they cost more than is
// promised (journal/fault-search.md). They may never cost a right answer.
func TestNoScheduleOfFaultsShowsAWrongFrame(t *testing.T) {
	seeds := uint64(24)
	if testing.Short() {
		seeds = 2
	}
	for seed := uint64(1); seed <= seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := Generate(seed, Scope{Cluster: true})
			s, err := p.Scenario()
			if err != nil {
				t.Fatal(err)
			}
			result, err := sweep.Judge(t.Context(), s, nil)
			if err != nil {
				t.Fatal(err)
			}
			for _, promise := range []check.Promise{check.Decodable, check.Fresh, check.OneFeed, check.SafeRestart, check.Steady, check.NoPhantom} {
				if tally := result.Promises[promise.String()]; tally.Violations > 0 {
					t.Errorf("%v broke at %v, in\n%v", promise, tally.Examples[0], p)
				}
			}
		})
	}
}
