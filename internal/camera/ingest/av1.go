package ingest

import (
	"encoding/binary"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/av1"
)

// OBU is one of AV1's units (§5.3). The library refuses those of a stream with layers.
type OBU struct {
	Kind           av1.OBUType
	Whole, Payload []byte // the first has its size
}

// Flags in an OBU's first byte.
const obuExtended, obuSized = 0b100, 0b10

// BeginsFrame reports whether its payload begins with a frame's header.
func (u OBU) BeginsFrame() bool {
	const frameHeader, frame av1.OBUType = 3, 6
	return u.Kind == frameHeader || u.Kind == frame
}

// Layers returns those that it belongs to (§5.3.3).
func (u OBU) Layers() (temporal, spatial int) {
	if u.Whole[0]&obuExtended == 0 {
		return 0, 0
	}
	return int(u.Whole[1] >> 5), int(u.Whole[1] >> 3 & 3)
}

func obuHeaderLength(data []byte) int { return 1 + int(data[0]&obuExtended)/obuExtended }

// withSize returns a single OBU with its size in it.
func withSize(obu []byte) []byte {
	if len(obu) == 0 || obu[0]&obuSized != 0 || len(obu) < obuHeaderLength(obu) {
		return obu
	}
	head := obuHeaderLength(obu)
	obu = slices.Concat(binary.AppendUvarint(slices.Clone(obu[:head]), uint64(len(obu)-head)), obu[head:])
	obu[0] |= obuSized
	return obu
}

// joinOBUs makes a temporal unit of those that RTP has brought.
func joinOBUs(units [][]byte) (data []byte) {
	for _, unit := range units {
		data = append(data, withSize(unit)...)
	}
	return data
}

// OBUs leaves out temporal delimiters, as MP4 does. It returns none if any is malformed.
func OBUs(data []byte) (units []OBU) {
	for len(data) > 0 {
		head := obuHeaderLength(data)
		if len(data) < head {
			return nil
		}
		data = withSize(data) // one that has none is the last
		size, n := binary.Uvarint(data[head:])
		if n <= 0 || size > uint64(len(data)-head-n) {
			return nil
		}
		end := head + n + int(size)
		if kind := av1.OBUType(data[0] >> 3 & 0xf); kind != av1.OBUTypeTemporalDelimiter {
			units = append(units, OBU{kind, data[:end], data[head+n : end]})
		}
		data = data[end:]
	}
	return units
}

// isAV1Keyframe reports whether a temporal unit has a sequence header, and then a key frame that is shown (§7.6.2).
// The header alone may be repeated before any frame.
func isAV1Keyframe(data []byte) bool {
	const (
		reducedStillPicture = 0b1000 // §5.5.1: its frames do not say their type
		shownKeyFrame       = 0b0001 // §5.9.2: show_existing_frame, frame_type and show_frame
	)
	var sequence []byte
	for _, unit := range OBUs(data) {
		switch {
		case len(unit.Payload) == 0:
		case unit.Kind == av1.OBUTypeSequenceHeader:
			sequence = unit.Payload
		case unit.BeginsFrame():
			return sequence != nil && (sequence[0]&reducedStillPicture != 0 || unit.Payload[0]>>4 == shownKeyFrame)
		}
	}
	return false
}
