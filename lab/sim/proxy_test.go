package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// The simulator has no proxy, so the link plays its part. Every ten seconds BBR sends only four
// packets a round trip, for 200 ms and a round trip, and the rest waits in the proxy.
func TestAProxyThatRunsBBRCostsAWebSocketNoLayer(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	holdsTheTopLayerThroughDips(t, 30*time.Second, 70*time.Second)
}

// Until one has ended, nothing tells a dip from a fall.
func TestAProxysFirstDipCostsAWebSocketNoLayer(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	if t.Parallel(); !testkit.KnownBug(t, `: [1-5]\d% of frames were not of the top layer`) {
		holdsTheTopLayerThroughDips(t, 9*time.Second, 19*time.Second)
	}
}

func holdsTheTopLayerThroughDips(t *testing.T, settled, end time.Duration) {
	var steps []string
	for at := 10 * time.Second; at < end; at += 10 * time.Second {
		steps = append(steps, fmt.Sprintf("{at: %v, capacity: 550kbps}, {at: %v, capacity: 6Mbps}", at, at+280*time.Millisecond))
	}
	for seed := uint64(1); seed <= 20; seed++ {
		s := newStory(t, seed, fmt.Sprintf(`
duration: %v
links:
  up: {capacity: 20Mbps, delay: 5ms}
  v: {capacity: 6Mbps, delay: 40ms, queue: {kind: droptail, size: 2s}, steps: [%s]}
cameras:
  - {name: cam, path: [up], layers: [300kbps, 900kbps, 2.5Mbps]}
viewers:
  - {name: v, carrier: websocket, path: [v], watch: {cameras: cam}, join: {at: 1s, over: 2s}}
`, end, strings.Join(steps, ", ")))
		s.film(0)
		s.until(end)
		all, low := 0, 0
		for _, f := range s.shown[0] {
			if f.at >= settled {
				if all++; f.of.Layer < 2 {
					low++
				}
			}
		}
		if low*10 > all {
			t.Fatalf("seed %d: %d%% of frames were not of the top layer", seed, 100*low/all)
		}
	}
}
