package selector

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A link whose rate varies never gives a stretch of quiet to wait for. There a layer that has
// failed needs more room instead: so many times as much at first, which fades over waryFor.
// The lower step gains less, and a fade below it costs more.
var wariest = [media.MaxLayers]float64{1: 1.45, 2: 1.15}

const waryFor = 20 * time.Second

// toClimb returns the target from which a layer is taken.
func (s *Selector) toClimb(now units.Instant, in *Input, l media.Layer) units.Bitrate {
	from := in.Needs[l].Climb.From
	if !in.Varying || s.memory.failures[l] == 0 {
		return from
	}
	return from.Times(math.Pow(wariest[l], math.Exp(-float64(now.Sub(s.memory.failed))/float64(waryFor))))
}
