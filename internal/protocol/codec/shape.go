package codec

import (
	"bytes"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Shape returns the part of a whole keyframe that says how large its picture is, or nil if it has none.
// It is for comparing: in H.264 it is all of the sequence parameter set.
func Shape(c media.Codec, keyframe []byte) []byte {
	if c == media.H264 {
		for rest, more := keyframe, true; more; {
			var unit []byte
			if unit, rest, more = bytes.Cut(rest, startCode); len(unit) > 0 && unit[0]&nalType == nalSPS {
				return unit
			}
		}
		return nil
	}
	const width, end = 6, 10 // RFC 6386 §9.1
	if len(keyframe) < end {
		return nil
	}
	return keyframe[width:end]
}
