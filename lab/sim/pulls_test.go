package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/sim"
)

func TestAPullFollowsItsLinkAndItsViewersAreToldWhy(t *testing.T) {
	t.Parallel()
	for _, queue := range []string{"droptail, size: 20ms", "droptail, size: 100ms", "codel, size: 100ms", "policer, size: 20ms"} {
		t.Run(queue, func(t *testing.T) {
			t.Parallel()
			s := parse(t, `
duration: 100s
relays: 2
backbone: {delay: 10ms, capacity: 20Mbps, steps: [{at: 10s, capacity: 2.5Mbps}, {at: 30s, capacity: 800kbps}, {at: 50s, capacity: 20Mbps}], queue: {kind: `+queue+`}}
cameras: [{name: cam}]
viewers: [{name: v, watch: {cameras: cam}, join: {at: 2s, over: 0s}}]
faults: [{at: 0s, do: isolate, relay: 0, from: viewers}, {at: 0s, do: isolate, relay: 1, from: cameras}]`)
			checker, at := check.New(s), map[time.Duration]control.Status{}
			if err := sim.Run(t.Context(), s, checker, sim.Options{Workers: 1, Observe: func(now time.Duration, _, _ int, v relay.ViewerState) {
				at[now/time.Second] = v.Status
			}}); err != nil {
				t.Fatal(err)
			}
			for second, want := range map[time.Duration]struct {
				layer media.Layer
				why   control.Why
			}{9: {2, control.Best}, 29: {1, control.RelayLink}, 49: {0, control.RelayLink}, 99: {2, control.Best}} {
				if got := at[second]; got.Layer != want.layer || got.Why != want.why {
					t.Errorf("in second %d the layer is %d, since %v", second, got.Layer, got.Why)
				}
			}
			// Each of the two falls may cost the 2 s that a viewer's own may.
			if dark := checker.Finish().AllTime.NoPicture; dark > 0.04 {
				t.Errorf("there was no picture for %.3f of the time", dark)
			}
		})
	}
}

func TestPullsThatShareALinkDoNotTakeItsRoomTogether(t *testing.T) {
	t.Parallel()
	for _, queue := range []string{"6ms", "40ms"} {
		t.Run(queue, func(t *testing.T) {
			if t.Parallel(); testing.Short() {
				t.Skip("it takes some seconds")
			}
			p := runPlaced(t, parse(t, `
duration: 70s
relays: 2
backbone: {delay: 10ms, capacity: 80Mbps, steps: [{at: 15s, capacity: 25Mbps}], queue: {kind: droptail, size: `+queue+`}}
cameras: [{name: cam, count: 12}]
viewers: [{name: v, count: 24, watch: {cameras: cam}, join: {at: 3s}}]
faults: [{at: 0s, do: isolate, relay: 0, from: viewers}, {at: 0s, do: isolate, relay: 1, from: cameras}]`))
			if all := p.AllTime; all.NoPicture > 0.01 || all.Kbps < 1200 {
				t.Errorf("every middle layer fits, but viewers had %+v", all)
			}
		})
	}
}

func TestVideoFlowsBeyondAThinLinkBetweenRelays(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	for name, folder := range map[string]string{"thin-backbone": root + "/regressions/", "thin-backbone-and-no-seat": "testdata/"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			holdsOnManySeeds(t, folder+name+".yaml", check.BaseFlows)
		})
	}
}

// Each relay takes a share of four, so us has several copies.
const twoRegions = `
relay_capacity: 16
zones: [{name: eu/a}, {name: eu/b}, {name: us/a, relays: 2}, {name: us/b, relays: 2}]
distances: [{between: [eu, us], delay: 70ms, loss: {rate: 0.5%}}]
cameras: [{name: cam, in: eu, path: [line], layers: [600kbps]}]
viewers: [{name: v, in: us, count: 12, path: [line], watch: {cameras: cam}, join: {at: 2s}}]`

func (p placed) oneCopyCrosses(second int) {
	p.Helper()
	copies := map[bool]int{}
	for _, r := range p.at[second].Relays {
		for _, link := range r.Links {
			copies[link.Far] += link.Cameras
		}
	}
	if copies[true] != 1 {
		p.Errorf("at %d s %d copies cross between the regions, and %d within one", second, copies[true], copies[false])
	}
	for i, v := range p.at[second].Viewers {
		if zone := p.zones[v.Relay]; zone.Region() != "us" {
			p.Errorf("at %d s viewer %d is in %q", second, i, zone)
		}
	}
}

