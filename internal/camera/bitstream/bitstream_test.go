package bitstream

import (
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// Encoders in hardware mostly name a set by its place in the SPS.
func TestASetOfReferencesMayBeInTheSPS(t *testing.T) {
	sets := []*h265.SPS_ShortTermRefPicSet{{}, {}, {DeltaPocS0: []int32{-1, -3}, UsedByCurrPicS0Flag: []bool{true, false}}}
	got, ok := readReferences(Fields{Data: []byte{0b1_10_00000}}, Slice{Order: 1, Orders: 16}, sets)
	if !ok || !slices.Equal(got, []Reference{{0, true}, {14, false}}) {
		t.Errorf("got %v, %v", got, ok)
	}
}
