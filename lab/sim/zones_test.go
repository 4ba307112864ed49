package sim_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sim"
)

// placed is a run, and where everybody was in each second of it.
type placed struct {
	*testing.T
	*check.Result
	at    map[int]sim.Census
	zones map[session.Address]scenario.Place
}

func runPlaced(t *testing.T, s *scenario.Scenario) placed { return runPlacedWith(t, s, sim.Options{}) }

func runPlacedWith(t *testing.T, s *scenario.Scenario, o sim.Options) placed {
	p, checker := placed{T: t, at: map[int]sim.Census{}, zones: map[session.Address]scenario.Place{}}, check.New(s)
	for i := range s.Relays {
		p.zones[session.Address(scenario.RelayURL(i))] = s.ZoneOf(i).Name
	}
	o.Workers, o.Census = 1, func(c sim.Census) { p.at[int(c.At/time.Second)] = c }
	if err := sim.Run(t.Context(), s, checker, o); err != nil {
		t.Fatal(err)
	}
	p.Result = checker.Finish()
	return p
}

// place runs a scenario on two seeds, in which every promise must hold, and has each run looked at.
func place(t *testing.T, text string, look func(placed)) { placeWith(t, sim.Options{}, text, look) }

func placeWith(t *testing.T, o sim.Options, text string, look func(placed)) {
	for seed := 1; seed <= 2; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			if t.Parallel(); testing.Short() {
				t.Skip("it takes some seconds")
			}
			s := parse(t, fmt.Sprint("seed: ", seed, "\nbackbone: {delay: 2ms}\nlinks: {line: {capacity: 5Mbps, delay: [5ms, 30ms]}}", text))
			p := runPlacedWith(t, s, o)
			for _, broken := range p.Broken() {
				t.Errorf("%s broke: %v", broken, p.Promises[broken.String()].Examples)
			}
			look(p)
		})
	}
}

func (p placed) allStandByInAnotherZone(second int) {
	p.Helper()
	apart := func(who string, i int, active, standby session.Address) {
		if a, b := p.zones[active], p.zones[standby]; a == b || a.Region() != b.Region() {
			p.Fatalf("at %d s %s %d is in %q, and stands by in %q", second, who, i, a, b)
		}
	}
	for i, v := range p.at[second].Viewers {
		apart("viewer", i, v.Relay, v.Standby)
	}
	for i, c := range p.at[second].Cameras {
		apart("camera", i, c.Relay, c.Standby)
	}
}

func (p placed) camerasAreIn(region scenario.Place, second int) {
	p.Helper()
	for i, c := range p.at[second].Cameras {
		if zone := p.zones[c.Relay]; zone.Region() != region {
			p.Errorf("at %d s camera %d is in %q, not in %s", second, i, zone, region)
		}
	}
}

// unevenness returns how far the load of any relay is from the mean.
func (p placed) unevenness(second int) (most float64) {
	var viewers, seats float64
	for _, r := range p.at[second].Relays {
		viewers, seats = viewers+float64(r.Viewers), seats+float64(r.Capacity)
	}
	for _, r := range p.at[second].Relays {
		most = max(most, math.Abs(float64(r.Viewers)/float64(r.Capacity)-viewers/seats))
	}
	return most
}

func (p placed) moves(second int) (n int64) {
	for _, r := range p.at[second].Relays {
		n += r.Counts.Moves + r.Counts.MovesGivenUp
	}
	return n
}

const threeZones = `
relay_capacity: 30
zones: [{name: eu/a, relays: 2}, {name: eu/b, relays: 2}, {name: eu/c, relays: 2}]
cameras: [{name: cam, count: 20, path: [line], layers: [60kbps]}]
viewers: [{name: v, count: 90, path: [line], watch: {cameras: cam, zipf: 0.5}}]`

