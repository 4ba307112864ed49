package archive

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/steadycast/steadycast/internal/protocol/nal"
)

// continues reports whether a piece's video goes on from another's, whatever became of the clock between them.
func (p Piece) continues(last Piece) bool {
	return p.follows(last) || p.Recorder == last.Recorder && p.isNext(last) && p.Cause == Clock
}

// resetsDecoder reports whether a frame may come after those of another stream in one file.
// In H.264 and H.265 only an IDR picture may, since any other is ordered by numbers that go on from the last.
func resetsDecoder(codec string, f Frame) bool {
	if !f.Key || codec != "h264" && codec != "hevc" {
		return f.Key
	}
	return slices.ContainsFunc(nal.FromAVCC(f.Data), func(unit []byte) bool {
		if codec == "h264" {
			return h264.NALUType(unit[0]&0x1f) == h264.NALUTypeIDR
		}
		return h265.NALUType(unit[0]>>1) >= h265.NALUType_BLA_W_LP && h265.NALUType(unit[0]>>1) <= h265.NALUType_IDR_N_LP
	})
}
