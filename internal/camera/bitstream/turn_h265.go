package bitstream

import (
	"bytes"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// TurnH265 returns a copy of a picture, with start codes, that is marked to be turned clockwise by so many quarters (H.265 §D.2.17).
func TurnH265(picture []byte, turns int) []byte {
	const stopBit = 0x80
	// After three flags come the angle anticlockwise, in 65,536ths of a turn, and a flag that it persists.
	mark := escaped([]byte{byte(h265.NALUType_PREFIX_SEI_NUT) << 1, 1, displayOrientation, 3, byte(-turns&3) << 3, 0, 0x18, stopBit})
	for at := 0; ; at += len(startCode) {
		next := bytes.Index(picture[at:], []byte(startCode))
		if at += next; next < 0 || at+len(startCode) == len(picture) {
			return picture
		}
		if isSlice := h265.NALUType(picture[at+len(startCode)]>>1) < h265.NALUType_VPS_NUT; isSlice {
			return slices.Concat(picture[:at], []byte(startCode), mark, picture[at:])
		}
	}
}
