package bitstream

import (
	"bytes"
	mathbits "math/bits"
)

// Kind says what a picture of AV1, or of MPEG-1, -2 or -4, is built on.
type Kind int

// The kinds, in the order of their codes.
const (
	Intra Kind = iota
	Predicted
	Bidirectional
)

// Slot is a picture's place in the order of showing, in a stream whose numbers count frames.
type Slot struct {
	Order, Orders int // the number wraps at its period, which is 0 if the stream has no such number
	Kind          Kind
	Field         bool // it is half a picture, and the other half has its number
	Restarts      bool // it begins a group, whose numbers count from 0
	LowDelay      bool // a decoder does not wait for B-frames
}

// MPEG2Slot follows H.262 §6.2.3 and §6.2.3.1.
func MPEG2Slot(packet []byte, lowDelay bool) Slot {
	const ofPicture, frame = 8, 3
	before, header, _ := bytes.Cut(packet, []byte(startCode+"\x00"))
	f := &Fields{Data: header}
	s := Slot{Order: f.Fixed(10), Orders: 1 << 10, Kind: Kind(f.Fixed(3) - 1), LowDelay: lowDelay}
	if f.bad {
		return Slot{}
	}
	s.Restarts = bytes.Contains(before, []byte(startCode+"\xb8"))
	_, extension, _ := bytes.Cut(header, []byte(startCode+"\xb5"))
	s.Field = len(extension) > 2 && extension[0]>>4 == ofPicture && extension[2]&3 != frame
	return s
}

// Layer is what MPEG-4's video object layer says of its pictures' times.
type Layer struct {
	ticks    int // in a second
	step     int // from one frame's place to the next's, or 0 if that is not known
	lowDelay bool
}

// Slot takes a packet, with any header, and follows ISO/IEC 14496-2 §6.2.5.
func (l *Layer) Slot(packet []byte) Slot {
	before, header, _ := bytes.Cut(packet, []byte(startCode+"\xb6"))
	for part := range bytes.SplitSeq(before, []byte(startCode)) {
		if len(part) > 1 && part[0]>>4 == 2 {
			*l = readLayer(&Fields{Data: part[1:]})
		}
	}
	if l.step == 0 || l.ticks%l.step != 0 {
		return Slot{}
	}
	f := &Fields{Data: header}
	s := Slot{Kind: Kind(f.Fixed(2)), Orders: l.ticks / l.step, LowDelay: l.lowDelay}
	for f.Fixed(1) == 1 { // whole seconds
	}
	f.Fixed(1) // a marker
	s.Order = f.Fixed(l.width()) / l.step
	if f.bad || s.Order >= s.Orders {
		return Slot{}
	}
	return s
}

func (l *Layer) width() uint32 { return uint32(max(1, mathbits.Len(uint(max(1, l.ticks)-1)))) }

// readLayer follows §6.2.3. A clock that ticks no faster than a camera films counts frames, whether or not the rate is said to be fixed.
func readLayer(f *Fields) Layer {
	const ownAspect, rectangular, fastestCamera = 15, 0, 60
	l := Layer{lowDelay: true}
	f.Fixed(9) // random access, and its type
	if identified := f.Fixed(1) == 1; identified {
		f.Fixed(7)
	}
	if f.Fixed(4) == ownAspect {
		f.Fixed(16)
	}
	if controlled := f.Fixed(1) == 1; controlled {
		f.Fixed(2) // its chroma
		l.lowDelay = f.Fixed(1) == 1
		if buffered := f.Fixed(1) == 1; buffered {
			f.at += 79
		}
	}
	shape := f.Fixed(2)
	f.Fixed(1) // markers
	l.ticks = f.Fixed(16)
	f.Fixed(1)
	if fixed := f.Fixed(1) == 1; fixed {
		l.step = f.Fixed(l.width())
	} else if l.ticks <= fastestCamera {
		l.step = 1
	}
	if f.bad || shape != rectangular {
		return Layer{}
	}
	return l
}
