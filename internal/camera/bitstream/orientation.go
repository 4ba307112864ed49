package bitstream

import (
	"bytes"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const displayOrientation = 47 // H.264 §D.1.27

// OrientationIn returns the payload of the display orientation in an SEI unit of H.264, or nil.
func OrientationIn(sei []byte) []byte {
	rest := h264.EmulationPreventionRemove(sei[1:])
	number := func() (n int) {
		for more := true; more && len(rest) > 0; rest = rest[1:] {
			n, more = n+int(rest[0]), rest[0] == 0xff
		}
		return n
	}
	for len(rest) > 2 {
		kind, size := number(), number()
		size = min(size, len(rest))
		if kind == displayOrientation {
			return rest[:size]
		}
		rest = rest[size:]
	}
	return nil
}

// Orientation repeats the last display orientation of H.264 before each picture, since ffmpeg 5.1 turns only one that has it there.
// h264_metadata may write it after a keyframe's slices, and a parser then moves it to the next picture.
// So it outlasts an IDR picture, and ends only after a whole interval between two has had none.
type Orientation struct {
	mark   []byte // an SEI unit, with its start code
	recent bool   // one has come with the last IDR picture, or since
}

// Apply takes each picture in turn, with start codes, and returns it or a copy.
func (o *Orientation) Apply(picture []byte) []byte {
	const longest, stopBit = 0xfe, 0x80 // a size of one byte is ample
	at, firstSlice, idr, marked := -len(startCode), -1, false, false
	for unit := range bytes.SplitSeq(picture, []byte(startCode)) {
		if at >= 0 && len(unit) > 0 {
			switch kind := h264.NALUType(unit[0] & 0x1f); {
			case kind == h264.NALUTypeSEI:
				if payload := OrientationIn(unit); len(payload) > 0 && len(payload) <= longest {
					alone := slices.Concat([]byte{byte(kind), displayOrientation, byte(len(payload))}, payload, []byte{stopBit})
					o.mark, marked = append([]byte(startCode), escaped(alone)...), true
				}
			case kind <= h264.NALUTypeIDR && firstSlice < 0:
				firstSlice, idr = at, kind == h264.NALUTypeIDR
			}
		}
		at += len(startCode) + len(unit)
	}
	if idr && !marked && !o.recent {
		o.mark = nil
	}
	if o.recent = marked || o.recent && !idr; o.mark == nil || firstSlice < 0 {
		return picture
	}
	return slices.Concat(picture[:firstSlice], o.mark, picture[firstSlice:])
}
