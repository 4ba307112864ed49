package encode

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// strides say how each layer thins the source's pictures.
type strides [media.MaxLayers]thinning

// Forecast tells, before a picture is decoded, that no layer will be made of it. The pictures must be in order. The zero Forecast is ready to use.
type Forecast struct{ thin thinning }

// Skips takes each picture's timestamp. It is true only while all layers that are wanted keep the same pictures.
func (f *Forecast) Skips(c *Encoders, s Settings, stamp time.Duration) bool {
	layers := c.strides.Load()
	if layers == nil {
		return false
	}
	f.thin.every, f.thin.interval = layers[media.Base].every, layers[media.Base].interval
	skips := !f.thin.keeps(stamp)
	for n := range s.Ladder {
		skips = skips && (layers[n].every == f.thin.every || !c.IsWanted(s, n))
	}
	return skips
}

// glanced takes the place of Offer for a picture that a Forecast has skipped. Every layer keeps the next that is not.
func (l *Layers) glanced() {
	l.thin.toSkip = 0
	for _, e := range l.encoders {
		e.thin.toSkip = 0
	}
}
