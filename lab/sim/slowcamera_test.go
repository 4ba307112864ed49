package sim_test

import (
	"fmt"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sweep"
)

// watchSlowCamera has three viewers watch one on clean, wide links.
func watchSlowCamera(t *testing.T, seed uint64, camera string) *check.Result {
	s := testkit.Must(scenario.Parse("slow-camera.yaml", fmt.Appendf(nil, `
duration: 70s
relays: 2
links:
  wide: {capacity: 20Mbps, delay: 15ms}
cameras:
  - {name: cam, path: [wide], %s}
viewers:
  - {name: v, count: 2, path: [wide], watch: {cameras: cam}}
  - {name: w, path: [wide], carrier: websocket, watch: {cameras: cam}}
`, camera), scenario.Options{Seed: &seed}))
	return testkit.Must(sweep.Judge(t.Context(), s, nil))
}

const slowestCamera = "fps: 0.4, keyframe_every: 60s, keyframe_ratio: 3, layers: [12kbps, 48kbps, 140kbps]"

func TestASlowCamerasViewersHoldItsTopLayer(t *testing.T) {
	wholeScenarios(t)
	for _, camera := range []string{
		"fps: 4, keyframe_every: 1s, keyframe_ratio: 3",
		"fps: 3, keyframe_every: 2s, keyframe_ratio: 2",
		"fps: 2, keyframe_every: 500ms, keyframe_ratio: 1, layers: [60kbps, 240kbps, 700kbps]",
		"fps: 1, keyframe_every: 1s, keyframe_ratio: 1, layers: [30kbps, 120kbps, 350kbps]",
		"fps: 0.5, keyframe_every: 60s, keyframe_ratio: 3, layers: [12kbps, 48kbps, 140kbps]",
		slowestCamera,
	} {
		t.Run(camera, func(t *testing.T) {
			for seed := uint64(1); seed <= 4; seed++ {
				result := watchSlowCamera(t, seed, camera)
				heldOnSeed(t, seed, result, check.RightLayer)
				heldOnSeed(t, seed, result, check.Steady)
			}
		})
	}
}

func TestACameraOfTwoLargeKeyframesASecondDoesNotFreeze(t *testing.T) {
	wholeScenarios(t)
	holdsOnManySeeds(t, "testdata/two-frames-a-second.yaml", check.BaseFlows)
}

// Until its third frame nobody can tell it from one that has stopped.
func TestTheSlowestCameraLosesNoFrameAtItsStart(t *testing.T) {
	if wholeScenarios(t); testkit.KnownBug(t, "base_flows broke on seed") {
		return
	}
	for seed := uint64(1); seed <= 20; seed++ {
		heldOnSeed(t, seed, watchSlowCamera(t, seed, slowestCamera), check.BaseFlows)
	}
}
