package ingest

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAFrameThatRepeatsATimestampIsAGap(t *testing.T) {
	type frame struct {
		stamp    media.Timestamp
		keyframe bool
		cut      bool // its last packet is lost
	}
	key := func(stamp media.Timestamp) frame { return frame{stamp: stamp, keyframe: true} }
	for _, tc := range []struct {
		rule   string
		frames []frame
		want   []byte // of them, packet by packet
	}{
		{"what follows it waits for a keyframe", []frame{key(1), {stamp: 2}, {stamp: 2}, {stamp: 3}, key(4), {stamp: 5}}, []byte{0, 0, 1, 1, 4, 4, 5, 5}},
		{"even if it is a keyframe", []frame{key(1), {stamp: 2}, key(2), {stamp: 3}}, []byte{0, 0, 1, 1}},
		{"or comes after one that went back", []frame{key(1), {stamp: 3}, {stamp: 2}, {stamp: 3}, {stamp: 4}}, []byte{0, 0, 1, 1}},
		{"and it does not complete the first", []frame{key(1), {stamp: 2, cut: true}, {stamp: 2}, {stamp: 3}}, []byte{0, 0, 1}},
	} {
		// A second writer has the same frames, a little later.
		for _, writers := range []int{1, 2} {
			now := units.Instant(time.Hour)
			var track media.Track
			for range writers {
				var s splice
				var framer codec.Framer
				for n, f := range tc.frames {
					first := []byte{0x10, map[bool]byte{false: 1}[f.keyframe], byte(n)}
					pieces := slices.Clone(framer.Push(media.VP8, f.stamp, false, first))
					if f.cut {
						framer.Break()
					} else {
						pieces = append(pieces, framer.Push(media.VP8, f.stamp, true, []byte{0, 0, byte(n)})...)
					}
					for _, p := range pieces {
						p.Captured = now
						s.write(now, &track, p)
					}
				}
			}
			var got []byte
			for i := track.Head() - 1; track.At(i) != nil; i-- {
				got = append(got, track.At(i).Payload[2])
			}
			if slices.Reverse(got); !slices.Equal(got, tc.want) {
				t.Errorf("%s, with %d writers: the track has %v, want %v", tc.rule, writers, got, tc.want)
			}
		}
	}
}
