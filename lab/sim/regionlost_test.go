package sim_test

import (
	"testing"

	"github.com/steadycast/steadycast/lab/check"
)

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
