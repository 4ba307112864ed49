package sim

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/vtime"
)

const onLoops = `
name: loops
duration: 45s
relays: 3
relay_loops: 4
backbone: {delay: 3ms}
links:
  up: {capacity: 8Mbps, delay: 15ms}
  home: {capacity: [1Mbps, 8Mbps], delay: [10ms, 40ms]}
  lodge: {shared: true, capacity: 14Mbps, delay: 15ms, queue: {kind: droptail, size: 150ms}}
cameras: [{name: cam, count: 2, path: [up]}]
`

const atHome = "viewers: [{name: home, count: 30, path: [home], watch: {cameras: cam}, join: {at: 0s, over: 2s}%s}]\n"

// runOnLoops runs a scenario, and has meddle called at 33 s. It fails unless feeds were on several loops of some relay by then.
func runOnLoops(t *testing.T, seed uint64, text string, meddle func(*crew)) *check.Result {
	plan := testkit.Must(scenario.Parse("loops.yaml", []byte(onLoops+text), scenario.Options{Seed: &seed})).Redrawn(testkit.Must(Salt()))
	checker := check.New(plan)
	m := &sim{
		scenario: plan, sink: checker, window: longestNotice, world: vtime.NewWorld(relaysStart, 1), stocks: newStocks(1),
		byAddress: map[session.Address]*relay{}, cameras: map[string]int{},
	}
	m.populate()
	s := &story{sim: m}
	s.until(33 * time.Second)
	var busiest *crew
	most := 0
	for _, r := range m.relays {
		c, feeding := r.machine.(*crew), map[*loop]bool{}
		for _, v := range r.process.Viewers() {
			feeding[c.carrier(v.Session)] = true
		}
		if len(feeding) > most {
			busiest, most = c, len(feeding)
		}
	}
	if most < 2 {
		t.Fatal("no relay feeds viewers from several loops")
	}
	meddle(busiest)
	s.until(plan.Duration)
	return checker.Finish()
}

func TestThePromisesHoldOnSeveralLoops(t *testing.T) {
	fault := func(do string) string {
		return fmt.Sprintf(atHome, "") + "faults: [{at: 35s, relay: busiest, do: " + do + "}]"
	}
	for name, text := range map[string]string{
		"a kill":              fault("kill"),
		"a pause":             fault("pause, for: 3s"),
		"a short pause":       fault("pause, for: 400ms"),
		"a cut from viewers":  fault("isolate, from: viewers, direction: inbound, for: 4s"),
		"a drain":             fault("drain"),
		"changes of address":  fmt.Sprintf(atHome, ", rebind_every: 20s"),
		"WebSockets":          fmt.Sprintf(atHome, ", carrier: websocket"),
		"a crowd on one link": "viewers: [{name: guest, count: 8, path: [lodge], watch: {cameras: cam}}]",
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, "/", seed+1), func(t *testing.T) {
				if t.Parallel(); testing.Short() && (seed > 0 || name != "a drain") {
					t.Skip("one is enough for the race detector")
				}
				verdict := runOnLoops(t, seed+1, text, func(*crew) {})
				for _, promise := range verdict.Broken() {
					t.Errorf("%v broke: %v", promise, verdict.Promises[promise.String()].Examples)
				}
			})
		}
	}
}

func TestASnapshotCountsTheViewersOfEveryLoop(t *testing.T) {
	t.Parallel()
	runOnLoops(t, 1, fmt.Sprintf(atHome, ""), func(c *crew) {
		fed, counted := map[string]int{}, map[string]int{}
		for _, v := range c.loops[0].relay.Viewers() {
			fed[v.Camera]++
		}
		for _, camera := range c.loops[0].relay.Snapshot(c.host.now()).Sources {
			for _, viewers := range camera.Viewers {
				if viewers > 0 {
					counted[camera.Name] += viewers
				}
			}
		}
		if !maps.Equal(fed, counted) {
			t.Errorf("it feeds %v, and counts %v", fed, counted)
		}
	})
}

// The relay's other loops go on answering for it, so only the stalled loop's own leases keep its viewers from having two feeds.
func TestALeaseHoldsWhileOneLoopStandsStill(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take seconds")
	}
	for stalled := range 3 {
		for _, stall := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
			t.Run(fmt.Sprint(stalled, "/", stall), func(t *testing.T) {
				t.Parallel()
				verdict := runOnLoops(t, 1, fmt.Sprintf(atHome, ""), func(c *crew) { c.loops[stalled].stalled = c.host.Now() + stall })
				for _, promise := range []check.Promise{check.OneFeed, check.Fresh, check.Decodable} {
					if tally := verdict.Promises[promise.String()]; tally.Checked == 0 && stall > time.Second || tally.Violations+tally.Stricter > 0 {
						t.Errorf("%v: %+v", promise, tally)
					}
				}
			})
		}
	}
}

// Its Pings to its peers wait meanwhile. One that took itself for cut off would send its cameras away.
func TestARelayWhoseSharedWorkStandsStillIsNotCutOff(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take seconds")
	}
	t.Parallel()
	runOnLoops(t, 1, fmt.Sprintf(atHome, ""), func(c *crew) {
		c.taken = c.host.Now() + 500*time.Millisecond
		c.loops[2].stalled, c.loops[2].inCall = c.taken, c.taken
		for after := time.Duration(0); after < time.Second; after += time.Millisecond {
			c.host.After(after, func() {
				if c.loops[0].relay.Load().CutOff && !t.Failed() {
					t.Errorf("it is cut off, %v after the loop stopped", after)
				}
			})
		}
	})
}
