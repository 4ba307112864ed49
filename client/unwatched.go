package client

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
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
	// SendNothing lets the lowest rest too, from the start. It needs the Bitrates. The camera is listed while
	// [Publisher.Alive] is called, and its first viewer waits for as long as the program takes to make a keyframe.
	SendNothing
)

// mayRest returns the layers that are sent only on demand.
func (c PublishConfig) mayRest() (media.LayerSet, error) {
	all := media.LayerSet(1<<c.Layers - 1)
	switch c.Unwatched {
	case SendBase:
		return all.Without(media.Base), nil
	case SendAll:
		return 0, nil
	case SendNothing:
		if len(c.Bitrates) == 0 {
			return 0, errors.New("SendNothing needs the Bitrates, since there may be no frame to measure")
		}
		return all, nil
	}
	return 0, fmt.Errorf("the Unwatched is %d; give SendBase, SendAll or SendNothing", c.Unwatched)
}

// resting is the layers that rest, for any goroutine to read.
type resting struct {
	layers atomic.Uint32
	read   atomic.Bool // ever
}

// set takes the layers that rest from now on, and tells changed of each that starts or stops.
// It reports whether the program will learn of it.
func (r *resting) set(layers media.LayerSet, changed func(layer int, wanted bool)) bool {
	if changed == nil && !r.read.Load() {
		return false
	}
	before := media.LayerSet(r.layers.Swap(uint32(layers)))
	for l := range media.Layer(media.MaxLayers) {
		if changed != nil && layers.Has(l) != before.Has(l) {
			changed(int(l), !layers.Has(l))
		}
	}
	return true
}

// Wanted reports whether a layer's frames are of use now. It never waits, so ask for each frame.
// See [PublishConfig.OnLayerWanted], which it may be called from.
func (p *Publisher) Wanted(layer int) bool {
	p.resting.read.Store(true)
	return layer >= 0 && layer < p.layers && !media.LayerSet(p.resting.layers.Load()).Has(media.Layer(layer))
}

// Alive says that the camera still has pictures. Under [SendNothing], call it at least once
// a second while that is so. After two seconds with neither a call nor a frame, the camera has gone.
// Like any that stops, it is listed for ten more.
func (p *Publisher) Alive() error {
	return p.do(func(now units.Instant) { p.machine.Alive(now, p.origin.Add(time.Duration(now))) })
}
