package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// With all its viewers on one relay, no other knows how many the site has.
func TestASiteWhoseViewersAllFailOverKeepsToItsStatedCapacity(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	const stated, fault, end = 24 * units.Mbps, 25 * time.Second, 45 * time.Second
	for _, do := range []string{"kill", "pause", "drain"} {
		for seed := uint64(1); seed <= 4; seed++ {
			t.Run(fmt.Sprint(do, seed), func(t *testing.T) {
				t.Parallel()
				s := newStory(t, seed, fmt.Sprintf(`
duration: %v
relays: 4
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 60Mbps, delay: 15ms, queue: {kind: droptail, size: 100ms}}
sites: [{name: office, capacity: 24Mbps}]
cameras: [{name: drone, count: 4, path: [mast], declares_layers: true}]
faults:
  - {at: 0s, do: kill, relay: 1, for: 12s}
  - {at: 0s, do: kill, relay: 2, for: 12s}
  - {at: 0s, do: kill, relay: 3, for: 12s}
  - {at: %v, do: %s, relay: busiest}
viewers: [{name: crew, count: 12, path: [office], watch: {cameras: drone}}]
`, end, fault, do))
				for camera := range s.scenario.Cameras {
					s.filmAs(camera, camera)
				}
				s.until(end)
				var most units.Bitrate
				low := 0
				for at := fault; at < end-time.Second; at += time.Second / 2 {
					var all units.Bitrate
					for _, frames := range s.shown {
						if i := slices.IndexFunc(frames, func(f shown) bool { return f.at >= at }); i >= 0 {
							f := frames[i].of
							if all += s.scenario.Cameras[f.Camera].Layers[f.Layer]; f.Layer == 0 && at > fault+3*time.Second {
								low++
							}
						}
					}
					most = max(most, all)
				}
				if most > stated.Times(0.85) {
					t.Errorf("video took %v of a stated %v", most, stated)
				}
				if low > 0 {
					t.Errorf("viewers were under their fair share %d times", low)
				}
			})
		}
	}
}
