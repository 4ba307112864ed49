package sim_test

import (
	"fmt"
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/scenario"
)

func runEdge(t *testing.T, s *scenario.Scenario) placed {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes some seconds")
	}
	p := runPlaced(t, s)
	for _, broken := range p.Broken() {
		t.Errorf("%s broke: %v", broken, p.Promises[broken.String()].Examples)
	}
	return p
}

func edgeScenario(t *testing.T, name string, seed uint64) *scenario.Scenario {
	s, err := scenario.Load("../../scenarios/edges/"+name+".yaml", scenario.Options{Seed: &seed})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAnOfficeBehindAnEdgeHasTheTopLayerOnOneCopy(t *testing.T) {
	s := edgeScenario(t, "office-edge-nat", 1)
	p := runEdge(t, s)
	if rate := p.Bytes.BetweenRegions.Over(s.Duration); p.AllTime.TopLayer < 0.97 || rate >= 100*units.Mbps {
		t.Errorf("%.1f%% of all time on the top layer, on %v", 100*p.AllTime.TopLayer, rate)
	}
}

func TestAVesselHasTheTopLayerAboardAndTheMiddleOneAshore(t *testing.T) {
	for seed := uint64(1); seed <= 3; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			p := runEdge(t, edgeScenario(t, "vessel-edge-nat", seed))
			if aboard, ashore := p.Groups["aboard"], p.Groups["ashore"]; aboard.AllTime.TopLayer < 0.99 || ashore.AllTime.Kbps < 1150 || ashore.Frozen.Mean >= 0.01 {
				t.Errorf("aboard %+v; ashore %+v, frozen %+v", aboard.AllTime, ashore.AllTime, ashore.Frozen)
			}
		})
	}
}

// bothWays has cameras on each side of an edge's link watched on the other. Relays 4 and 5 are the edge's.
const bothWays = `
duration: 45s
backbone: {delay: 2ms}
zones:
  - {name: eu/a, relays: 2}
  - {name: eu/b, relays: 2}
  - {name: ship/in, relays: 2, behind: satellite, inbound: false}
links:
  satellite: {capacity: 40Mbps, delay: 25ms, queue: {size: 200ms}, reverse: {capacity: 8Mbps, queue: {size: 200ms}}, outages: [%s]}
  deck: {capacity: 30Mbps, delay: 3ms}
  home: {capacity: 20Mbps, delay: 15ms}
cameras:
  - {name: crawler, in: ship/in, count: 4, path: [deck]}
  - {name: quay, in: eu, count: 4, path: [home]}
viewers:
  - {name: aboard, in: ship/in, count: 8, path: [deck], watch: {cameras: crawler}}
  - {name: ashore, in: eu, count: 8, path: [home], watch: {cameras: crawler}}
  - {name: bridge, in: ship/in, count: 8, path: [deck], watch: {cameras: quay}}
faults: [%s]
%s`

func TestAnEdgeKeepsEveryPromiseThroughFaults(t *testing.T) {
	const eachDies = "{at: 12s, do: kill, relay: 4, for: 5s}, {at: 28s, do: kill, relay: 5, for: 5s}"
	for name, tc := range map[string]struct {
		outages, faults, more string
		unfeltAboard          bool
	}{
		"each of its relays dies":     {faults: eachDies},
		"on several loops":            {faults: eachDies, more: "relay_loops: 3"},
		"each pauses":                 {faults: "{at: 12s, do: pause, relay: 4, for: 5s}, {at: 28s, do: pause, relay: 5, for: 1s}"},
		"each is unplugged":           {faults: "{at: 12s, do: isolate, relay: 4, from: all, for: 8s}, {at: 30s, do: isolate, relay: 5, from: all, for: 1s}"},
		"each loses all other relays": {faults: "{at: 12s, do: isolate, relay: 4, from: cluster, for: 8s}, {at: 30s, do: isolate, relay: 5, from: cluster, for: 8s}"},
		"each drains":                 {faults: "{at: 12s, do: drain, relay: 4, for: 8s}, {at: 30s, do: drain, relay: 5, for: 8s}", unfeltAboard: true},
		"the cluster's zones fail":    {faults: "{at: 12s, do: kill, zone: eu/a, for: 5s}, {at: 32s, do: pause, zone: eu/b, for: 5s}", unfeltAboard: true},
		"the cluster's relays drain":  {faults: "{at: 12s, do: drain, relay: 0, for: 8s}, {at: 30s, do: drain, relay: 2}", unfeltAboard: true},
		"the link goes":               {outages: "{at: 12s, for: 1500ms}, {at: 20s, for: 12s}", unfeltAboard: true},
	} {
		t.Run(name, func(t *testing.T) {
			p := runEdge(t, parse(t, fmt.Sprintf(bothWays, tc.outages, tc.faults, tc.more)))
			if aboard := p.Groups["aboard"].AllTime; tc.unfeltAboard && (aboard.NoPicture > 0 || aboard.TopLayer < 0.99) {
				t.Errorf("those who watch its own cameras had %+v", aboard)
			}
		})
	}
}
