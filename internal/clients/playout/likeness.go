package playout

import (
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// likeness finds a change of layer whose Pongs were all lost. A keyframe's own packets say its layer.
type likeness struct {
	rank uint8 // that the newest keyframe's packets gave; zero if none did
	// The packet of a keyframe that parity last began with, and its rank.
	covered     uint16
	coveredRank uint8
}

// hear takes the rank in a packet of a keyframe. One that parity has rebuilt may have none.
func (l *likeness) hear(first bool, rank uint8) {
	if first || rank != 0 {
		l.rank = rank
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
	return int(l.rank) != int(keyframe.Layer)+1
}
