package synthetic

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/lab/encoder"
)

// recorded is a real encoder's recording, scaled to a layer's rate and frame rate.
type recorded struct {
	model       *encoder.Model
	replay      *encoder.Replay
	random      *rand.Rand
	mean        float64 // bytes a frame
	stride      float64 // pictures a frame. Leaving pictures out makes a keyframe no larger
	frameTime   time.Duration
	sinceHeeded time.Duration
}

func newRecorded(model *encoder.Model, mean, stride float64, frameTime time.Duration, random *rand.Rand) *recorded {
	return &recorded{model: model, replay: model.Replay(random), random: random, mean: mean, stride: stride, frameTime: frameTime, sinceHeeded: time.Hour}
}

// answer takes a request to come halfway between two captures, so that the
// keyframe is the capture nearest to the end of the recorded delay.
func (e *recorded) answer() (frames int, heeded bool) {
	delay, heeded := e.model.Answer(e.sinceHeeded, e.random)
	if heeded {
		e.sinceHeeded = 0
	}
	return int(delay / e.frameTime), heeded
}

func (e *recorded) size(motion float64, keyframe bool) int {
	e.sinceHeeded += e.frameTime
	frames := e.replay.Next(motion < 1, keyframe)
	if frames == 0 {
		return 0
	}
	if keyframe {
		frames /= e.stride / e.model.Stride()
	}
	return max(int(math.Round(frames*e.mean)), smallestFrame)
}
