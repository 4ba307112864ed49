package sim_test

import (
	"fmt"
	"testing"

	"github.com/steadycast/steadycast/lab/sim"
)

// Taken for our own, the download's queue made a link of 10 Mbps read as 300 kbps, and held keyframes back until it had drained.
func TestADownloadsDeepQueueIsNotBlamedOnTheLayer(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes some seconds")
	}
	t.Parallel()
	const seeds = 3
	var f vanFigures
	for seed := 1; seed <= seeds; seed++ {
		_, r := run(t, fmt.Sprintf(`
seed: %d
duration: 150s
links:
  up: {capacity: 10Mbps, delay: 20ms}
  home: {capacity: 10Mbps, delay: 20ms, queue: {size: 300ms}, cross: [{kind: tcp, flavour: cubic, from: 20s}]}
cameras:
  - {name: drone, count: 3, path: [up]}
viewers:
  - {name: home, count: 6, path: [home], watch: {cameras: drone}}
`, seed), sim.Options{})
		f.kbps += r.AllTime.Kbps / seeds
		f.noPicture += r.AllTime.NoPicture / seeds
		f.changes += r.ChangesPerMinute / seeds
	}
	t.Logf("%+v", f)
	f.holdTo(t, vanFigures{kbps: 2050, noPicture: 0.12, changes: 3.3})
}
