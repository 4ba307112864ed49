package baseline

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/gcc"
)

// Kalman is the filter of draft-ietf-rmcat-gcc-02 §5.3, in milliseconds as
// there. The zero Kalman is ready to use.
type Kalman struct {
	m, e, noise float64 // the mean gradient, its error, and the variance about it
	elapsed     float64 // the mean time between groups
}

// Update implements gcc.Filter.
func (k *Kalman) Update(g gcc.Gradient) gcc.Trend {
	const q, chi, ms = 1e-3, 0.01, float64(time.Millisecond)
	elapsed := max(float64(g.Elapsed)/ms, 1)
	if k.elapsed == 0 {
		k.e, k.noise, k.elapsed = 0.1, 1, elapsed
	}
	k.elapsed += (elapsed - k.elapsed) / 16

	z := float64(g.Delay)/ms - k.m
	alpha := math.Pow(1-chi, 30*k.elapsed/1000)
	k.noise = max(alpha*k.noise+(1-alpha)*min(z*z, 9*k.noise), 1)
	gain := (k.e + q) / (k.noise + k.e + q)
	k.m += gain * z
	k.e = (1 - gain) * (k.e + q)
	return gcc.Trend(k.m / k.elapsed * float64(gcc.TrendSpan))
}
