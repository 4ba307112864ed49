package sim_test

import (
	"testing"

	"github.com/steadycast/steadycast/lab/check"
)

// The survivors end four fifths full. Each relay that turns a viewer away costs it 0.9 s.
func TestALostRegionsViewersFindSeatsAtTheirFirstTry(t *testing.T) {
	t.Parallel()
	onSeeds(t, 3, `
duration: 17s
relay_capacity: 20
backbone: {delay: 1ms}
zones: [{name: eu/a, relays: 2}, {name: eu/b, relays: 2}, {name: eu/c, relays: 2}, {name: us/a, relays: 2}, {name: us/b, relays: 2}, {name: us/c, relays: 2}]
distances: [{between: [eu, us], delay: 40ms}]
links: {line: {capacity: 5Mbps, delay: [20ms, 35ms]}}
cameras:
  - {name: eu, in: eu, count: 20, path: [line], layers: [100kbps]}
  - {name: us, in: us, count: 10, path: [line], layers: [100kbps]}
viewers:
  - {name: eu, in: eu, count: 60, path: [line], watch: {cameras: eu, zipf: 1.2}, join: {at: 1s, over: 3s}}
  - {name: us, in: us, count: 36, path: [line], watch: {cameras: us, zipf: 1.2}, join: {at: 1s, over: 3s}}
faults: [{at: 11s, do: isolate, zone: eu}]`, func(p placed) {
		p.kept(check.Failover, check.Fresh)
		if slowest := p.Failover.Max; slowest > 2400 {
			p.Errorf("the slowest failover took %.0f ms", slowest)
		}
	})
}

// The policers have room for the top layer and a quarter more, and the long way loses a packet now and then.
func TestParityCostsWebSocketsAbroadNoLayerBehindAPolicer(t *testing.T) {
	t.Parallel()
	onSeeds(t, 2, `
duration: 52s
zones: [{name: eu/a}, {name: eu/b}, {name: us/a}, {name: us/b}]
distances: [{between: [eu, us], delay: 40ms, loss: {rate: 0.05%}}]
links:
  up: {capacity: 20Mbps, delay: 15ms}
  hotel: {capacity: [4.8Mbps, 5.4Mbps], delay: [10ms, 20ms], queue: {kind: policer, size: 200ms}}
cameras: [{name: cam, in: eu, path: [up]}]
viewers: [{name: v, in: eu, count: 6, path: [hotel], watch: {cameras: cam}, carrier: websocket}]
faults: [{at: 32s, do: isolate, zone: eu}]`, func(p placed) {
		p.kept(check.Failover, check.Fresh)
		if good := p.GoodPicture.Mean; good < 0.93 {
			p.Errorf("the picture is good for %.1f%% of the time", 100*good)
		}
	})
}
