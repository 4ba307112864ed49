package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// The checker knows only what a link carries, and this one carries far more than the relays are told.
func TestAStatedCapacityHoldsForAllOfASitesViewers(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	const (
		stated, settled, end = 24 * units.Mbps, 40 * time.Second, 70 * time.Second
		cut                  = "{at: 20s, do: isolate, from: cluster, relay: busiest}"
		download             = "{kind: tcp, flows: 1}"
	)
	for name, tc := range map[string]struct {
		crew, slow, oneLayer int
		cross, fault         string
		twin                 bool
	}{
		"a camera of one layer":  {crew: 8, oneLayer: 4},
		"the same without NATS":  {crew: 8, oneLayer: 4, fault: "{at: 30s, do: control_down}"},
		"the same cut apart":     {crew: 8, oneLayer: 4, fault: "{at: 30s, do: control_down}", twin: true},
		"a download":             {crew: 12, cross: download},
		"a download and a crash": {crew: 12, cross: download, fault: "{at: 30s, do: kill, relay: busiest}"},
		"a download and a cut":   {crew: 12, cross: download, fault: cut},
		"a few slow links":       {crew: 9, slow: 3},
		"half on slow links":     {crew: 6, slow: 6},
		"most on slow links":     {crew: 4, slow: 8},
	} {
		viewers, begin := "", newStory
		if tc.twin {
			begin = newTwin
		}
		for i, group := range []struct {
			count        int
			path, camera string
		}{{tc.crew, "office", "drone"}, {tc.slow, "office, wifi", "drone"}, {tc.oneLayer, "office", "stock"}} {
			if group.count > 0 {
				viewers += fmt.Sprintf("  - {name: v%d, count: %d, path: [%s], watch: {cameras: %s}}\n", i, group.count, group.path, group.camera)
			}
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= 4; seed++ {
				s := begin(t, seed, fmt.Sprintf(`
duration: %v
relays: 3
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 60Mbps, delay: 15ms, queue: {kind: droptail, size: 100ms}, cross: [%s]}
  wifi: {capacity: 2Mbps, delay: 2ms}
sites: [{name: office, capacity: 24Mbps}]
cameras:
  - {name: drone, count: 3, path: [mast], declares_layers: true}
  - {name: stock, path: [mast], layers: [2Mbps]}
faults: [%s]
viewers:
%s`, end, tc.cross, tc.fault, viewers))
				for camera := range s.scenario.Cameras {
					s.filmAs(camera, camera)
				}
				s.until(end)
				var most units.Bitrate
				low := 0
				for at := settled; at < end-time.Second; at += time.Second {
					var all units.Bitrate
					for viewer, frames := range s.shown {
						if i := slices.IndexFunc(frames, func(f shown) bool { return f.at >= at }); i >= 0 {
							f := frames[i].of
							if all += s.scenario.Cameras[f.Camera].Layers[f.Layer]; viewer < tc.crew && f.Layer == 0 {
								low++
							}
						}
					}
					most = max(most, all)
				}
				if most > stated.Times(0.85) {
					t.Errorf("seed %d: video took %v of a stated %v", seed, most, stated)
				}
				if low > 0 && tc.cross == "" { // beside TCP a layer is slow to be won
					t.Errorf("seed %d: viewers were under their fair share for %d s in all", seed, low)
				}
			}
		})
	}
}
