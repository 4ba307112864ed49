package transcode

import (
	"cmp"
	"math"
	"math/bits"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Cores returns about what it takes to decode the stream and encode all those layers. journal/decisions/gateway/the-gateway.md has the measurements.
func Cores(s decode.Shape, codec client.Codec, layers encode.Ladder) float64 {
	const decoding = 0.55 // for each load, with the check and the scaling
	encoding := [...]float64{client.VP8: 0.9, client.H264: 0.7}[codec]
	cores := decoding * s.Load()
	for _, layer := range layers {
		width, height := layer.Size(cmp.Or(s.Width, 1920), cmp.Or(s.Height, 1080))
		rate := s.Rate / math.Ceil(s.Rate/encode.MaxRate)
		cores += encoding * decode.Shape{Width: width, Height: height, Rate: rate / float64(layer.Stride(width, height, rate))}.Load()
	}
	return max(cores, 0.1)
}

// UsualCores returns about what a camera of 1080p takes while it is watched on all those layers.
func UsualCores(codec client.Codec, layers encode.Ladder) float64 {
	return Cores(decode.Shape{Rate: 30}, codec, layers.OrUsual())
}

// cores returns what those layers take. One that is passed keeps half an encoder's, since a relay's failure has many cameras make keyframes at once.
func (o Orders) cores(ladder encode.Ladder, set media.LayerSet) float64 {
	var layers encode.Ladder
	for n, layer := range ladder {
		if set.Has(media.Layer(n)) {
			layers = append(layers, layer)
		}
	}
	cores := Cores(o.Shape, o.Codec, layers)
	if o.Passed > 0 && set.Has(media.Layer(len(ladder)-1)) {
		return (cores + Cores(o.Shape, o.Codec, layers[:len(layers)-1])) / 2
	}
	return cores
}

// Budget is the cores that one job holds.
type Budget struct {
	// Reserve asks to hold so many cores from now on, and reports whether it may. Fewer than before must be granted.
	Reserve func(cores float64) bool

	reserved float64
	granted  media.LayerSet
}

// Grant reserves cores for as many of the wanted layers as it can, from the lowest. It fails with ErrNoRoom if that is none.
func (b *Budget) Grant(ladder encode.Ladder, o Orders) (media.LayerSet, error) {
	for set := o.Wanted; set != 0; set = withoutHighest(set) {
		hasGrown := withoutHighest(set) == 0 && b.granted&set != 0 // so its decoder runs on in any case
		if b.hold(o.cores(ladder, set)) || hasGrown {
			b.granted = set
			return set, nil
		}
	}
	b.granted = 0
	if o.Wanted != 0 || o.Standby && !b.hold(o.cores(ladder, 0)) {
		return 0, ErrNoRoom
	}
	return 0, nil
}

// Release gives them all back.
func (b *Budget) Release() { b.hold(0) }

func (b *Budget) hold(cores float64) bool {
	if cores != b.reserved && !b.Reserve(cores) {
		return false
	}
	b.reserved = cores
	return true
}

func withoutHighest(set media.LayerSet) media.LayerSet {
	return set.Without(media.Layer(bits.Len8(uint8(set)) - 1))
}
