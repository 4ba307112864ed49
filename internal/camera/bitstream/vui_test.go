package bitstream

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

var spss = []string{
	"6742c00cda05067e7c0440000003004000000c83c50aa8",                         // Baseline
	"6764000cacd941419f9fff000700056e04040c800000030080000019078a14cb",       // named, with an odd aspect
	"67640015acd941433f26022000000300200000064c08001e848003d09498601f142996", // interlaced and cropped, with HRD
	"67f4000c919b282833f1b808800000030080000019078a14cb",                     // 4:4:4
	"6764001fad908421084210842108424221305d44d90a8141f9",                     // scaling lists, a cycle of orders, and no VUI
}

func FuzzDefaults(f *testing.F) {
	for _, sps := range spss {
		f.Add(testkit.Must(hex.DecodeString("000001" + sps)))
	}
	f.Fuzz(func(_ *testing.T, picture []byte) { Defaults{InOrder: true}.Apply(picture) })
}

func TestDefaultsChangeNothingThatAnSPSSays(t *testing.T) {
	for _, text := range spss {
		sps := testkit.Must(hex.DecodeString(text))
		const slice = startCode + "\x65\x88"
		picture := []byte(startCode + string(sps) + slice)
		filled := Defaults{Matrix: 1, InOrder: true}.Apply(picture)
		var was, is h264.SPS
		testkit.Must(0, was.Unmarshal(sps))
		if err := is.Unmarshal(bytes.TrimSuffix(filled[len(startCode):], []byte(slice))); err != nil {
			t.Fatal(err)
		}
		want := cmp.Or(was.VUI, new(h264.SPS_VUI))
		if !want.VideoSignalTypePresentFlag {
			want.VideoSignalTypePresentFlag, want.VideoFormat = true, 5
		}
		if !want.ColourDescriptionPresentFlag {
			want.ColourDescriptionPresentFlag, want.ColourPrimaries, want.TransferCharacteristics, want.MatrixCoefficients = true, 2, 2, 1
		}
		want.ColourPrimaries, want.TransferCharacteristics = 1, 1 // which none of these names
		want.BitstreamRestriction = cmp.Or(want.BitstreamRestriction, &h264.SPS_BitstreamRestriction{
			MotionVectorsOverPicBoundariesFlag: true, Log2MaxMvLengthHorizontal: 15, Log2MaxMvLengthVertical: 15,
		})
		want.BitstreamRestriction.MaxNumReorderFrames, want.BitstreamRestriction.MaxDecFrameBuffering = 0, was.MaxNumRefFrames
		if was.VUI = want; !reflect.DeepEqual(was, is) {
			t.Errorf("it says %+v and %+v, want %+v and %+v", is, is.VUI, was, want)
		}
	}
}
