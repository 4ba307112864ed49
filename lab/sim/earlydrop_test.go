package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/sim"
)

const besideADownload = `
seed: %d
duration: 100s
relays: 2
links:
  lan: {capacity: 100Mbps, delay: 1ms}
  home: {%s}
cameras:
  - {name: drone, path: [lan], encoder: agent-libvpx, keep_every: [2, 2, 1], declares_layers: true, encode_delay: 30ms}
viewers:
  - {name: home, path: [home], watch: {cameras: drone}}
%s`

// pageFigures returns those of a viewer who is like the page, from the 25th second on, as means of three seeds.
func pageFigures(t *testing.T, link, faults string) (f vanFigures) {
	const seeds, from, until, freeze = 3, 25 * time.Second, 100 * time.Second, 200 * time.Millisecond
	for seed := 1; seed <= seeds; seed++ {
		last, dark := from, time.Duration(0)
		drawn := func(at time.Duration, _ int) {
			if at-last > freeze {
				dark += at - last
			}
			last = max(last, at)
		}
		_, r := run(t, fmt.Sprintf(besideADownload, seed, link, faults), sim.Options{Workers: 1, Screen: &sim.Screen{Lead: 38 * time.Millisecond, Drawn: drawn}})
		drawn(until, 0)
		for _, promise := range []string{"fresh", "decodable", "one_feed", "safe_restart", "keyframe_budget"} {
			if p := r.Promises[promise]; p.Violations > 0 {
				t.Errorf("seed %d: %s broke: %v", seed, promise, p.Examples)
			}
		}
		f.noPicture += float64(dark) / float64(until-from) / seeds
		f.kbps += r.AllTime.Kbps / seeds
		f.padding += float64(r.Bytes.Padding) / float64(r.Bytes.Video) / seeds
	}
	t.Logf("%+v", f)
	return f
}

func TestADownloadIsMadeToGiveWayBeforeThePageGoesDark(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes some seconds")
	}
	t.Parallel()
	const cubic = "capacity: 6Mbps, delay: 25ms, queue: {size: 300ms}, cross: [{kind: tcp, flavour: cubic}]"
	for _, tc := range []struct {
		rule, link, faults string
		limits             vanFigures
	}{
		{"the download was there first", cubic, "", vanFigures{noPicture: 0.1, kbps: 800, padding: 0.35}},
		{"the next relay does so too", cubic, `faults: [{at: 50s, do: kill, relay: busiest}]`, vanFigures{noPicture: 0.16, kbps: 800, padding: 0.35}},
		{
			"a full queue leaves frames no time at all",
			"capacity: 10Mbps, delay: 25ms, queue: {size: 350ms}, cross: [{kind: tcp, flavour: cubic, from: 5s}]", "",
			vanFigures{noPicture: 0.1, kbps: 2000, padding: 0.35},
		},
		{
			"a queue that leaves them time is left alone",
			"capacity: 10Mbps, delay: 25ms, queue: {size: 150ms}, cross: [{kind: tcp, flavour: cubic, from: 5s}]", "",
			vanFigures{noPicture: 0.01, kbps: 1000, padding: 0.05},
		},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			t.Parallel()
			pageFigures(t, tc.link, tc.faults).holdTo(t, tc.limits)
		})
	}
}
