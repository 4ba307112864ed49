package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/sim"
)

// wholeFrames returns the share of frames with several packets that left a relay at one instant, from some time on.
func wholeFrames(sends []record.Send, from time.Duration) float64 {
	type frame struct {
		viewer int
		stamp  uint32
	}
	began, whole := map[frame]time.Duration{}, map[frame]bool{}
	for _, s := range sends {
		if s.Kind != record.Video || s.At < from {
			continue
		}
		f := frame{s.Viewer, s.Stamp}
		if at, ok := began[f]; ok {
			whole[f] = s.At == at
		} else {
			began[f] = s.At
		}
	}
	n := 0
	for _, w := range whole {
		if w {
			n++
		}
	}
	return float64(n) / float64(len(whole))
}

func TestOnlyABusyRelaySendsFramesWholeAndOnlyOnACalmLink(t *testing.T) {
	t.Parallel()
	const thin = "capacity: 2.2Mbps, delay: 20ms"
	for _, tc := range []struct {
		rule        string
		options     sim.Options
		link        string
		viewers     int
		least, most float64
	}{
		{"a busy relay does so on a thin link", busy, thin, 1, 0.9, 1},
		{"and on one that carries only the base layer", busy, "capacity: 700kbps, delay: 20ms", 1, 0.9, 1},
		{"a relay with time to spare paces them", sim.Options{}, thin, 1, 0, 0.05},
		{"so does a busy one on a link that loses packets", busy, thin + ", loss: {rate: 0.3%}", 1, 0, 0.05},
		{"and on a link that viewers share", busy, "shared: true, capacity: 6Mbps, delay: 20ms", 3, 0, 0.15}, // its small frames fit in any burst
		{"and behind a short queue", busy, thin + ", queue: {kind: droptail, size: 10ms}", 1, 0, 0.05},
	} {
		for seed := 1; seed <= 2; seed++ {
			t.Run(fmt.Sprint(tc.rule, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				w, result := run(t, fmt.Sprintf(`
seed: %d
duration: 50s
relays: 1
links: {line: {%s}}
cameras: [{name: cam, count: %[3]d}]
viewers: [{name: v, count: %[3]d, path: [line], watch: {cameras: cam}}]
`, seed, tc.link, tc.viewers), tc.options)
				for _, broken := range result.Broken() {
					t.Errorf("%s broke: %v", broken, result.Promises[broken.String()].Examples)
				}
				share := wholeFrames(w.sends, 25*time.Second)
				if !(tc.least <= share && share <= tc.most) {
					t.Errorf("%.0f%% of frames left whole", 100*share)
				}
			})
		}
	}
}
