package publisher

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// together is how close two layers' keyframes are when one waits for the other.
	together = 150 * time.Millisecond
	// The lower layer is moved between one and two of these later, once whatever
	// called for both has settled.
	staggerAfter = 2 * time.Second
)

// stagger keeps the layers' keyframes apart. A failover asks for them all at
// once, and a request restarts an encoder's period, so they would come at once
// ever after: each time, the largest would queue on the uplink behind the rest.
// One more request moves a lower layer, which is the cheaper, out of step.
type stagger struct {
	asked [media.MaxLayers]units.Instant
	due   [media.MaxLayers]units.Instant // zero unless the layer is to be moved
}

// note records a request to the encoder.
func (s *stagger) note(now units.Instant, layer media.Layer, random *rand.Rand) {
	s.asked[layer], s.due[layer] = now, 0
	for other := range media.Layer(media.MaxLayers) {
		if other != layer && now.Sub(s.asked[other]) < together {
			s.due[min(layer, other)] = now.Add(staggerAfter + time.Duration(random.Int64N(int64(staggerAfter))))
		}
	}
}

// keepTo leaves alone the layers that are not among those being sent.
func (s *stagger) keepTo(sent media.LayerSet) {
	for l := range s.due {
		if !sent.Has(media.Layer(l)) {
			s.due[l] = 0
		}
	}
}

// movesAt returns when a layer should be asked for a keyframe, or Never.
func (s *stagger) movesAt(layer media.Layer) units.Instant {
	if s.due[layer] == 0 {
		return units.Never
	}
	return s.due[layer]
}
