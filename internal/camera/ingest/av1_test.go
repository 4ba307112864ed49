package ingest

import "testing"

func TestAnAV1UnitIsAKeyframeOnlyByItsFrame(t *testing.T) {
	const delimiter, sequence, stills, key, inter = "\x12\x00", "\x0a\x01\x00", "\x0a\x01\x18", "\x32\x01\x10", "\x32\x01\x30"
	for _, tc := range []struct {
		rule, data string
		want       bool
	}{
		{"a header and a key frame", delimiter + sequence + key, true},
		{"a header that is repeated before another frame", delimiter + sequence + inter, false},
		{"a key frame that is not shown yet", sequence + "\x32\x01\x00" + inter, false},
		{"a key frame with no header", key, false},
		{"a still picture", stills + inter, true},
		{"a stream with layers", sequence + "\x36\x00\x01\x10" + "\x36\x08\x01\x30", true},
		{"the same by RTP, which has no sizes", string(joinOBUs([][]byte{{0x08, 0}, {0x34, 0, 0x10}, {0x34, 8, 0x30}})), true},
	} {
		if got := (&track{codec: AV1}).read([]byte(tc.data)).key; got != tc.want {
			t.Errorf("%s: a keyframe is %v", tc.rule, got)
		}
	}
}
