package codec

import (
	"bytes"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAPayloadThatIsCutSaysTheSame(t *testing.T) {
	body := make([]byte, 1440)
	for i := range body {
		body[i] = byte(128 + i)
	}
	unit := func(kind byte, size int) []byte {
		return slices.Concat([]byte{byte((size + 1) >> 8), byte(size + 1), kind}, body[:size])
	}
	for name, tc := range map[string]struct {
		codec   media.Codec
		payload []byte
	}{
		"VP8's first":       {media.VP8, slices.Concat([]byte{0x90, 0x80, 0x81, 7}, body)},
		"VP8's next":        {media.VP8, slices.Concat([]byte{0x01}, body)},
		"one unit":          {media.H264, slices.Concat([]byte{0x65}, body)},
		"a first fragment":  {media.H264, slices.Concat([]byte{0x7c, 0x85}, body)},
		"a last fragment":   {media.H264, slices.Concat([]byte{0x7c, 0x45}, body)},
		"several units":     {media.H264, slices.Concat([]byte{0x78}, unit(0x67, 20), unit(0x68, 4), unit(0x65, 700), unit(0x65, 720))},
		"one of them large": {media.H264, slices.Concat([]byte{0x78}, unit(0x67, 20), unit(0x65, 1440), unit(0x0c, 4))},
	} {
		want, _ := Join(nil, tc.codec, tc.payload)
		var got []byte
		starts := 0
		for _, part := range Cut(tc.codec, tc.payload, 1430) {
			if got, _ = Join(got, tc.codec, part); len(part) > 1430 {
				t.Errorf("%s: a part has %d bytes", name, len(part))
			}
			if StartsKeyframe(tc.codec, part) {
				starts++
			}
		}
		if !bytes.Equal(got, want) || starts > 1 || (starts == 1) != StartsKeyframe(tc.codec, tc.payload) {
			t.Errorf("%s: %d bytes became %d, and %d parts start a keyframe", name, len(want), len(got), starts)
		}
	}
}