func TestAZoneIsLostWithHalfOfAllSeatsTaken(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "pause", "isolate", "drain"} {
		t.Run(fault, func(t *testing.T) {
			place(t, threeZones+"\nduration: 24s\nfaults: [{at: 9s, do: "+fault+", zone: eu/a}]", func(p placed) {
				p.allStandByInAnotherZone(8)
				if p.Failover.Count == 0 && fault != "drain" {
					p.Error("the fault hit nobody")
				}
				p.allStandByInAnotherZone(18)
			})
		})
	}
}

// The region is back at 24 s, and the cameras move only after 15 s of calm. That leaves them 16 s.
func TestCamerasLeaveTheirRegionOnlyWhileItIsDown(t *testing.T) {
	t.Parallel()
	place(t, `
duration: 55s
zones: [{name: eu/a}, {name: eu/b}, {name: us/a}, {name: us/b}, {name: ap/a}, {name: ap/b}]
distances: [{between: [eu, us], delay: 40ms}, {between: [us, ap], delay: 70ms}, {between: [eu, ap], delay: 100ms}]
cameras: [{name: cam, in: eu, count: 8, path: [line], layers: [60kbps]}]
viewers:
  - {name: near, in: eu, count: 16, path: [line], watch: {cameras: cam}}
  - {name: far, in: us, count: 8, path: [line], watch: {cameras: cam}}
faults: [{at: 10s, do: kill, zone: eu, for: 14s}, {at: 20s, do: kill, zone: us/a}]`, func(p placed) {
		p.camerasAreIn("eu", 9)
		p.allStandByInAnotherZone(9)
		p.camerasAreIn("us", 13)
		p.camerasAreIn("eu", 55)
		p.allStandByInAnotherZone(55)
	})
}

func TestLoadEvensOutAmongNewAndUnequalRelaysAndThenRests(t *testing.T) {
	t.Parallel()
	place(t, `
duration: 80s
zones: [{name: eu/old, relays: 3, relay_capacity: 40}, {name: eu/new, relay_capacity: 120, from: 8s}]
cameras: [{name: cam, count: 30, path: [line], layers: [60kbps]}]
viewers: [{name: v, count: 100, path: [line], watch: {cameras: cam, zipf: 0.5}}]`, func(p placed) {
		if before, after := p.unevenness(10), p.unevenness(60); before < 0.3 || after > 0.15 {
			p.Errorf("loads were %.2f from the mean, and then %.2f", before, after)
		}
		if p.Frozen.Mean > 0 || p.moves(80) > p.moves(65) {
			p.Errorf("%v of the time was frozen; %d moves, and then %d", p.Frozen.Mean, p.moves(65), p.moves(80))
		}
		p.allStandByInAnotherZone(80)
	})
}

func TestViewersReturnToTheirCamerasAfterAllRelaysRestart(t *testing.T) {
	t.Parallel()
	place(t, threeZones+"\nduration: 50s\nfaults: [{at: 9s, do: kill, zone: eu, for: 1s}]", func(p placed) {
		pulls := func(second int) (n int) {
			for _, r := range p.at[second].Relays {
				for _, source := range r.Sources {
					n += source.Pulls
				}
			}
			return n
		}
		if pulls(15) < 25 || pulls(50) > 90*15/100 {
			p.Errorf("there were %d pulls, and then %d", pulls(15), pulls(50))
		}
	})
}

// The new relay's first moves begin at about 21 s.
func TestEitherEndOfAMoveMayFail(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill, zone: eu/new", "pause, zone: eu/new, for: 2s", "isolate, zone: eu/new", "kill, relay: 0", "pause, relay: 0, for: 2s"} {
		for at := 21 * time.Second; at < 25*time.Second; at += 1300 * time.Millisecond {
			t.Run(fmt.Sprint(fault, " at ", at), func(t *testing.T) {
				t.Parallel()
				place(t, fmt.Sprintf(`
duration: 33s
relay_capacity: 24
zones: [{name: eu/a}, {name: eu/b}, {name: eu/new, from: 5s}]
cameras: [{name: cam, count: 6, path: [line], layers: [60kbps]}]
viewers: [{name: v, count: 20, path: [line], watch: {cameras: cam}, join: {over: 2s}}]
faults: [{at: %v, do: %s}]`, at, fault), func(p placed) {
					if !p.anyMove() && at > 23*time.Second {
						p.Error("nothing had moved")
					}
				})
			})
		}
	}
}

