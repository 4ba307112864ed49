package bitstream

import (
	"bytes"
	"testing"
)

func TestAPictureIsCopiedOnceHoweverManyOfItsParameterSetsAreFilledIn(t *testing.T) {
	const sets, slice = 1000, startCode + "\x65slice"
	picture, filled := append(bytes.Repeat([]byte(startCode+"\x67s"), sets), slice...), []byte("\x67filled")
	var got []byte
	allocations := testing.AllocsPerRun(1, func() {
		got = eachSPS(picture, func([]byte) []byte { return filled }, func(header byte) (bool, bool) { return header == 0x67, header == 0x65 })
	})
	if want := append(bytes.Repeat([]byte(startCode+string(filled)), sets), slice...); !bytes.Equal(got, want) || allocations > sets/10 {
		t.Errorf("it gives %d bytes for %d, and allocates %v times", len(got), len(want), allocations)
	}
}
