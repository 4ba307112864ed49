package sim_test

import (
	"fmt"
	"testing"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
)

// onSeeds runs a scenario on the first so many seeds, and has each run looked at.
func onSeeds(t *testing.T, seeds int, text string, look func(placed)) {
	for seed := 1; seed <= seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			if t.Parallel(); testing.Short() {
				t.Skip("it takes some seconds")
			}
			look(runPlaced(t, parse(t, fmt.Sprint("seed: ", seed, "\n", text))))
		})
	}
}

func (p placed) kept(promises ...check.Promise) {
	p.Helper()
	for _, promise := range promises {
		if tally := p.Promises[promise.String()]; tally.Violations > 0 || tally.Checked == 0 {
			p.Errorf("%v broke, or was not checked: %v", promise, tally.Examples)
		}
	}
}

func (p placed) viewersIn(region scenario.Place, second int) (n int) {
	for _, v := range p.at[second].Viewers {
		if p.zones[v.Relay].Region() == region {
			n++
		}
	}
	return n
}

// One camera's viewers fail over to its own region, and the other's to a third.
func TestViewersComeHomeOnceTheirRegionIsBackAndThenRest(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "isolate"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			place(t, `
duration: 70s
zones: [{name: eu/a}, {name: eu/b}, {name: us/a}, {name: us/b}, {name: ap/a}, {name: ap/b}]
distances: [{between: [eu, us], delay: 40ms}, {between: [us, ap], delay: 55ms}, {between: [eu, ap], delay: 60ms}]
cameras:
  - {name: eu, in: eu, path: [line], layers: [100kbps, 400kbps]}
  - {name: ap, in: ap, path: [line], layers: [100kbps, 400kbps]}
viewers:
  - {name: of-eu, in: us, count: 6, path: [line], watch: {cameras: eu}, join: {at: 2s}}
  - {name: of-ap, in: us, count: 6, path: [line], watch: {cameras: ap}, join: {at: 2s}}
faults: [{at: 12s, do: `+fault+`, zone: us, for: 6s}]`, func(p placed) {
				if away, back := p.viewersIn("us", 17), p.viewersIn("us", 45); away != 0 || back != 12 {
					p.Errorf("%d of 12 are at home while it is down, and %d when it has been up for 27 s", away, back)
				}
				p.allStandByInAnotherZone(50)
				if before, after := p.moves(45), p.moves(70); before != after {
					p.Errorf("%d more moves followed", after-before)
				}
			})
		})
	}
}

// By the new way alone, 400 ms could not be proved of the top layer's keyframes.
func TestViewersKeepTheirLayerWhenTheyAndTheirCameraFailOverToAnotherRegion(t *testing.T) {
	t.Parallel()
	onSeeds(t, 2, `
duration: 48s
zones: [{name: eu/a}, {name: eu/b}, {name: us/a}, {name: us/b}]
distances: [{between: [eu, us], delay: 40ms}]
links:
  up: {capacity: 20Mbps, delay: 32ms}
  van: {capacity: 4.8Mbps, delay: 36ms}
cameras: [{name: cam, in: eu, path: [up]}]
viewers: [{name: v, in: eu, count: 3, path: [van], watch: {cameras: cam}}]
faults: [{at: 32s, do: isolate, zone: eu}]`, func(p placed) {
		p.kept(check.Failover, check.RightLayer, check.BaseFlows, check.Fresh)
	})
}

// Nothing has probed their links, since the camera has one layer.
func TestViewersWhoAreSentAbroadHaveParityBeforeTheFirstLoss(t *testing.T) {
	t.Parallel()
	onSeeds(t, 4, "links: {line: {capacity: 5Mbps, delay: [5ms, 30ms]}}"+twoRegions+`
backbone: {delay: 2ms}
duration: 26s
faults: [{at: 14s, do: split, zone: us, from: cluster}]`, func(p placed) {
		p.kept(check.BaseFlows, check.Fresh)
	})
}

func TestACameraThatAThirdRegionWatchesHurriesHome(t *testing.T) {
	t.Parallel()
	place(t, `
duration: 40s
zones: [{name: eu/a}, {name: eu/b}, {name: us/a}, {name: us/b}, {name: ap/a}, {name: ap/b}]
distances: [{between: [eu, us], delay: 30ms}, {between: [us, ap], delay: 60ms}, {between: [eu, ap], delay: 85ms}]
cameras: [{name: cam, in: us, path: [line], layers: [300kbps]}]
viewers: [{name: v, in: ap, count: 4, path: [line], watch: {cameras: cam}, join: {at: 2s}}]
faults: [{at: 10s, do: kill, zone: us, for: 15s}]`, func(p placed) {
		p.camerasAreIn("eu", 25)
		p.camerasAreIn("us", 38)
	})
}

// They were given only their own region's relays, and to try each of those takes ten seconds.
func TestViewersChangeCamerasWhileTheirRegionIsDark(t *testing.T) {
	t.Parallel()
	onSeeds(t, 2, `
duration: 30s
zones: [{name: eu/a, relays: 7}, {name: eu/b, relays: 7}, {name: us/a}, {name: us/b}]
distances: [{between: [eu, us], delay: 40ms}]
links: {line: {capacity: 5Mbps, delay: 20ms}}
cameras: [{name: cam, in: eu, count: 4, path: [line], layers: [60kbps]}]
viewers: [{name: v, in: eu, count: 12, path: [line], watch: {cameras: cam}, hop_every: 6s}]
faults: [{at: 14s, do: isolate, zone: eu}]`, func(p placed) {
		if p.kept(check.Decodable, check.Fresh, check.OneFeed); p.FirstFrame.Max > 3000 {
			p.Errorf("a first picture took %v ms", p.FirstFrame.Max)
		}
	})
}