func (p placed) anyMove() bool {
	for second := range p.at {
		if p.moves(second) > 0 {
			return true
		}
	}
	return false
}

func TestACrowdsOffersAndStandbysAreSpread(t *testing.T) {
	t.Parallel()
	place(t, `
duration: 12s
zones: [{name: eu/a, relays: 8}, {name: eu/b, relays: 8}, {name: eu/c, relays: 8}]
cameras: [{name: cam, path: [line], layers: [40kbps], fps: 15}]
viewers: [{name: v, count: 1500, path: [line], watch: {cameras: cam}, join: {at: 2s, over: 1500ms}}]
faults: [{at: 7s, do: kill, relay: "camera:cam-0"}]`, func(p placed) {
		p.allStandByInAnotherZone(7)
		p.noRelayHasOver300OffersASecond()
	})
}

func TestACrowdIsSpreadWithoutZonesToo(t *testing.T) {
	t.Parallel()
	place(t, `
duration: 12s
relays: 24
one_name: true
cameras: [{name: cam, path: [line], layers: [40kbps], fps: 15}]
viewers: [{name: v, count: 1500, path: [line], watch: {cameras: cam}, join: {at: 2s, over: 1500ms}}]
faults: [{at: 7s, do: kill, relay: "camera:cam-0"}]`, placed.noRelayHasOver300OffersASecond)
}

func TestACrowdThatIsGivenOneListOfRelaysIsSpread(t *testing.T) {
	if wholeScenarios(t); testkit.KnownBug(t, `had [3-9]\d\d offers in second`) {
		return
	}
	p := runPlaced(t, parse(t, `
duration: 6s
relays: 12
links: {line: {capacity: 5Mbps, delay: [5ms, 30ms]}}
cameras: [{name: cam, path: [line], layers: [40kbps], fps: 15}]
viewers: [{name: v, count: 500, path: [line], watch: {cameras: cam}, join: {at: 2s, over: 800ms}}]`))
	if broken := p.Broken(); len(broken) > 0 {
		t.Fatalf("it broke %v", broken)
	}
	p.noRelayHasOver300OffersASecond()
}

func (p placed) noRelayHasOver300OffersASecond() {
	last := map[session.Address]int64{}
	for second := range len(p.at) + 1 {
		for _, r := range p.at[second].Relays {
			offers := r.Counts.Admitted + r.Counts.Redirected + r.Counts.Refused
			if offers-last[r.Address] > 300 {
				p.Errorf("%s had %d offers in second %d", r.Address, offers-last[r.Address], second)
			}
			last[r.Address] = offers
		}
	}
}

// shipped runs a scenario of scenarios/zones, in which only the known misses may break.
func shipped(t *testing.T, name string) placed {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes minutes")
	}
	p := runPlaced(t, load(root+"/zones/"+name, scenario.Options{}))
	for _, complaint := range complaints("zones/"+name, p.Promises, knownMisses(t)) {
		t.Error(complaint)
	}
	return p
}

func TestAThirdOfEighteenRelaysGoesDark(t *testing.T) {
	p := shipped(t, "zone-dark.yaml")
	if p.allStandByInAnotherZone(50); p.Failover.Count < 200 {
		t.Errorf("only %d viewers were hit", p.Failover.Count)
	}
}

func TestARegionIsLostAndComesBack(t *testing.T) { shipped(t, "region-dies.yaml") }

func TestRegionsAreFarApartOnLossyLinks(t *testing.T) { shipped(t, "regions-lossy.yaml") }

func TestLocalViewersOfThreeRegionsHaveTheTopLayer(t *testing.T) {
	p := shipped(t, "regions.yaml")
	for _, name := range []string{"local_eu", "local_us", "local_ap"} {
		if g := p.Groups[name]; g.AllTime.TopLayer < 0.995 || !g.Held() || p.AllTime.NeverServed > 0 {
			t.Errorf("%s was on the top layer for %.4f of the time, and broke %v; %d were never served", name, g.AllTime.TopLayer, g.Broken(), p.AllTime.NeverServed)
		}
	}
}

