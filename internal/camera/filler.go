package camera

import (
	"bytes"

	"github.com/steadycast/steadycast/internal/units"
)

// fullShare is how much of its rate a layer is filled up to. It is under what
// the encoders make of a moving picture, so only a still one is filled.
const fullShare = 0.85

// filler holds a layer at its rate while the picture is still. Relays choose and
// pace layers by their measured rates, so one that shrank while the camera was
// parked would overrun its viewers' links just when there is something to see.
type filler struct {
	perFrame units.Bytes
	ahead    units.Bytes // what earlier frames had over their share
}

// lacking returns how much to add to a frame of that size.
func (f *filler) lacking(size units.Bytes) units.Bytes {
	const remembered = 2 * keyframeRatio // frames: an encoder pays a keyframe back with smaller ones
	over := f.ahead + size - f.perFrame
	f.ahead = min(max(over, 0), remembered*f.perFrame)
	return max(-over, 0)
}

// A decoder takes what follows a frame's last partition for zeros in any case.
func fillVP8(frame []byte, n int) []byte { return append(frame, make([]byte, n)...) }

// H.264 §7.3.2.7: filler data.
func fillH264(frame []byte, n int) []byte {
	frame = append(frame, 0, 0, 0, 1, 12)
	return append(append(frame, bytes.Repeat([]byte{0xff}, n)...), 0x80)
}
