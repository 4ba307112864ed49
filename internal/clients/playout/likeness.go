package playout

import (
	"bytes"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// maxShape is more of a parameter set than comes before the picture's size.
const maxShape = 256

// likeness finds a change of layer whose Pongs were all lost. A keyframe's own packets say its layer.
//
// An older relay's do not. That announces each change, but not a keyframe
// within a layer, which has the same size of picture as the one before.
type likeness struct {
	rank   uint8 // that the newest keyframe's packets gave; zero if none did
	ranked bool  // some keyframe's have
	// The packet of a keyframe that parity last began with, and its rank.
	covered     uint16
	coveredRank uint8

	announced units.Instant // when a Pong last came unasked
	// The last keyframe that was not in doubt.
	layer media.Layer
	shape []byte
}

// hear takes the rank in a packet of a keyframe. One that parity has rebuilt may have none.
func (l *likeness) hear(first bool, rank uint8) {
	if first || rank != 0 {
		l.rank, l.ranked = rank, l.ranked || rank != 0
	}
}

// rebuilt returns the rank of a packet that parity has rebuilt, or zero.
func (l *likeness) rebuilt(seq uint16) uint8 {
	if seq != l.covered {
		return 0
	}
	return l.coveredRank
}

// layerOr returns the layer of the newest keyframe, and so of the frames that follow it, or a guess if it gave none.
// Pongs are only that: they overtake video that is held up, and are overtaken.
func (l *likeness) layerOr(guess media.Layer) media.Layer {
	if l.rank == 0 || l.rank > media.MaxLayers {
		return guess
	}
	return media.Layer(l.rank - 1)
}

// doubts takes a whole keyframe, and reports whether it may be of another layer than it is labelled with.
func (l *likeness) doubts(keyframe media.Frame) bool {
	if l.ranked {
		return int(l.rank) != int(keyframe.Layer)+1
	}
	shape := codec.Shape(keyframe.Codec, keyframe.Data)
	shape = shape[:min(len(shape), maxShape)]
	alike := len(shape) > 0 && bytes.Equal(shape, l.shape)
	if !alike && keyframe.Layer == l.layer && l.announced < keyframe.Captured && l.shape != nil {
		return true
	}
	l.layer, l.shape = keyframe.Layer, append([]byte{}, shape...)
	return false
}
