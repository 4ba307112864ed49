package sim_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/health"
	"github.com/steadycast/steadycast/lab/sim"
)

// sixRelays is two in each zone, with twice greyFleet's viewers.
var sixRelays = strings.ReplaceAll(greyZones, "}", ", relays: 2}") + "relay_capacity: 64" + strings.NewReplacer(
	"count: 6, path: [up]", "count: 12, path: [up]", "count: 15, path: [up]", "count: 36, path: [up]",
	"count: 9,", "count: 18,", "count: 15, path: [for", "count: 30, path: [for", "count: 12, path: [for", "count: 24, path: [for", "count: 60", "count: 120",
).Replace(greyFleet)

// Every relay's network carries its own viewers, but not a lost zone's too, and nobody has told it so.
func TestRelaysThatLosePacketsUnderALostZonesLoadDoNotEmptyThemselvesOntoEachOther(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]string{"shaped": "42Mbps, queue: 10ms", "policed": "38Mbps"} {
		t.Run(name, func(t *testing.T) {
			faults := "faults: [{at: 20s, do: degrade, relay: random, count: 6, egress: " + limit + "}, {at: 20s, do: kill, zone: eu/c, for: 20s}]"
			g := runGrey(t, 56, sixRelays+faults, sim.Options{})
			if impaired := g.impaired(); len(impaired) > 0 {
				t.Errorf("%v were impaired", impaired)
			}
			full := 0
			for i := range 4 {
				during, after := g.relay(38, i), g.relay(56, i)
				if during.Health.Suspicion() != health.Load {
					continue
				}
				// Once the zone is back, it takes what they carried for it.
				if full++; after.Viewers >= during.Viewers || after.Viewers < g.relay(greyAt, i).Viewers-2 {
					t.Errorf("relay %d had %d viewers, then %d, and now has %d", i, g.relay(greyAt, i).Viewers, during.Viewers, after.Viewers)
				}
			}
			if full < 2 {
				t.Errorf("only %d survivors called themselves full", full)
			}
		})
	}
}

func TestRelaysThatKnowTheirLimitLowerLayersForALostZonesViewers(t *testing.T) {
	const limit = 42 * units.Mbps
	o := sim.Options{Egress: map[int]units.Bitrate{0: limit, 1: limit, 2: limit, 3: limit, 4: limit, 5: limit}}
	g := runGrey(t, 36, sixRelays+"faults: [{at: 20s, do: degrade, relay: random, count: 6, egress: 42Mbps, queue: 10ms}, {at: 20s, do: kill, zone: eu/c}]", o)
	for second := greyAt + 8; second <= g.seconds; second++ {
		for i, v := range g.at[second].Viewers {
			if v.Frames == g.at[second-1].Viewers[i].Frames {
				t.Errorf("at %d s viewer %d has no picture: %v", second, i, v.Refusal)
			}
		}
		for _, r := range g.at[second].Relays {
			if r.Egress > limit {
				t.Errorf("at %d s %s sends %v", second, r.Address, r.Egress)
			}
		}
	}
}

func TestClientsLeaveABadRelayThatCarriesALostZonesViewers(t *testing.T) {
	roomy := strings.Replace(sixRelays, "relay_capacity: 64", "relay_capacity: 80", 1)
	g := runGrey(t, 44, roomy+degrade("loss: 10%")+"  - {at: 12s, do: kill, zone: eu/c}", sim.Options{})
	if before, now := g.relay(11, bad).Viewers, g.relay(greyAt, bad).Viewers; now < before+5 {
		t.Fatalf("the bad relay had %d viewers before the zone was lost, and %d after", before, now)
	}
	g.allGoodAgain()
	g.emptied(health.PacketLoss)
}

// A policer drops none of the Pings between relays, and its viewers all seem to share one link.
func TestAPolicedRelayIsNotTakenForACrowdsLink(t *testing.T) {
	text := string(testkit.Must(os.ReadFile(filepath.Join(root, "zones/zone-lost-at-peak.yaml"))))
	g := runGrey(t, 36, strings.NewReplacer("duration: 40s", "", "at: 24s, do: kill,", "at: 20s, do: degrade, from: viewers, egress: 45Mbps,").Replace(text), sim.Options{})
	if r := g.relay(greyAt+6, bad); r.Health.Impairment() == "" {
		t.Errorf("after 6 s the policed relay says %+v", r.Health)
	}
	g.allGoodAgain()
	g.emptied(health.PacketLoss)
}

// While the relays are starved, they take the cameras' keyframes late. That says nothing of the cameras.
func TestLayersAreBackWithinTenSecondsOfAStarvation(t *testing.T) {
	text := string(testkit.Must(os.ReadFile(filepath.Join(root, "zones/zone-lost-at-peak.yaml"))))
	starved := strings.NewReplacer("duration: 40s", "", "relay_cpu: 32%", "relay_cpu: 50%", "at: 24s, do: kill, zone: eu/c", "at: 20s, do: degrade, zone: eu, cpu: 12%, for: 8s")
	g := runGrey(t, 38, starved.Replace(text), sim.Options{})
	if during, after := g.spoilt(27), g.spoilt(38); len(during) < 100 || len(after) > 0 {
		t.Errorf("%d viewers were low or frozen during it, and %v are 10 s after", len(during), after)
	}
}
