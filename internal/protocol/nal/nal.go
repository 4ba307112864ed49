// Package nal splits a picture of H.264 or H.265 into its NAL units. mediacommon's own
// parsers refuse over 50 of them, and an encoder may make a slice of each row.
package nal

import (
	"bytes"
	"encoding/binary"
)

// FromAnnexB returns the units between start codes. None is empty.
func FromAnnexB(picture []byte) (units [][]byte) {
	for unit := range bytes.SplitSeq(picture, []byte{0, 0, 1}) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			units = append(units, unit)
		}
	}
	return units
}

// FromAVCC returns the units that each follow four bytes of length, as in MP4. None is empty, and the last may be cut short.
func FromAVCC(picture []byte) (units [][]byte) {
	for len(picture) > 4 {
		end := 4 + min(uint64(binary.BigEndian.Uint32(picture)), uint64(len(picture)-4))
		if end > 4 {
			units = append(units, picture[4:end])
		}
		picture = picture[end:]
	}
	return units
}
