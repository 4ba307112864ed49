package verify

import "encoding/binary"

// afterRecord returns what follows the record of parameter sets with which a keyframe of H.264 or
// H.265 begins, or nil if that cannot be told (ISO/IEC 14496-15 §5.3.3.1 and §8.3.3.1).
func afterRecord(codec string, keyframe []byte) []byte {
	r := record(keyframe)
	switch codec {
	case "h264":
		profile := r.take(5)[1]
		r.skipUnits(int(r.take(1)[0] & 0x1f))
		r.skipUnits(int(r.take(1)[0]))
		// Not every muxer writes the higher profiles' extension. It begins with ones, and no unit's length does.
		if profile >= 100 && len(r) > 0 && r[0]&0xfc == 0xfc {
			r.skipUnits(int(r.take(4)[3]))
		}
	case "hevc":
		r.hevcUnits()
	default:
		return nil
	}
	return r
}

// record is what is left to read. Past its end there are only zeros.
type record []byte

func (r *record) take(n int) (field []byte) {
	if len(*r) < n {
		*r = nil
		return make([]byte, n)
	}
	field, *r = (*r)[:n], (*r)[n:]
	return field
}

// hevcUnits reads H.265's record, and returns its parameter sets.
func (r *record) hevcUnits() (units [][]byte) {
	for range r.take(23)[22] {
		for count := binary.BigEndian.Uint16(r.take(3)[1:]); count > 0 && *r != nil; count-- {
			units = append(units, r.take(int(binary.BigEndian.Uint16(r.take(2)))))
		}
	}
	return units
}

func (r *record) skipUnits(count int) {
	for ; count > 0 && *r != nil; count-- {
		r.take(int(binary.BigEndian.Uint16(r.take(2))))
	}
}
