package pass

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/steadycast/steadycast/internal/camera/bitstream"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/verify"
	"github.com/steadycast/steadycast/internal/protocol/codec/avc"
)

var (
	errCodec   = errors.New("it is not H.264")
	errProfile = errors.New("it is not progressive 8-bit 4:2:0 H.264, in the Baseline, Main or High profile")
	errLarge   = errors.New("its pictures are larger than 1080p, and than the top layer's")
	errAspect  = errors.New("its pixels are not square")
	errColours = errors.New("its colours are not BT.709's or BT.601's in the limited range")
	errTurned  = errors.New("its pictures are marked to be turned or flipped")
)

// formatFault returns why a browser would refuse a unit, or might show it otherwise than the layers below.
func formatFault(u ingest.Unit, top encode.Layer) error {
	if u.Codec != ingest.H264 {
		return errCodec
	}
	described := !u.Key
	for unit := range verify.NALUnits(u.Data, false) { // a mark may follow the slices
		switch kindOf(unit) {
		case h264.NALUTypeSPS:
			if err := spsFault(avc.ParseSPS(unit), top); err != nil {
				return err
			}
			described = true
		case h264.NALUTypeSEI:
			if bitstream.Turns(bitstream.OrientationIn(unit)) {
				return errTurned
			}
		}
	}
	if !described {
		return errProfile
	}
	return nil
}

func spsFault(sps *h264.SPS, top encode.Layer) error {
	const baseline, main, high = 66, 77, 100
	if sps == nil || !slices.Contains([]uint8{baseline, main, high}, sps.ProfileIdc) || !sps.FrameMbsOnlyFlag || sps.ProfileIdc == high && sps.ChromaFormatIdc != 1 {
		return errProfile
	}
	box := encode.Layer{Lines: max(top.Lines, 1088)}
	if width, height := sps.Width(), sps.Height(); width*height > box.Lines*box.LongSide() {
		return errLarge
	}
	const extended = 255
	vui := cmp.Or(sps.VUI, new(h264.SPS_VUI))
	if vui.AspectRatioIdc > 1 && (vui.AspectRatioIdc != extended || vui.SarWidth != vui.SarHeight) {
		return errAspect
	}
	usual := func(number uint8) bool { return slices.Contains([]uint8{1, 2, 5, 6}, number) } // ITU-T H.273: those, or none
	unusual := vui.ColourDescriptionPresentFlag && !(usual(vui.MatrixCoefficients) && usual(vui.ColourPrimaries) && usual(vui.TransferCharacteristics))
	if unusual || vui.VideoFullRangeFlag {
		return errColours
	}
	return nil
}

func kindOf(unit []byte) h264.NALUType {
	if len(unit) == 0 {
		return 0
	}
	return h264.NALUType(unit[0] & 0x1f)
}

func isSlice(unit []byte) bool {
	return kindOf(unit) == h264.NALUTypeNonIDR || kindOf(unit) == h264.NALUTypeIDR
}

// IsIDR reports whether any decoder can start on the unit.
func IsIDR(u ingest.Unit) bool {
	if !u.Key || u.Codec != ingest.H264 {
		return false
	}
	for unit := range verify.NALUnits(u.Data, false) {
		if isSlice(unit) {
			return kindOf(unit) == h264.NALUTypeIDR
		}
	}
	return false
}

// Frame returns what viewers are sent of a unit: its slices, and parameter sets that leave a decoder nothing to guess or to wait for.
// Filler would waste their links, and SEI may hold what is not for them, or pass for our telemetry.
func Frame(u ingest.Unit) []byte {
	frame := make([]byte, 0, len(u.Data)+16)
	for unit := range verify.NALUnits(u.Data, false) {
		if kind := kindOf(unit); isSlice(unit) || kind == h264.NALUTypeSPS || kind == h264.NALUTypePPS {
			frame = append(append(frame, 0, 0, 0, 1), bytes.TrimRight(unit, "\x00")...)
		}
	}
	return bitstream.Defaults{InOrder: true}.Apply(frame)
}