func TestNobodyStandsByInTheirOwnZoneWhileAnotherHasASeat(t *testing.T) {
	t.Parallel()
	for _, zone := range []string{"eu/a", "eu/b", "eu/c"} {
		for _, cameras := range []int{5, 8, 11} {
			t.Run(fmt.Sprint(zone, " with ", cameras), func(t *testing.T) {
				place(t, fmt.Sprintf(`
duration: 24s
relay_capacity: 8
zones: [{name: eu/a, relays: 2}, {name: eu/b, relays: 2}, {name: eu/c, relays: 2}]
cameras: [{name: cam, count: %d, path: [line], layers: [60kbps]}]
viewers: [{name: v, count: 29, path: [line], watch: {cameras: cam}}]
faults: [{at: 9s, do: kill, zone: %s}]`, cameras, zone), func(p placed) {
					free, all := map[scenario.Place]int{}, 0
					for _, r := range p.at[24].Relays {
						free[p.zones[r.Address]] += r.Capacity - r.Viewers
						all += r.Capacity - r.Viewers
					}
					for i, v := range p.at[24].Viewers {
						if own := p.zones[v.Relay]; all > free[own] && (v.Standby == "" || p.zones[v.Standby] == own) {
							p.Errorf("viewer %d in %s stands by in %q, with %d seats free elsewhere", i, own, p.zones[v.Standby], all-free[own])
						}
					}
				})
			})
		}
	}
}

func TestStandbysLeaveTheirOwnZoneOnceALostOneIsBack(t *testing.T) {
	t.Parallel()
	for _, zone := range []string{"eu/a", "eu/b", "eu/c"} {
		for _, cameras := range []int{5, 8} {
			t.Run(fmt.Sprint(zone, " with ", cameras), func(t *testing.T) {
				place(t, fmt.Sprintf(`
duration: 65s
relay_capacity: 8
zones: [{name: eu/a, relays: 2}, {name: eu/b, relays: 2}, {name: eu/c, relays: 2}]
cameras: [{name: cam, count: %d, path: [line], layers: [60kbps]}]
viewers: [{name: v, count: 29, path: [line], watch: {cameras: cam}}]
faults: [{at: 9s, do: isolate, zone: %s, for: 16s}]`, cameras, zone), func(p placed) {
					exposed := map[int]int{} // for how many seconds; a move within a zone accounts for up to ten
					for second := 40; second <= 65; second++ {
						for i, v := range p.at[second].Viewers {
							if exposed[i]++; p.zones[v.Standby] != p.zones[v.Relay] {
								exposed[i] = 0
							} else if exposed[i] == 15 {
								p.Errorf("at %d s viewer %d has stood by in its own zone for 15 s", second, i)
							}
						}
					}
				})
			})
		}
	}
}

// Two zones of 16 seats are left for 32 viewers.
func TestViewersStandByInAnotherZoneThoughItIsFull(t *testing.T) {
	t.Parallel()
	place(t, `
duration: 24s
relay_capacity: 8
zones: [{name: eu/a, relays: 2}, {name: eu/b, relays: 2}, {name: eu/c, relays: 2}]
cameras: [{name: cam, count: 8, path: [line], layers: [60kbps]}]
viewers: [{name: v, count: 32, path: [line], watch: {cameras: cam}, join: {over: 3s}}]
faults: [{at: 9s, do: kill, zone: eu/a}]`, func(p placed) { p.allStandByInAnotherZone(24) })
}

// unpromised returns how many standbys the relays have no seat for.
func (p placed) unpromised(second int) (n int) {
	for _, r := range p.at[second].Relays {
		n += max(0, -r.Room)
	}
	return n
}

