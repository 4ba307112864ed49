package drill

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/awake"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

// captures gives what cameras made to a second Sink too.
type captures struct {
	record.Sink
	also record.Sink
}

func (c captures) Capture(e record.Capture) {
	c.Sink.Capture(e)
	c.also.Capture(e)
}

func TestViewersOutliveAZoneThatIsKilledPausedOrCutOff(t *testing.T) { outliveZones(t, false) }

func TestCrowdsOutliveAZoneThatIsKilledPausedOrCutOff(t *testing.T) { outliveZones(t, true) }

func outliveZones(t *testing.T, crowds bool) {
	if err := awake.Keep(t.Context(), awake.Allowed()...); err != nil {
		t.Log("timings may suffer:", err)
	}
	s := testkit.Must(scenario.Load("testdata/zone-lost.yaml", scenario.Options{}))
	checker, cameras := check.New(s), check.New(s)
	seen := &witness{Sink: captures{checker, cameras}}
	timing, err := Run(t.Context(), s, seen, Options{Command: asRelay, Logs: t.ArtifactDir(), Progress: t.Output(), Crowds: crowds})
	if err != nil {
		t.Fatal(err)
	}
	result := checker.Finish()
	t.Logf("%v; failovers took %+v ms", timing, result.Failover)

	for _, f := range s.Faults {
		before, after, hit := seen.servers(f.At-time.Second, f.At), seen.servers(f.At+time.Second, f.At+4*time.Second), 0
		for viewer, relay := range before {
			if s.ZoneOf(relay).Name != f.Zone {
				continue
			}
			hit++
			if now, ok := after[viewer]; !ok || s.ZoneOf(now).Name == f.Zone {
				t.Errorf("viewer %d did not leave %s after its %s", viewer, f.Zone, f.Do)
			}
		}
		if hit == 0 {
			t.Errorf("the %s of %s hit nobody", f.Do, f.Zone)
		}
	}
	// A slow machine may cost time, but never a right answer. KeyframeBudget counts both keyframes,
	// which are judged on any machine, and the very freezes of bystanders that Failover does.
	if made := cameras.Finish().Promises[check.KeyframeBudget.String()]; made.Checked == 0 || made.Broke() {
		t.Errorf("keyframes: %+v", made)
	}
	for _, p := range []check.Promise{check.Decodable, check.OneFeed, check.SafeRestart, check.KeyframeBudget, check.Fresh, check.Failover} {
		t.Run(p.String(), func(t *testing.T) {
			switch tally := result.Promises[p.String()]; {
			case tally.Checked > 0 && tally.Violations == 0:
			case (p == check.Fresh || p == check.Failover || p == check.KeyframeBudget) && timing.excuses(tally, seen):
				testkit.Unjudged(t, fmt.Sprintf("%+v, but %v", tally, timing))
			default:
				t.Errorf("%+v", tally)
			}
		})
	}
}
