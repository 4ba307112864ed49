package sim_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/sim"
)

func judgeOnPaths(t *testing.T, seed uint64, text string, o sim.Options) *check.Result {
	t.Helper()
	s := parse(t, fmt.Sprintf("seed: %d\n%s", seed, text))
	checker := check.New(s)
	if err := sim.Run(t.Context(), s, checker, o); err != nil {
		t.Fatal(err)
	}
	r := checker.Finish()
	for _, name := range []string{"decodable", "fresh", "one_feed", "safe_restart"} {
		if p := r.Promises[name]; p.Violations > 0 {
			t.Errorf("seed %d: %s broke: %v", seed, name, p.Examples)
		}
	}
	return r
}

func TestEveryPromiseHoldsWhileOneOfTwoPathsFails(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	text := string(testkit.Must(os.ReadFile("../../scenarios/cellular/two-paths.yaml")))
	for seed := uint64(1); seed <= 2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := judgeOnPaths(t, seed, text, sim.Options{})
			for _, p := range r.Broken() {
				t.Errorf("%v broke: %v", p, r.Promises[p.String()].Examples)
			}
		})
	}
}

const twoCellular = `
duration: 120s
links:
  wire: {capacity: 20Mbps, delay: 15ms}
  one: {trace: %q, delay: 25ms, queue: {size: 500ms}}
  other: {trace: %q, delay: 40ms, queue: {size: 500ms}}
cameras:
  - {name: drone, count: 4, declares_layers: true, %s}
viewers:
  - {name: crew, count: 4, watch: {cameras: drone}, %s}
`

func TestASecondModemTakesAwayMostOfTheTimeWithNoPicture(t *testing.T) {
	const wire, one, two = "path: [wire]", "path: [one]", "paths: [[one], [other]]"
	for name, ways := range map[string][4]any{"drone": {one, wire, two, wire}, "van": {wire, one, wire, two}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var dark, kbps [2]float64
			for seed := uint64(1); seed <= 2; seed++ {
				first, second := cellularTrace(t, seed), cellularTrace(t, seed+10)
				for i := range dark {
					r := judgeOnPaths(t, seed, fmt.Sprintf(twoCellular, first, second, ways[2*i], ways[2*i+1]), sim.Options{})
					dark[i], kbps[i] = dark[i]+r.AllTime.NoPicture/2, kbps[i]+r.AllTime.Kbps/2
				}
			}
			if t.Logf("no picture %.4f, at %.0f kbps", dark, kbps); dark[1] > dark[0]/3 || kbps[1] < kbps[0] {
				t.Error("want under a third of the time with no picture, at no lower a rate")
			}
		})
	}
}

// roughPaths has queues of seconds that deliver old messages, both paths dead at once, and every fault of a relay.
const roughPaths = `
duration: 90s
relays: 3
relay_loops: 2
links:
  desk: {capacity: 30Mbps, delay: 15ms}
  flaky: {capacity: 3Mbps, delay: 10ms, jitter: 8ms, loss: {rate: 2%, burst: 3}, outages: [{at: 9s, for: 3s}, {at: 20s, for: 300ms}, {at: 29s, for: 8s}, {at: 50s, for: 2s}, {at: 69s, for: 10s}]}
  deep: {capacity: 3Mbps, delay: 70ms, queue: {kind: droptail, size: 3s}, steps: [{at: 15s, capacity: 100kbps}, {at: 22s, capacity: 5Mbps}, {at: 59s, capacity: 200kbps}, {at: 64s, capacity: 5Mbps}], outages: [{at: 51s, for: 3s}]}
cameras:
  - {name: cam, count: 4, paths: [[flaky], [deep]], clock: {offset: 90s, drift_ppm: 100}}
viewers:
  - {name: desk, count: 4, path: [desk], watch: {cameras: cam}}
  - {name: van, count: 4, paths: [[flaky], [deep]], rebind_every: 13s, clock: {offset: -40s, drift_ppm: -100}, watch: {cameras: cam}}
  - {name: hopping, count: 2, paths: [[flaky], [deep], [desk]], metered: true, watch: {cameras: cam}, hop_every: 10s}
faults:
  - {at: 10s, do: kill, relay: busiest, for: 5s}
  - {at: 20s, do: pause, relay: busiest, for: 3s}
  - {at: 30s, do: isolate, relay: busiest, for: 5s}
  - {at: 60s, do: pause, relay: busiest, for: 700ms}
  - {at: 70s, do: drain, relay: busiest}
`

func TestTwoRoughPathsGiveNoWrongFrameAndNoSecondFeed(t *testing.T) {
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			// Each path is symmetric, but a round trip over two of them is not.
			if r := judgeOnPaths(t, seed, roughPaths, sim.Options{Asymmetry: 1}); r.AllTime.NoPicture > 0.25 {
				t.Errorf("there was no picture for %.2f of the time", r.AllTime.NoPicture)
			}
		})
	}
}