func TestOneCopyCrossesToARegionWhicheverEndFails(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "pause", "isolate", "drain"} {
		for _, of := range []string{"zone: us/a", "zone: us/b", `relay: "camera:cam-0"`} {
			t.Run(fault+" "+of, func(t *testing.T) {
				t.Parallel()
				crowd := strings.Replace(twoRegions, "count: 12", "count: 18", 1) // those who join within a round trip go to one relay
				place(t, crowd+fmt.Sprintf("\nduration: 26s\nfaults: [{at: 14s, do: %s, %s}]", fault, of), func(p placed) {
					serving := 0
					for _, r := range p.at[13].Relays {
						serving += min(r.Viewers, 1)
					}
					if serving < 3 {
						p.Errorf("only %d relays have viewers", serving)
					}
					p.allStandByInAnotherZone(13)
					p.oneCopyCrosses(13)
					p.oneCopyCrosses(25)
				})
			})
		}
	}
}

func TestViewersGoToTheCameraWhenTheirRegionsRelaysCannot(t *testing.T) {
	t.Parallel()
	lossless := strings.Replace(twoRegions, ", loss: {rate: 0.5%}", "", 1) // testdata/open has it with the loss
	place(t, lossless+"\nduration: 26s\nfaults: [{at: 14s, do: split, zone: us, from: cluster}]", func(p placed) {
		if p.Failover.Count != 12 {
			p.Errorf("%d viewers were hit", p.Failover.Count)
		}
	})
}

func TestAThirdRegionIsBackInTimeWhenTheCamerasRegionDies(t *testing.T) {
	t.Parallel()
	place(t, `
duration: 22s
zones: [{name: eu/a}, {name: eu/b}, {name: us/a}, {name: us/b}, {name: ap/a}, {name: ap/b}]
distances: [{between: [eu, us], delay: 40ms}, {between: [us, ap], delay: 70ms}, {between: [eu, ap], delay: 100ms}]
cameras: [{name: cam, in: us, count: 4, path: [line], layers: [300kbps]}]
viewers: [{name: v, in: ap, count: 8, path: [line], watch: {cameras: cam}, join: {at: 2s}}]
faults: [{at: 10s, do: kill, zone: us}]`, func(p placed) {
		if p.Failover.Count != 8 {
			p.Errorf("%d viewers were hit", p.Failover.Count)
		}
	})
}

func TestViewersStayInTheirRegionWhenTheirCameraGoesHome(t *testing.T) {
	t.Parallel()
	place(t, `
duration: 45s
zones: [{name: eu/a}, {name: eu/b}, {name: us/a}, {name: us/b}]
distances: [{between: [eu, us], delay: 40ms}]
cameras: [{name: cam, in: eu, count: 4, path: [line], layers: [300kbps, 1Mbps]}]
viewers:
  - {name: far, in: us, count: 8, path: [line], watch: {cameras: cam}}
  - {name: near, in: eu, count: 2, path: [line], watch: {cameras: cam}}
faults: [{at: 10s, do: kill, zone: eu, for: 4s}]`, func(p placed) {
		p.camerasAreIn("us", 13)
		p.camerasAreIn("eu", 45)
		p.allStandByInAnotherZone(45)
		for i, v := range p.at[45].Viewers {
			if zone := p.zones[v.Relay]; (zone.Region() == "us") != (i < 8) {
				p.Errorf("viewer %d is in %q", i, zone)
			}
		}
	})
}

func TestViewersWhoChangeCamerasStayInTheirRegion(t *testing.T) {
	t.Parallel()
	place(t, `
duration: 30s
zones: [{name: eu/a}, {name: eu/b}, {name: us/a}, {name: us/b}]
distances: [{between: [eu, us], delay: 40ms}]
cameras: [{name: cam, in: eu, count: 8, path: [line], layers: [60kbps]}]
viewers: [{name: v, in: us, count: 6, path: [line], watch: {cameras: cam}, hop_every: 5s}]`, func(p placed) {
		for second, census := range p.at {
			for i, v := range census.Viewers {
				if p.zones[v.Relay].Region() == "eu" {
					p.Fatalf("at %d s viewer %d is in eu", second, i)
				}
			}
		}
	})
}

// Its viewers have gone without a word, and their sessions are still there.
func TestAHeadThatWasCutOffStopsPulling(t *testing.T) {
	t.Parallel()
	for _, zone := range []string{"us/a", "us/b"} {
		t.Run(zone, func(t *testing.T) {
			t.Parallel()
			few := strings.Replace(twoRegions, "count: 12", "count: 3", 1)
			place(t, few+"\nduration: 24s\nfaults: [{at: 11s, do: isolate, zone: "+zone+", for: 5s}]", func(p placed) {
				for second := 19; second <= 23; second++ {
					p.oneCopyCrosses(second)
				}
			})
		})
	}
}
