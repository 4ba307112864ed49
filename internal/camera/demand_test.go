package camera

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAWatchedCameraWhosePicturesGrowOnAFullGatewayKeepsItsLowestLayer(t *testing.T) {
	var r Resting
	r.Ladder = r.Ladder.orUsual()
	small, large := shape{width: 1280, height: 720, rate: 30}, shape{width: 3840, height: 2160, rate: 30}
	r.Reserve = func(cores float64) bool { return cores <= small.cores(r.Codec, r.Ladder[:2]) }
	for _, step := range []struct {
		rule   string
		shape  shape
		wanted []int
		made   uint32
	}{
		{"both fit", small, []int{0, 1}, 0b11},
		{"it grows", large, []int{0, 1}, 0b01},
		{"it stays so", large, []int{0, 1}, 0b01},
		{"its viewers leave", large, nil, 0},
		{"a newcomer finds no room", large, []int{0}, 0},
	} {
		r.shape.Store(&step.shape)
		if r.grant(step.wanted); r.demand.granted.Load() != step.made {
			t.Errorf("%s: the layers %02b are made", step.rule, r.demand.granted.Load())
		}
	}
}

// Its larger decoder takes cores that nobody has kept for it.
func TestAWatchedCameraWhosePicturesGrowOnAFullGatewayKeepsAllItsLayers(t *testing.T) {
	if testkit.KnownBug(t, `its viewers have lost a layer`) {
		return
	}
	var r Resting
	r.Ladder = r.Ladder.orUsual()
	small, large := shape{width: 1280, height: 720, rate: 30}, shape{width: 1920, height: 1080, rate: 30}
	r.Reserve = func(cores float64) bool { return cores <= small.cores(r.Codec, r.Ladder[:2]) }
	r.shape.Store(&small)
	r.grant([]int{0, 1})
	r.shape.Store(&large)
	if made := r.grant([]int{0, 1}); made == 0 {
		t.Fatal("it is dark")
	} else if made == 1 {
		t.Error("its viewers have lost a layer")
	}
}
