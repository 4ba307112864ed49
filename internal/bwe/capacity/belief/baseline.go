package belief

import (
	"math"

	"github.com/steadycast/steadycast/internal/path"
)

const (
	// memory is how many frames the baseline and the noise are measured over.
	memory = 48
	// firstNoise stands in until there are measurements, and resolution is the least to
	// assume: a browser's clock ticks in milliseconds. Both are in seconds.
	firstNoise, resolution = 0.005, 0.0007
	// fastest is a link on which no burst makes a queue, in seconds a bit.
	fastest = 1 / 200e6
)

// baseline is the delay of frames that meet no queue but their own: a line fitted to the
// size of their bursts, and the noise about it. It is all that a link with tokens in its bucket adds.
type baseline struct {
	frames, fitted    float64
	bits, delay       float64 // means
	variance, product float64 // of bits, and its covariance with delay
	perBit            float64 // the slope
	shifted           float64 // how much of the open group's shift it has taken

	scatter float64 // of delay about the likeliest prediction
	noise   float64 // the part of that which is jitter, as a standard deviation
}

// observation is a group's delay, set against the baseline.
type observation struct {
	seen       float64 // the delay, less what jitter adds
	over       float64 // the delay, less the baseline
	serialized float64 // the part of seen that the baseline accounts for
	queued     bool    // over is beyond noise
	slow       bool    // the baseline shows a link that bursts queue on
	noise      float64
	variance   float64 // of its error
	idle       float64 // its likelihood with no queue
}

// floor returns the mean delay that is left to jitter, on a link of that speed.
func (l *baseline) floor(perBit float64) float64 { return l.delay - perBit*l.bits }

// take sets the newest frame of a group against the line, and learns from it unless it met a queue.
func (l *baseline) take(g *group) observation {
	const alike = 4000 // bits: sizes that differ by less say little of the slope
	if l.frames++; l.frames == 1 {
		l.scatter, l.noise = firstNoise, firstNoise
	}
	l.delay, l.shifted = l.delay+g.shift-l.shifted, g.shift
	perBit := max(l.perBit, fastest)
	takes, span := g.burst(perBit)
	bits, delay := (takes-span)/perBit-l.bits, g.delay-l.delay

	// Jitter holds its value for about twice its own size, so close groups say less than distant ones.
	o := observation{seen: g.delay - l.floor(l.perBit), over: delay - l.perBit*bits, noise: l.noise}
	o.variance = square(l.noise) * max(1, 4*l.noise/max(g.elapsed, 0.02)) * (1 + 8/l.frames)
	unsure := square(l.noise*bits) / (l.fitted*l.variance + alike*alike) // of the line, so far from what it was fitted to
	o.idle, o.slow = density(o.over, o.variance+min(unsure, square(l.perBit*bits))), l.perBit*l.product*l.fitted > 25*o.variance
	o.serialized = o.seen - max(o.over, 0)
	reach := 3*l.noise + 0.002 + 0.1/l.frames
	switch o.queued = g.timed && o.over > min(reach, 3*math.Sqrt(o.variance)+resolution); {
	case g.timed && o.over > reach:
		l.delay += reach / (8 * memory) // the route may have grown longer
	case g.timed:
		l.fitted = min(l.fitted+1, memory)
		share := 1 / l.fitted
		l.bits, l.delay = l.bits+share*bits, l.delay+share*delay
		l.variance, l.product = (1-share)*(l.variance+share*bits*bits), (1-share)*(l.product+share*bits*delay)
		l.perBit = max(l.product, 0) / (l.variance + alike*alike*share)
	}
	return o
}

// hear learns the noise from how far off the better of the line and the leader was. The gauge's
// own measure bounds it: a rate that wanders is no noise, and a batch that frames beat against is.
func (l *baseline) hear(off float64, gauge *path.Gauge) {
	const perDeviation = 1.25 // the mean size of a normal value is 0.8
	l.scatter += (min(off*perDeviation, 3*l.noise+0.01/l.frames) - l.scatter) / min(l.frames+2, memory)
	batches := seconds(gauge.Held()-gauge.Noise) * 2 / 7
	l.noise = max(min(l.scatter, 1.5*seconds(gauge.Noise)+0.1/l.frames), batches, resolution)
}

// student returns the density of Student's t at so many variances from its middle, where it is 1.
// With five degrees of freedom, its tails forgive a wild delay.
func student(z float64) float64 {
	t := 1 + z*(1.0/5)
	return 1 / (t * t * t)
}

func density(off, variance float64) float64 { return student(off*off/variance) / math.Sqrt(variance) }

func square(x float64) float64 { return x * x }
