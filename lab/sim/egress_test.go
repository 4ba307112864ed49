package sim_test

import (
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/sim"
)

// topFleet has 16 viewers on the top layer. They take about 60% of the egress of two relays of 48 Mbps.
const topFleet = `
backbone: {delay: 1ms}
links: {wide: {capacity: 50Mbps, delay: [5ms, 20ms]}}
cameras: [{name: cam, count: 16, path: [wide], declares_layers: true}]
viewers: [{name: all, count: 16, path: [wide], watch: {cameras: cam}, join: {at: 1s, over: 8s}}]
`

// topRegions is topFleet with a relay in each, and two more viewers who come after the fault.
const topRegions = `
zones: [{name: eu/a}, {name: us/a}]
backbone: {delay: 1ms}
links: {wide: {capacity: 50Mbps, delay: [5ms, 20ms]}}
cameras:
  - {name: east, in: eu, count: 8, path: [wide], declares_layers: true}
  - {name: west, in: us, count: 8, path: [wide], declares_layers: true}
viewers:
  - {name: east, in: eu, count: 8, path: [wide], watch: {cameras: east}, join: {at: 1s, over: 8s}}
  - {name: west, in: us, count: 8, path: [wide], watch: {cameras: west}, join: {at: 1s, over: 8s}}
  - {name: late, in: us, count: 2, path: [wide], watch: {cameras: east}, join: {at: 30s}}
`

func TestAStatedEgressLeavesNobodyDarkWhoseRelayHasGone(t *testing.T) {
	t.Parallel()
	const limit = 48 * units.Mbps
	for name, text := range map[string]string{
		"drained":              "relays: 2" + topFleet + "faults: [{at: 20s, do: drain, relay: 0}]",
		"cut from its clients": "relays: 2" + topFleet + "faults: [{at: 20s, do: isolate, relay: 0, from: viewers}, {at: 20s, do: isolate, relay: 0, from: cameras}]",
		"with its region":      topRegions + "faults: [{at: 20s, do: kill, relay: 0}]",
	} {
		t.Run(name, func(t *testing.T) {
			g := runGrey(t, 48, text, sim.Options{Egress: map[int]units.Bitrate{0: limit, 1: limit}})
			if had := g.relay(greyAt-1, 0).Viewers; had < 5 {
				t.Fatalf("the relay had only %d viewers", had)
			}
			for i, v := range g.at[g.seconds].Viewers {
				if v.Frozen || v.Frames == 0 || i < 16 && g.thawed[i] > (greyAt+3)*time.Second {
					t.Errorf("viewer %d is frozen: %t, and last thawed at %v: %v", i, v.Frozen, g.thawed[i], v.Refusal)
				}
			}
			if sent := g.relay(g.seconds, 1).Egress; sent > limit {
				t.Errorf("the other relay sends %v", sent)
			}
		})
	}
}

func TestAViewerWhoHopsKeepsItsSeatUnderAStatedEgress(t *testing.T) { hopUnder(t, 72*units.Mbps) }

func hopUnder(t *testing.T, limit units.Bitrate) {
	hopping := strings.Replace(topFleet, "over: 8s}}]", "over: 1s}, hop_every: 30s}]", 1)
	g := runGrey(t, 40, "relays: 1"+hopping, sim.Options{Egress: map[int]units.Bitrate{0: limit}})
	if r := g.relay(11, 0); r.Egress < limit.Times(0.77) {
		t.Fatalf("at first it sends only %v, to %d viewers", r.Egress, r.Viewers)
	}
	for second := 12; second <= g.seconds; second++ {
		for i, v := range g.at[second].Viewers {
			if v.Frames > 0 && v.Frames == g.at[second-2].Viewers[i].Frames {
				t.Errorf("at %d s viewer %d has had no picture for 2 s: %v", second, i, v.Refusal)
			}
		}
	}
}

func TestARelayThatHasLoweredLayersForItsEgressPassesNoSeatOn(t *testing.T) {
	churn := strings.Replace(topFleet, "over: 8s}}]", "over: 0s}, leave: {at: 15s, over: 16s}}, {name: next, count: 16, path: [wide], watch: {cameras: cam}, join: {at: 15s, over: 1s}}]", 1)
	g := runGrey(t, 30, "relays: 1"+churn, sim.Options{Egress: map[int]units.Bitrate{0: 56 * units.Mbps}})
	fewest := 16
	for second := 15; second <= g.seconds; second++ {
		fewest = min(fewest, g.relay(second, 0).Viewers)
	}
	if before := g.relay(14, 0).Viewers; before != 16 || fewest > 12 { // who fit on the top layer
		t.Errorf("it had %d viewers, and never fewer than %d", before, fewest)
	}
}

func TestAViewerWhoHopsKeepsItsSeatWhileLayersAreLoweredForTheEgress(t *testing.T) {
	if testkit.KnownBug(t, "no picture for 2 s.*full") {
		return
	}
	hopUnder(t, 56*units.Mbps)
}

func TestAStatedEgressLimitsWhatOtherRelaysPull(t *testing.T) {
	if testkit.KnownBug(t, "it sends .* under a limit") {
		return
	}
	const limit = 12 * units.Mbps
	g := runGrey(t, 30, `
zones: [{name: eu/a}, {name: us/a}]
backbone: {delay: 1ms}
links: {wide: {capacity: 50Mbps, delay: [5ms, 20ms]}}
cameras: [{name: east, in: eu, count: 8, path: [wide], declares_layers: true}]
viewers: [{name: west, in: us, count: 8, path: [wide], watch: {cameras: east}, join: {at: 1s, over: 4s}}]
`, sim.Options{Egress: map[int]units.Bitrate{0: limit}})
	if sent := g.relay(g.seconds, 0).Egress; sent > limit {
		t.Errorf("it sends %v under a limit of %v", sent, limit)
	}
}
