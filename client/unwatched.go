package client

import (
	"fmt"
	"sync/atomic"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Unwatched says which layers a [Publisher] sends while nobody wants them. The others rest.
type Unwatched uint8

// The choices.
const (
	// SendBase keeps the lowest layer flowing, so that a first picture waits for nothing.
	SendBase Unwatched = iota
	// SendAll lets no layer rest.
	SendAll
	// SendNothing lets the lowest rest too. The camera stays listed, and its first
	// viewer waits for as long as the program takes to make a keyframe.
	SendNothing
)

// mayRest returns the layers that are sent only on demand.
func (u Unwatched) mayRest() (media.LayerSet, error) {
	switch u {
	case SendBase:
		return media.AllLayers.Without(media.Base), nil
	case SendAll:
		return 0, nil
	case SendNothing:
		return media.AllLayers, nil
	}
	return 0, fmt.Errorf("the Unwatched is %d; give SendBase, SendAll or SendNothing", u)
}

// resting is the layers that rest, for any goroutine to read.
type resting struct{ layers atomic.Uint32 }

// set takes the layers that rest from now on, and tells changed of each that starts or stops.
func (r *resting) set(layers media.LayerSet, changed func(layer int, wanted bool)) {
	before := media.LayerSet(r.layers.Swap(uint32(layers)))
	for l := range media.Layer(media.MaxLayers) {
		if changed != nil && layers.Has(l) != before.Has(l) {
			changed(int(l), !layers.Has(l))
		}
	}
}

// Wanted reports whether a layer's frames are of use now. It never waits, so ask for each frame.
// See [PublishConfig.OnLayerWanted], which it may be called from.
func (p *Publisher) Wanted(layer int) bool {
	return layer >= 0 && layer < p.layers && !media.LayerSet(p.resting.layers.Load()).Has(media.Layer(layer))
}
