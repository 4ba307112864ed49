package sim_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/send/feed"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/sim"
)

// madeUpTrace writes a trace of five minutes, in which the link delivers what mbps says of each millisecond.
func madeUpTrace(t *testing.T, mbps func(ms int) float64) (file string) {
	const bitsInAChance = 1500 * 8
	var text []byte
	credit := 0.0
	for ms := 1; ms < 300_000; ms++ {
		for credit += mbps(ms) * 1000; credit >= bitsInAChance; credit -= bitsInAChance {
			text = fmt.Appendln(text, ms)
		}
	}
	file = filepath.Join(t.TempDir(), "trace")
	if err := os.WriteFile(file, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return file
}

// wandering returns a rate that wanders around a median, by a spread in its logarithm that it takes seconds to cross.
func wandering(random *rand.Rand, median, spread float64) func(ms int) float64 {
	const memoryMs = 3000
	level := 0.0
	return func(int) float64 {
		level += -level/memoryMs + spread*math.Sqrt(2.0/memoryMs)*random.NormFloat64()
		return median * math.Exp(level)
	}
}

const vans = `
seed: %d
duration: 150s
links:
  wire: {capacity: 10Mbps, delay: 20ms}
  radio: {trace: "%s", delay: 25ms, queue: {size: 500ms}}
cameras:
  - {name: drone, count: 4, path: [wire]}
viewers:
  - {name: van, count: 12, path: [radio], watch: {cameras: drone}}
`

// vanFigures are means of three seeds.
type vanFigures struct{ worst, kbps, noPicture, changes, padding float64 }

func driveVans(t *testing.T, link func(*rand.Rand) func(ms int) float64) (f vanFigures) {
	const seeds = 3
	for seed := uint64(1); seed <= seeds; seed++ {
		s := parse(t, fmt.Sprintf(vans, seed, madeUpTrace(t, link(rand.New(rand.NewPCG(seed, 0))))))
		checker := check.New(s)
		if err := sim.Run(t.Context(), s, checker, sim.Options{}); err != nil {
			t.Fatal(err)
		}
		r := checker.Finish()
		for _, p := range r.Broken() {
			t.Errorf("seed %d: %v broke: %v", seed, p, r.Promises[p.String()].Examples)
		}
		f.worst += r.GoodPicture.Worst / seeds
		f.kbps += r.AllTime.Kbps / seeds
		f.noPicture += r.AllTime.NoPicture / seeds
		f.changes += r.ChangesPerMinute / seeds
		f.padding += float64(r.Bytes.Padding) / float64(r.Bytes.Video) / seeds
	}
	t.Logf("%+v", f)
	return f
}

func (f vanFigures) holdTo(t *testing.T, limit vanFigures) {
	t.Helper()
	tooLittle := f.worst < limit.worst || f.kbps < limit.kbps
	tooMuch := f.noPicture > limit.noPicture || f.changes > limit.changes || f.padding > limit.padding
	if tooLittle || tooMuch {
		t.Errorf("got %+v, and the limits are %+v", f, limit)
	}
}

// By probes, each fade costs a wait of up to 17 s, or passes for a crowd.
func TestALinkThatFadesWithoutStallingIsFollowedByItsFrames(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes ten seconds")
	}
	t.Parallel()
	fades := func(random *rand.Rand) func(int) float64 {
		const floor, fadeEveryMs, fadeMs = 1.6, 15_000, 2000 // the middle layer always fits
		rate, began := wandering(random, 8, 0.5), -fadeMs
		return func(ms int) float64 {
			if ms-began >= fadeMs && random.IntN(fadeEveryMs) == 0 {
				began = ms
			}
			depth := min(1, 1.5*math.Sin(math.Pi*min(float64(ms-began)/fadeMs, 1)))
			return floor*depth + max(rate(ms), floor)*(1-depth)
		}
	}
	driveVans(t, fades).holdTo(t, vanFigures{worst: 0.993, kbps: 2150, noPicture: 0.008, changes: 6, padding: 0.16})
}

// steadyOnly is the policy that ships, for a link that must never pass for one whose rate varies.
type steadyOnly struct {
	*bwe.Policy
	t      *testing.T
	failed bool
}

func (p *steadyOnly) Decide(now units.Instant, v *bwe.View) bwe.Decision {
	d := p.Policy.Decide(now, v)
	if d.Varying && !p.failed {
		p.failed = true
		p.t.Error("a viewer's link passed for one whose rate varies")
	}
	return d
}

const steadyLink = `
duration: 90s
links:
  wire: {capacity: 10Mbps, delay: 20ms}
  link: {capacity: [2Mbps, 9Mbps], delay: 25ms, LINK}
cameras:
  - {name: drone, count: 2, path: [wire]}
viewers:
  - {name: crew, count: 6, path: [link], watch: {cameras: drone}}
`

// Frames cannot place a link at a layer's edge or see a bucket, so a link that has a rate is left to the probes.
func TestNoSteadyLinkPassesForOneThatFades(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes ten seconds")
	}
	const bursts = "cross: [{kind: onoff, rate: 1500kbps, burst: 1s, idle: 2s}]"
	for name, link := range map[string]string{
		"jitter":       "jitter: [2ms, 12ms]",
		"batches":      "batch: [4ms, 30ms]",
		"loss":         "loss: {rate: 2%}",
		"a policer":    "queue: {kind: policer, size: 300ms}",
		"a shaper":     "queue: {kind: shaper, size: 200ms, burst: [5ms, 100ms]}",
		"bursts":       bursts,
		"a fair queue": "queue: {kind: fq_codel}, " + bursts,
		"a download":   "queue: {size: 100ms}, cross: [{kind: tcp, flows: 1, from: 20s}]",
		"steps":        "steps: [{at: 20s, capacity: 1500kbps}, {at: 40s, capacity: 8Mbps}, {at: 60s, capacity: 3Mbps}]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			policy := func(random *rand.Rand) feed.Policy { return &steadyOnly{Policy: bwe.NewPolicy(random), t: t} }
			run(t, strings.Replace(steadyLink, "LINK", link, 1), sim.Options{Policy: policy})
		})
	}
}

// With a fixed margin under a mean that weighs each byte, a viewer stays on the base layer for seconds after each fade.
func TestALinkThatDeliversInBurstsHasItsLayerBackSoonAfterAFade(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes ten seconds")
	}
	t.Parallel()
	bursts := func(random *rand.Rand) func(int) float64 {
		const burstEveryMs, stallEveryMs, stallMs, fadeEveryMs, fadeMs = 10, 1500, 70, 35_000, 700
		rate, resumes := wandering(random, 3.6, 0.15), 0
		return func(ms int) float64 {
			mbps := rate(ms)
			if random.IntN(stallEveryMs) == 0 {
				resumes = ms + stallMs
			}
			if ms%fadeEveryMs < fadeMs {
				mbps /= 12
			}
			if ms < resumes || ms%burstEveryMs != 0 {
				return 0
			}
			return mbps * burstEveryMs
		}
	}
	driveVans(t, bursts).holdTo(t, vanFigures{worst: 0.955, kbps: 1330, noPicture: 0.017, changes: 7.5, padding: 0.025})
}
