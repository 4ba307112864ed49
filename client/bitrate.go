package client

import (
	"errors"
	"sync/atomic"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// bitrates is what each layer's encoder is to be set to, for any goroutine to read.
type bitrates [media.MaxLayers]atomic.Int64

// start takes the stated rates, and returns what the publisher is to call with each new one: nil unless they adapt.
func (b *bitrates) start(stated []units.Bitrate, adaptive bool) (set func(media.Layer, units.Bitrate)) {
	set = func(l media.Layer, rate units.Bitrate) { b[l].Store(int64(rate)) }
	for l, rate := range stated {
		set(media.Layer(l), rate)
	}
	if !adaptive {
		return nil
	}
	return set
}

// checkAdaptive says what an Adaptive publisher lacks.
func (c PublishConfig) checkAdaptive() error {
	if !c.Adaptive {
		return nil
	}
	if len(c.Bitrates) == 0 {
		return errors.New("an Adaptive publisher needs the Bitrates, which are the most that each layer is given")
	}
	for l := 1; l < len(c.Bitrates); l++ {
		if c.Bitrates[l] <= c.Bitrates[l-1] {
			return errors.New("each of an Adaptive publisher's Bitrates must be higher than the one before it")
		}
	}
	return nil
}

// Bitrate returns what a layer's encoder is to make now, in bits a second, or zero if no Bitrates were given.
// That is the layer's entry in Bitrates, unless the Publisher is Adaptive and its uplink is thin. It never waits, so ask for each frame.
func (p *Publisher) Bitrate(layer int) int {
	if layer < 0 || layer >= p.layers {
		return 0
	}
	return int(p.bitrates[layer].Load())
}

// Thin reports whether an Adaptive publisher's uplink has no room for some layer's entry in Bitrates. One frame that
// is far larger than the others then freezes the picture, so encoders should make none. It never waits.
func (p *Publisher) Thin() bool { return p.thin.Load() }
