package sim_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sweep"
)

// keeps holds one promise on the first seeds of a scenario whose faults are bound to break others.
func keeps(t *testing.T, promise check.Promise, file string, seeds uint64) {
	t.Helper()
	for seed := uint64(1); seed <= seeds; seed++ {
		s := testkit.Must(scenario.Load("testdata/"+file, scenario.Options{Seed: &seed}))
		tally := testkit.Must(sweep.Judge(t.Context(), s, nil)).Promises[promise.String()]
		if tally.Checked == 0 {
			t.Fatalf("seed %d did not put %v to the test", seed, promise)
		} else if tally.Violations+tally.Stricter > 0 {
			t.Fatalf("%v broke on seed %d: %v", promise, seed, tally.Examples)
		}
	}
}

func TestOneRelaySendsToAWebSocketThatChangesItsAddress(t *testing.T) {
	t.Parallel()
	keeps(t, check.OneFeed, "websocket-new-address.yaml", 5)
}

func TestARestartAfterALongAbsenceSuitsTheLinkAsItIs(t *testing.T) {
	t.Parallel()
	keeps(t, check.SafeRestart, "restart-after-a-blind-fall.yaml", 5)
}

func TestNoFrameIsLateWhenTwoClocksAreSlewedApart(t *testing.T) {
	t.Parallel()
	keeps(t, check.Fresh, "clocks-part.yaml", 2)
}

func TestTCPSendsNoFrameForTheFirstTimePastItsDeadline(t *testing.T) {
	t.Parallel()
	keeps(t, check.Fresh, "stale-in-the-kernel.yaml", 3)
	keeps(t, check.Fresh, "stale-on-one-connection.yaml", 3)
}
