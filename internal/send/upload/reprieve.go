package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// reprieveFor is longer than a relay takes to find that it is impaired, and to hand its cameras on.
const reprieveFor = 20 * time.Second

// Reprieve brings back the layers that were lately shed, since the relay that the source has just left has said that the fault was its own.
func (s *Source) Reprieve(now units.Instant) {
	g := &s.governor
	for layer := media.Layer(media.MaxLayers - 1); layer > g.selector.Layer(); layer-- {
		if at := g.carriedAt[layer]; at != 0 && now.Sub(at) < reprieveFor {
			*g = newGovernor(g.random)
			g.selector.Resume(now, layer, [media.MaxLayers]uint8{})
			return
		}
	}
}
