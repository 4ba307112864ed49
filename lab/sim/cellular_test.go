package sim_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/sim"
)

// cellularTrace writes a model of five minutes of LTE, since the recorded ones may not be copied here. Its rate
// wanders around 5 Mbps, by a factor of two within seconds. As in the recordings, it stops for over 20 ms
// about 200 times a minute, and for over 200 ms about five times.
func cellularTrace(t *testing.T, seed uint64) (file string) {
	const packetsPerMs, spread, memoryMs, stallEveryMs = 6.0 / 12, 0.7, 8000, 300
	random := rand.New(rand.NewPCG(seed, 0))
	var text []byte
	level, credit := 0.0, 0.0
	for ms := 1; ms < 300_000; ms++ {
		level += -level/memoryMs + spread*math.Sqrt(2.0/memoryMs)*random.NormFloat64()
		if random.IntN(stallEveryMs) == 0 {
			ms += int(min(20/math.Pow(random.Float64(), 0.6), 1500))
		}
		for credit += packetsPerMs * math.Exp(level); credit > 0; credit -= random.ExpFloat64() {
			text = fmt.Appendln(text, ms)
		}
	}
	file = filepath.Join(t.TempDir(), "lte")
	if err := os.WriteFile(file, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return file
}

const cellular = `
seed: %d
duration: 120s
links:
  wire: {capacity: 20Mbps, delay: 15ms}
  lte: {trace: "TRACE", delay: 25ms, queue: {size: 500ms}}
  noisy: {trace: "TRACE", delay: 25ms, queue: {size: 500ms}, jitter: 4ms, batch: 4ms, loss: {rate: 0.3%%}}
  policer: {capacity: 2500kbps, queue: {kind: policer, size: 300ms}}
cameras:
  - {name: drone, count: 6, declares_layers: true, %s}
viewers:
  - {name: crew, count: 12, watch: {cameras: drone}, %s}
%s`

// By probes alone a van pads by 12%, and has no picture for a sixth longer. By frames alone, behind a policer, its layer changes all the time.
func TestACellularLinkIsFollowedByItsFrames(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	const killed = "relays: 3\nfaults: [{at: 20s, do: kill, relay: busiest}, {at: 40s, do: kill, relay: busiest}]"
	for name, tc := range map[string]struct {
		camera, viewer, more string
		// The least rate, and the most of the others, as means of three seeds.
		kbps, padding, noPicture, changes float64
	}{
		"van":                {"path: [wire]", "path: [lte]", "", 1780, 0.035, 0.030, 5.2},
		"jitter and loss":    {"path: [wire]", "path: [noisy]", "", 1770, 0.045, 0.032, 4.6},
		"x264":               {"path: [wire], encoder: agent-x264", "path: [lte]", "", 1790, 0.035, 0.028, 5.2},
		"policer":            {"path: [wire]", "path: [policer, lte]", "", 1000, 0.22, 0.032, 3.8},
		"drone":              {"path: [lte]", "path: [wire]", "", 1690, 0.055, 0.031, 4.4},
		"drone, relays fail": {"path: [lte]", "path: [wire]", killed, 1670, 0.055, 0.037, 4.5},
		"van, relays fail":   {"path: [wire]", "path: [lte]", killed, 1760, 0.045, 0.039, 5.4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const seeds = 3
			var kbps, padding, noPicture, changes float64
			for seed := uint64(1); seed <= seeds; seed++ {
				s := parse(t, strings.ReplaceAll(fmt.Sprintf(cellular, seed, tc.camera, tc.viewer, tc.more), "TRACE", cellularTrace(t, seed)))
				checker := check.New(s)
				if err := sim.Run(t.Context(), s, checker, sim.Options{}); err != nil {
					t.Fatal(err)
				}
				r := checker.Finish()
				for _, p := range r.Broken() {
					t.Errorf("seed %d: %v broke: %v", seed, p, r.Promises[p.String()].Examples)
				}
				kbps, noPicture, changes = kbps+r.AllTime.Kbps/seeds, noPicture+r.AllTime.NoPicture/seeds, changes+r.ChangesPerMinute/seeds
				padding += float64(r.Bytes.Padding) / float64(r.Bytes.Video) / seeds
			}
			t.Logf("%.0f kbps, padding %.3f, no picture %.3f, %.1f changes a minute", kbps, padding, noPicture, changes)
			if kbps < tc.kbps || padding > tc.padding || noPicture > tc.noPicture || changes > tc.changes {
				t.Errorf("want at least %v kbps, and at most %v, %v and %v", tc.kbps, tc.padding, tc.noPicture, tc.changes)
			}
		})
	}
}
