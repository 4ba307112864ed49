package synthetic

import (
	"math"
	"math/rand/v2"

	"github.com/steadycast/steadycast/lab/scenario"
)

// ideal is an encoder that answers at once and keeps exactly to its rate. Sizes are in bytes.
type ideal struct {
	random         *rand.Rand
	mean, keyframe float64
	spread         float64
	// instalments is a ring of what each frame of the coming second gives up
	// to pay for keyframes. What a frame cannot give up falls into arrears.
	instalments []float64
	cursor      int
	arrears     float64
}

func newIdeal(spec *scenario.Camera, mean, stride float64, random *rand.Rand) *ideal {
	return &ideal{
		random: random, mean: mean, keyframe: mean * spec.KeyframeRatio / stride, spread: spec.FrameSpread,
		instalments: make([]float64, max(1, int(math.Round(spec.FPS/stride)))),
	}
}

func (*ideal) answer() (frames int, heeded bool) { return 0, true }

// size makes a still scene's keyframe as large as any.
func (e *ideal) size(motion float64, keyframe bool) int {
	e.arrears += e.instalments[e.cursor]
	e.instalments[e.cursor] = 0
	e.cursor = (e.cursor + 1) % len(e.instalments)
	// Drawn for keyframes too, so that a request shifts no later frame's draw.
	deviation := min(max(e.random.NormFloat64(), -3), 3) * e.spread

	if keyframe {
		size := max(int(math.Round(e.keyframe)), smallestFrame)
		for i := range e.instalments {
			e.instalments[i] += (float64(size) - e.mean) / float64(len(e.instalments))
		}
		return size
	}
	budget := max(e.mean-e.arrears, 0)
	wanted := budget * (1 + deviation)
	if motion < 1 {
		wanted = min(wanted, motion*e.mean*(1+deviation))
	}
	size := max(int(wanted), smallestFrame)
	e.arrears += budget - e.mean + float64(size) - wanted
	return size
}
