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
// So it outlasts an IDR picture unless Foresee says otherwise, and ends only after a whole interval between two has had none.
type Orientation struct {
	// Turns is how many quarter turns clockwise the container asks for. A mark replaces that.
	Turns int

	mark     []byte // an SEI unit, with its start code
	recent   bool   // one has come with the last IDR picture, or since
	pictures int    // since the last IDR picture
	written  bool   // into the last picture
	adrift   bool   // the last mark came neither with an IDR picture nor with the next
}

// Marked reports whether a picture, with start codes, has a display orientation.
func Marked(picture []byte) bool {
	mark, _, _ := markOf(picture)
	return mark != nil
}

// Awaits reports whether the next picture should be foreseen, before this one is applied. A mark may be due though none is in force.
func (o *Orientation) Awaits(picture []byte, due bool) bool {
	if o.mark == nil && !due {
		return false
	}
	mark, _, idr := markOf(picture)
	return idr && mark == nil
}

// Foresee takes the picture after one that Awaits it.
func (o *Orientation) Foresee(next []byte) {
	if mark, _, _ := markOf(next); mark != nil || !o.adrift {
		o.mark, o.recent = mark, mark != nil
	}
}

// Apply takes each picture in turn, with start codes, and returns it or a copy.
func (o *Orientation) Apply(picture []byte) []byte {
	mark, firstSlice, idr := markOf(picture)
	o.pictures++
	if idr {
		o.pictures = 0
	}
	switch {
	case mark != nil:
		o.mark, o.recent, o.adrift = mark, true, o.pictures > 1
	case idr && o.recent:
		o.recent = false
	case idr:
		o.mark = nil
	}
	mark = o.mark
	switch {
	case firstSlice < 0:
		return picture
	case mark == nil && o.Turns != 0:
		// After three flags come the angle anticlockwise, in 65,536ths of a turn, and a period of 1.
		mark = markWith([]byte{byte(-o.Turns&3) << 3, 0, 0x09})
	case mark == nil && o.written:
		mark = upright
	case mark == nil:
		return picture
	}
	o.written = o.mark != nil
	return slices.Concat(picture[:firstSlice], mark, picture[firstSlice:])
}

// upright is the least angle that is not zero, which ffmpeg rounds to that. Version 9 would ignore zero or a cancellation, and keep the last turn.
var upright = markWith([]byte{0, 0, 0x29})

// Turns reports whether a display orientation is other than upright.
func Turns(payload []byte) bool {
	f := Fields{Data: payload}
	return len(payload) > 0 && f.Fixed(1) == 0 && f.Fixed(2)+f.Fixed(16) != 0
}

// markOf returns a picture's last display orientation as a unit of its own, or nil, and where its first slice begins, or -1.
func markOf(picture []byte) (mark []byte, firstSlice int, idr bool) {
	const longest = 0xfe // a size of one byte is ample
	at, firstSlice := -len(startCode), -1
	for unit := range bytes.SplitSeq(picture, []byte(startCode)) {
		if at >= 0 && len(unit) > 0 {
			switch kind := h264.NALUType(unit[0] & 0x1f); {
			case kind == h264.NALUTypeSEI:
				if payload := OrientationIn(unit); len(payload) > 0 && len(payload) <= longest {
					mark = markWith(payload)
					if !Turns(payload) {
						mark = upright
					}
				}
			case kind <= h264.NALUTypeIDR && firstSlice < 0:
				firstSlice, idr = at, kind == h264.NALUTypeIDR
			}
		}
		at += len(startCode) + len(unit)
	}
	return mark, firstSlice, idr
}

func markWith(payload []byte) []byte {
	const stopBit = 0x80
	unit := slices.Concat([]byte{byte(h264.NALUTypeSEI), displayOrientation, byte(len(payload))}, payload, []byte{stopBit})
	return append([]byte(startCode), escaped(unit)...)
}
