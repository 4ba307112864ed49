package codec

import (
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAMarkerAfterEverySliceEndsNoPictureEarly(t *testing.T) {
	const slicesEach = 4
	var f Framer
	var ends []int
	for n := range media.Timestamp(5) {
		for slice := range slicesEach {
			payload := []byte{nalSlice, 0x40, 1}
			if slice == 0 {
				payload[1] = firstMacroblock
			}
			for _, piece := range f.Push(media.H264, 3000*n, true, payload) {
				if piece.Last {
					ends = append(ends, piece.Nth+1)
				}
				if piece.First && piece.Linked != (n > 1) {
					t.Errorf("picture %d follows a whole one: %v", n, piece.Linked)
				}
			}
		}
	}
	if want := []int{slicesEach, slicesEach, slicesEach}; !slices.Equal(ends, want) {
		t.Errorf("pictures end after %v slices, want %v", ends, want)
	}
}
