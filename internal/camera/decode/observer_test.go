package decode

import (
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// malformed notes which pictures are called so.
type malformed []bool

func (*malformed) Unit(source.ID, ingest.Unit) {}

func (m *malformed) Picture(p source.Picture) { *m = append(*m, p.Malformed) }

func TestADecoderThatHasJustJoinedCallsNoPictureMalformed(t *testing.T) {
	var got malformed
	d := new(Decoder)
	d.Input.Ladder, d.Input.Observers.All = encode.Ladder{}.OrUsual(), []source.Observer{&got}
	for _, damaged := range []bool{true, false, true} {
		d.Distrust(verify.DecodingFailed)
		d.Observe(Picture{Damaged: damaged, Pixels: new(encode.Pixels)}, false, false)
	}
	if !slices.Equal(got, malformed{false, false, true}) {
		t.Errorf("it says %v", got)
	}
}

func TestADecodersFirstPictureIsCalledMalformedIfNothingElseChecksItsCodec(t *testing.T) {
	for codec, want := range map[ingest.Codec]bool{ingest.MPEG2: true, ingest.H264: false} {
		var got malformed
		d := new(Decoder)
		d.Input.Ladder, d.Input.Observers.All = encode.Ladder{}.OrUsual(), []source.Observer{&got}
		d.Distrust(verify.DecodingFailed)
		p := Picture{Damaged: true, Pixels: new(encode.Pixels)}
		p.Unit.Codec = codec
		d.Observe(p, false, false)
		if got[0] != want {
			t.Errorf("of %s it says %v", codec, got)
		}
	}
}
