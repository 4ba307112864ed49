package sim_test

import (
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sweep"
)

// These scenarios are still open for a few of their viewers, so the tests count. Each limit is far from what chance gives, before the fix and after.

// seldomBreaks fails if, over some seeds, more than most breaches of failover say those words.
func seldomBreaks(t *testing.T, name string, seeds uint64, words string, most int) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	var found []string
	for seed := uint64(1); seed <= seeds; seed++ {
		s := testkit.Must(scenario.Load("testdata/open/"+name+".yaml", scenario.Options{Seed: &seed}))
		for _, e := range testkit.Must(sweep.Judge(t.Context(), s, nil)).Promises[check.Failover.String()].Examples {
			if strings.Contains(e.Saw, words) {
				found = append(found, e.Saw)
			}
		}
	}
	if len(found) > most {
		t.Errorf("%d viewers, where %d may: %q", len(found), most, found)
	}
}

func TestAFarViewerWhoseKeyframesJustMissStillFailsOverInTime(t *testing.T) {
	seldomBreaks(t, "far-failover", 12, "no lasting picture", 3)
}

func TestMostViewersFailOverInTimeThoughTheLinkFallsAsTheRelayDies(t *testing.T) {
	seldomBreaks(t, "failover-at-a-fall", 8, "no lasting picture", 16)
}

func TestADrainToAFarRelayFreezesFewFarViewers(t *testing.T) {
	seldomBreaks(t, "far-drain", 8, "froze", 4)
}

func TestADrainFreezesFewFarWebSockets(t *testing.T) {
	seldomBreaks(t, "far-websocket-drain", 20, "froze", 11)
}
