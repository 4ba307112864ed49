package player

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// A second in which the decoder costs manyLost frames weighs two, and any other takes one off.
	// So one stall of the device, however long, never comes to tooHeavy.
	manyLost, tooHeavy = 3, 8
	// The device may only have been busy. If it fails again, the picture must not keep changing.
	firstRelief, longRelief = 25 * time.Second, 5 * time.Minute
)

// burden limits the layer while the device cannot decode a higher one in time. The relay sees only a link with room.
type burden struct {
	shed         media.Layer // how many layers, from the top
	lost, weight int
	weighAt      units.Instant
	until        units.Instant
}

// highest takes the layer that is coming, and returns the highest that the device is to be sent.
func (b *burden) highest(now units.Instant, layer media.Layer) media.Layer {
	const top = media.MaxLayers - 1
	if now >= b.until && b.shed > 0 { // one at a time, so that a layer which fails is the only one tried
		b.shed--
		b.until = now.Add(time.Duration(b.shed) * firstRelief)
	}
	if now < b.weighAt {
		return top - b.shed
	}
	if b.lost >= manyLost {
		b.weight += 2
	} else {
		b.weight = max(b.weight-1, 0)
	}
	b.lost, b.weighAt = 0, now.Add(time.Second)
	if b.weight >= tooHeavy {
		b.relieve(now, layer)
	}
	return top - b.shed
}

func (b *burden) relieve(now units.Instant, layer media.Layer) {
	relief := firstRelief
	if b.until != 0 && now.Sub(b.until) < longRelief {
		relief = longRelief
	}
	if layer == media.NoLayer {
		layer = media.MaxLayers - 1
	}
	b.weight, b.shed, b.until = 0, max(b.shed, media.MaxLayers-max(layer, media.Base+1)), now.Add(relief)
}
