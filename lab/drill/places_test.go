package drill

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
)

func TestARegionIsFarAndIsSplitOffAndDies(t *testing.T) {
	s := testkit.Must(scenario.Load("testdata/zones.yaml", scenario.Options{}))
	checker := check.New(s)
	seen := &witness{Sink: checker}
	if _, err := Run(t.Context(), s, seen, Options{Command: asRelay, Logs: t.ArtifactDir(), Progress: t.Output()}); err != nil {
		t.Fatal(err)
	}
	result := checker.Finish()
	if len(seen.faults) != 3 || len(result.Faults) != 3 {
		t.Fatalf("the record has %v, and the checker made %v of it; want a split, its end, and one kill of two relays", seen.faults, result.Faults)
	}
	if far := result.Groups["far"]; far.Latency.P50 < 30 || far.Bytes.BetweenRegions == 0 {
		t.Errorf("frames reached the far region in %v ms, and %d bytes crossed", far.Latency.P50, far.Bytes.BetweenRegions)
	}
	split, kill := result.Faults[0], result.Faults[2]
	for viewer := range seen.servers(split.From+time.Second, split.To) {
		if s.Viewers[viewer].Group == "far" {
			t.Errorf("viewer %d had a picture across the split", viewer)
		}
	}
	after := seen.servers(kill.From+time.Second, s.Duration)
	for viewer := range s.Viewers {
		if relay, served := after[viewer]; !served || relay != 0 {
			t.Errorf("viewer %d had no picture from the region that was left", viewer)
		}
	}
	for _, p := range []check.Promise{check.Decodable, check.OneFeed} {
		if tally := result.Promises[p.String()]; tally.Broke() {
			t.Errorf("%s broke: %v", p, tally.Examples)
		}
	}
}