func TestStandbysGoToAZoneThatIsBackBeforeAnyViewerIsMoved(t *testing.T) {
	t.Parallel()
	place(t, threeZones+"\nduration: 34s\nfaults: [{at: 9s, do: kill, zone: eu/a, for: 11s}]", func(p placed) {
		if before, after := p.unpromised(19), p.unpromised(34); before < 40 || after > before/2 {
			p.Errorf("%d standbys had no seat, and 14 s after the zone's return %d", before, after)
		}
	})
}

// This is zones/unequal.yaml at a sixth of its size, on links that lose nothing, so that no freeze is excused.
func TestSmallRelaysTakeOverFromALargeOneAndAreEvenedOutUnfrozen(t *testing.T) {
	t.Parallel()
	place(t, `
duration: 80s
zones: [{name: eu/large, relays: 3, relay_capacity: 50}, {name: eu/small, relays: 5, relay_capacity: 18}]
cameras: [{name: cam, count: 24, path: [line], layers: [60kbps, 200kbps]}]
viewers: [{name: v, count: 120, path: [line], watch: {cameras: cam, zipf: 0.8}, join: {over: 5s}}]
faults: [{at: 12s, do: kill, relay: busiest}]`, func(p placed) {
		if before, after := p.unevenness(20), p.unevenness(80); before <= 0.15 || after > 0.15 {
			p.Errorf("loads were %.2f from the mean, and then %.2f", before, after)
		}
	})
}

// This is zones/fleet-zone-dark.yaml at a thirtieth of its size, but with 60% of the seats taken.
func TestAZoneWithPartOfACrowdGoesDarkWhileOthersLoseNATS(t *testing.T) {
	t.Parallel()
	place(t, `
duration: 28s
relay_capacity: 110
zones: [{name: eu/a, relays: 3}, {name: eu/b, relays: 3}, {name: eu/c, relays: 3}]
cameras: [{name: cam, count: 90, path: [line], layers: [40kbps], fps: 15}, {name: incident, path: [line], layers: [40kbps], fps: 15}]
viewers:
  - {name: v, count: 500, path: [line], watch: {cameras: cam, zipf: 0.8}, join: {over: 6s}}
  - {name: crowd, count: 94, path: [line], watch: {cameras: incident}, join: {at: 4s, over: 1s}}
faults: [{at: 13s, do: isolate, zone: eu/c}, {at: 13s, do: control_down, relay: random, count: 2, for: 4s}]`, func(p placed) {
		if p.allStandByInAnotherZone(28); p.Failover.Count < 100 {
			p.Errorf("only %d viewers were hit", p.Failover.Count)
		}
	})
}

func TestACrowdThatFitsNoOneRelayOutlivesItsRegion(t *testing.T) {
	t.Parallel()
	place(t, `
duration: 16s
relay_capacity: 24
zones: [{name: eu/a, relays: 5}, {name: eu/b, relays: 5}, {name: us/a, relays: 5}, {name: us/b, relays: 5}]
distances: [{between: [eu, us], delay: 40ms}]
cameras: [{name: cam, in: eu, path: [line], layers: [60kbps]}]
viewers: [{name: v, in: eu, count: 110, path: [line], watch: {cameras: cam}, join: {over: 6s}}]
faults: [{at: 10s, do: isolate, zone: eu}]`, func(p placed) { p.camerasAreIn("us", 16) })
}

func TestACrowdThatFillsItsRelaysIsSplitAmongNewOnes(t *testing.T) {
	t.Parallel()
	place(t, `
duration: 80s
relay_capacity: 50
zones: [{name: eu/old, relays: 2}, {name: eu/new, relays: 2, from: 8s}]
cameras: [{name: cam, path: [line], layers: [60kbps]}]
viewers: [{name: v, count: 90, path: [line], watch: {cameras: cam}, join: {over: 5s}}]`, func(p placed) {
		if uneven := p.unevenness(65); uneven > 0.15 || p.Frozen.Mean > 0 || p.moves(80) > p.moves(65) {
			p.Errorf("loads were %.2f from the mean, with %v of the time frozen; %d moves, and then %d", uneven, p.Frozen.Mean, p.moves(65), p.moves(80))
		}
	})
}
