package archive

import (
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAGradualRefreshIsKnownHoweverManySlicesItHas(t *testing.T) {
	wholeAfterThree, slice := []byte{0x06, 0x06, 0x02, 0x24, 0x40, 0x80}, []byte{0x41, 0x9a}
	for _, count := range []int{1, 68, 500} {
		data := testkit.Must(append(h264.AVCC{wholeAfterThree}, slices.Repeat([][]byte{slice}, count)...).Marshal())
		if pictures, resets := refreshOf(data), resetsDecoder("h264", Frame{Key: true, Data: data}); pictures != 3 || resets {
			t.Errorf("with %d slices it is whole after %d pictures, and is taken for an IDR picture: %t", count, pictures, resets)
		}
	}
}
