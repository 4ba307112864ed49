package player

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// bear returns the layer in each second, on a device that loses so many frames of it.
func bear(seconds int, lost func(second int, layer media.Layer) int) (layers []media.Layer) {
	var b burden
	layer := media.Layer(media.MaxLayers - 1)
	for second := range seconds {
		b.lost += lost(second, layer)
		layer = b.highest(units.Instant(time.Hour).Add(time.Duration(second)*time.Second), layer)
		layers = append(layers, layer)
	}
	return layers
}

func TestASlowDeviceSettlesOnALayerThatItDecodes(t *testing.T) {
	for decodes := range media.Layer(media.MaxLayers - 1) {
		layers := bear(3600, func(_ int, layer media.Layer) int { return 20 * int(max(0, layer-decodes)) })
		var changes []int
		wrong := 0
		for second := 1; second < len(layers); second++ {
			if layers[second] != layers[second-1] {
				changes = append(changes, second)
			}
			if layers[second] != decodes {
				wrong++
			}
		}
		for i := 4; i < len(changes); i++ {
			if changes[i]-changes[i-4] < 300 {
				t.Errorf("layer %d: five changes in five minutes: %v", decodes, changes[i-4:i+1])
			}
		}
		if wrong > len(layers)/30 {
			t.Errorf("layer %d: %d s of an hour were on another", decodes, wrong)
		}
	}
}

func TestADeviceThatWasOnlyBusyGetsItsLayerBack(t *testing.T) {
	for rule, tc := range map[string]struct {
		lost     func(second int) bool
		topAgain int
	}{
		"one long stall":          {func(s int) bool { return s == 10 }, 0},
		"a stall every 5 s":       {func(s int) bool { return s%5 == 0 }, 0},
		"busy for 6 s on the top": {func(s int) bool { return s < 6 }, 6 + 30},
	} {
		layers := bear(600, func(second int, _ media.Layer) int {
			if tc.lost(second) {
				return 100
			}
			return 0
		})
		for second := tc.topAgain; second < len(layers); second++ {
			if layers[second] != media.MaxLayers-1 {
				t.Errorf("%s: on layer %d after %d s", rule, layers[second], second)
				break
			}
		}
	}
}
