package camera

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/decode"
)

func TestAWatchedCameraWhosePicturesGrowOnAFullGatewayKeepsItsLowestLayer(t *testing.T) {
	var r Resting
	r.Ladder = r.Ladder.OrUsual()
	small, large := decode.Shape{Width: 1280, Height: 720, Rate: 30}, decode.Shape{Width: 3840, Height: 2160, Rate: 30}
	r.Reserve = func(cores float64) bool { return cores <= coresFor(small, r.Codec, r.Ladder[:2]) }
	for _, step := range []struct {
		rule   string
		shape  decode.Shape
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
	r.Ladder = r.Ladder.OrUsual()
	small, large := decode.Shape{Width: 1280, Height: 720, Rate: 30}, decode.Shape{Width: 1920, Height: 1080, Rate: 30}
	r.Reserve = func(cores float64) bool { return cores <= coresFor(small, r.Codec, r.Ladder[:2]) }
	r.shape.Store(&small)
	r.grant([]int{0, 1})
	r.shape.Store(&large)
	if made := r.grant([]int{0, 1}); made == 0 {
		t.Fatal("it is dark")
	} else if made == 1 {
		t.Error("its viewers have lost a layer")
	}
}
