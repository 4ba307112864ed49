package synthetic

import (
	"math"
	"math/rand/v2"

	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/lab/scenario"
)

// layer is one layer's rate control. Sizes are in bytes, periods in frames.
type layer struct {
	random         *rand.Rand
	mean, keyframe float64
	spread         float64
	period         int // from one unasked keyframe to the next
	firstPeriod    int // stands in for period once, to give the layer its phase
	untilKeyframe  int
	// instalments is a ring of what each frame of the coming second gives up
	// to pay for keyframes. What a frame cannot give up falls into arrears.
	instalments []float64
	cursor      int
	arrears     float64
}

func newLayer(spec *scenario.Camera, rate units.Bitrate, random *rand.Rand) layer {
	mean := float64(rate) / 8 / spec.FPS
	period := max(1, int(math.Round(spec.KeyframeEvery.Seconds()*spec.FPS)))
	return layer{
		random: random, mean: mean, keyframe: mean * spec.KeyframeRatio, spread: spec.FrameSpread,
		period: period, firstPeriod: 1 + random.IntN(period),
		instalments: make([]float64, max(1, int(math.Round(spec.FPS)))),
	}
}

// next returns the size and kind of the layer's next frame, of a scene that
// calls for that share of the rate. A still scene's keyframe is as large as any.
func (l *layer) next(motion float64) (size int, keyframe bool) {
	l.arrears += l.instalments[l.cursor]
	l.instalments[l.cursor] = 0
	l.cursor = (l.cursor + 1) % len(l.instalments)
	// Drawn for keyframes too, so that a request shifts no later frame's draw.
	deviation := min(max(l.random.NormFloat64(), -3), 3) * l.spread

	if l.untilKeyframe > 0 {
		l.untilKeyframe--
		budget := max(l.mean-l.arrears, 0)
		wanted := budget * (1 + deviation)
		if motion < 1 {
			wanted = min(wanted, motion*l.mean*(1+deviation))
		}
		size = max(int(wanted), smallestFrame)
		l.arrears += budget - l.mean + float64(size) - wanted
		return size, false
	}

	l.untilKeyframe = l.period - 1
	if l.firstPeriod > 0 {
		l.untilKeyframe, l.firstPeriod = l.firstPeriod-1, 0
	}
	size = max(int(math.Round(l.keyframe)), smallestFrame)
	for i := range l.instalments {
		l.instalments[i] += (float64(size) - l.mean) / float64(len(l.instalments))
	}
	return size, true
}
