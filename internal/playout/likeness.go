package playout

import (
	"bytes"

	"github.com/steadycast/steadycast/internal/codec"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

// maxShape is more of a parameter set than comes before the picture's size.
const maxShape = 256

// likeness finds a change of layer whose Pongs were all lost. A relay announces each change, but
// not a keyframe within a layer, and that has the same size of picture as the one before.
type likeness struct {
	announced units.Instant // when a Pong last came unasked
	// The last keyframe that was not in doubt.
	layer media.Layer
	shape []byte
}

// doubts takes a whole keyframe, and reports whether it may be of another layer than it is labelled with.
func (l *likeness) doubts(keyframe media.Frame) bool {
	shape := codec.Shape(keyframe.Codec, keyframe.Data)
	shape = shape[:min(len(shape), maxShape)]
	alike := len(shape) > 0 && bytes.Equal(shape, l.shape)
	if !alike && keyframe.Layer == l.layer && l.announced < keyframe.Captured && l.shape != nil {
		return true
	}
	l.layer, l.shape = keyframe.Layer, append([]byte{}, shape...)
	return false
}
