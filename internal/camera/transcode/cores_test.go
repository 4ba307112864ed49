package transcode

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

var usualLadder = encode.Ladder{}.OrUsual()

// budgetForTwoLayersOf has room for no more.
func budgetForTwoLayersOf(s decode.Shape) *Budget {
	return &Budget{Reserve: func(cores float64) bool { return cores <= Cores(s, Orders{}.Codec, usualLadder[:2]) }}
}

func TestAWatchedCameraWhosePicturesGrowOnAFullGatewayKeepsItsLowestLayer(t *testing.T) {
	small, large := decode.Shape{Width: 1280, Height: 720, Rate: 30}, decode.Shape{Width: 3840, Height: 2160, Rate: 30}
	budget := budgetForTwoLayersOf(small)
	for _, step := range []struct {
		rule         string
		shape        decode.Shape
		wanted, made media.LayerSet
	}{
		{"both fit", small, 0b11, 0b11},
		{"it grows", large, 0b11, 0b01},
		{"it stays so", large, 0b11, 0b01},
		{"its viewers leave", large, 0, 0},
		{"a newcomer finds no room", large, 0b01, 0},
	} {
		if made, _ := budget.Grant(usualLadder, Orders{Shape: step.shape, Wanted: step.wanted}); made != step.made {
			t.Errorf("%s: the layers %02b are made", step.rule, made)
		}
	}
}

// Its larger decoder takes cores that nobody has kept for it.
func TestAWatchedCameraWhosePicturesGrowOnAFullGatewayKeepsAllItsLayers(t *testing.T) {
	if testkit.KnownBug(t, `its viewers have lost a layer`) {
		return
	}
	small, large := decode.Shape{Width: 1280, Height: 720, Rate: 30}, decode.Shape{Width: 1920, Height: 1080, Rate: 30}
	budget := budgetForTwoLayersOf(small)
	budget.Grant(usualLadder, Orders{Shape: small, Wanted: 0b11})
	if made, _ := budget.Grant(usualLadder, Orders{Shape: large, Wanted: 0b11}); made == 0 {
		t.Fatal("it is dark")
	} else if made == 0b01 {
		t.Error("its viewers have lost a layer")
	}
}
