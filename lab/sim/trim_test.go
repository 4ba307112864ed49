package sim_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/sim"
)

const trimmedCamera = `
seed: %d
duration: 90s
relays: 2
links:
  up: {%s, delay: 20ms}
  desk: {capacity: %s, delay: 15ms}
cameras:
  - {name: drone, path: [up], %s: true}
viewers:
  - {name: desk, path: [desk], watch: {cameras: drone}}
%s`

// lastMade is a witness that adds up what each layer's encoder made in the last seconds of a trimmedCamera.
type lastMade struct {
	witness
	bytes [3]units.Bytes
}

const lastMadeFrom, lastMadeFor = 70 * time.Second, 20 * time.Second

func (m *lastMade) Capture(c record.Capture) {
	if c.At >= lastMadeFrom {
		m.bytes[c.Layer] += c.Size
	}
}

func (m *lastMade) kbps(layer int) float64 {
	return float64(m.bytes[layer].Over(lastMadeFor)) / float64(units.Kbps)
}

func runTrimmed(t *testing.T, text string) (*lastMade, *check.Result) {
	t.Helper()
	s, made := parse(t, text), &lastMade{witness: witness{digests: map[string]uint32{}}}
	checker := check.New(s)
	if err := sim.Run(t.Context(), s, record.Tee(made, checker), sim.Options{}); err != nil {
		t.Fatal(err)
	}
	return made, checker.Finish()
}

func TestTheHighestLayerFollowsASteadyUplink(t *testing.T) {
	t.Parallel()
	const falls = "capacity: 10Mbps, steps: [{at: 20s, capacity: 3Mbps}"
	const kill = `faults: [{at: 40s, do: kill, relay: "camera:drone-0"}]`
	for _, tc := range []struct {
		rule, uplink, faults string
		layer                int
		least, most          float64 // kbps
	}{
		{"with room, the top layer has its stated rate", "capacity: 5700kbps", "", 2, 3400, 3600},
		{"and so it has through jitter", "capacity: 12Mbps, jitter: 15ms, batch: 8ms", "", 2, 3400, 3600},
		{"after a fall it takes what the base leaves", falls + "]", "", 2, 1800, 2300},
		{"and goes on so after a failover", falls + "]", kill, 2, 1800, 2300},
		{"it has its rate back when the link does", falls + ", {at: 40s, capacity: 10Mbps}]", "", 2, 3400, 3600},
		{"at the middle layer's rate it is shed", "capacity: 10Mbps, steps: [{at: 20s, capacity: 1750kbps}]", "", 1, 1000, 1250},
		{"and then the middle layer gives way", "capacity: 1200kbps", "", 1, 550, 750},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			t.Parallel()
			for seed := 1; seed <= 3; seed++ {
				made, r := runTrimmed(t, fmt.Sprintf(trimmedCamera, seed, tc.uplink, "30Mbps", "adapts_rate", tc.faults))
				for _, p := range r.Broken() {
					t.Errorf("seed %d: %v broke: %v", seed, p, r.Promises[p.String()].Examples)
				}
				if got := made.kbps(tc.layer); got < tc.least || got > tc.most {
					t.Errorf("seed %d: layer %d ended at %.0f kbps, not %.0f to %.0f", seed, tc.layer, got, tc.least, tc.most)
				}
				if base := made.kbps(0); base < 285 || base > 315 {
					t.Errorf("seed %d: the base layer ended at %.0f kbps", seed, base)
				}
			}
		})
	}
}

// The viewer's link is too thin for the top layer's stated rate, and has room for all that the camera's uplink lets it be.
func TestARelayChoosesATrimmedLayerByItsTrueRate(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 3; seed++ {
		_, r := runTrimmed(t, fmt.Sprintf(trimmedCamera, seed, "capacity: 3800kbps", "3900kbps", "adapts_rate", ""))
		if all := r.AllTime; all.TopLayer < 0.4 || all.NoPicture > 0 || r.ChangesPerMinute > 2 {
			t.Errorf("seed %d: %+v, with %.1f changes a minute", seed, all, r.ChangesPerMinute)
		}
	}
}

func TestLayersThatFollowAVaryingUplinkShowMoreThanFixedOnes(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes some seconds")
	}
	t.Parallel()
	const seeds = 6
	var fixed, trimmed vanFigures
	for seed := uint64(1); seed <= seeds; seed++ {
		random := rand.New(rand.NewPCG(seed, 0))
		rate, resumes := wandering(random, 3.3, 0.35), 0
		uplink := fmt.Sprintf("trace: %q, queue: {size: 500ms}", madeUpTrace(t, func(ms int) float64 {
			const stallEveryMs, stallMs = 2000, 70
			if random.IntN(stallEveryMs) == 0 {
				resumes = ms + stallMs
			}
			if mbps := rate(ms); ms >= resumes {
				return mbps
			}
			return 0
		}))
		for key, f := range map[string]*vanFigures{"declares_layers": &fixed, "adapts_rate": &trimmed} {
			_, r := runTrimmed(t, fmt.Sprintf(trimmedCamera, seed, uplink, "30Mbps", key, ""))
			f.kbps += r.AllTime.Kbps / seeds
			f.noPicture += r.AllTime.NoPicture / seeds
			f.changes += r.ChangesPerMinute / seeds
		}
	}
	t.Logf("fixed %+v, trimmed %+v", fixed, trimmed)
	trimmed.holdTo(t, vanFigures{kbps: 1.2 * fixed.kbps, noPicture: fixed.noPicture + 0.003, changes: fixed.changes + 1})
}
