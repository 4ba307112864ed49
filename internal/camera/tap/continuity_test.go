package tap

import (
	"slices"
	"testing"
)

func TestAMissingDatagramSkipsACount(t *testing.T) {
	var stream []byte
	for n := range 300 {
		stream = append(stream, slices.Concat([]byte{0x47, 1, 0, 0x10 | byte(n&0xf)}, make([]byte, 184))...)
	}
	for _, size := range []int{188, 1316, 1472} {
		for lost := -1; lost < 20; lost += 4 {
			var c continuity
			for n, datagram := range slices.Collect(slices.Chunk(stream, size)) {
				if n != lost && c.skips(datagram) != (lost > 0 && n == lost+1) {
					t.Errorf("in datagrams of %d bytes, without number %d: wrong at %d", size, lost, n)
				}
			}
		}
	}
}
