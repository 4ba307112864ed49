package tap

import (
	"math/rand/v2"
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

func TestNeitherRTPNorAnotherContainerPassesForALoss(t *testing.T) {
	var inRTP, other continuity
	random := rand.NewChaCha8([32]byte{})
	for n := range 5000 {
		datagram := []byte{0x80, 33, byte(n >> 8), byte(n), 0, 0, 0, 0, 0, 0, 0, 1}
		for i := range 7 {
			datagram = append(datagram, slices.Concat([]byte{0x47, 1, 0, 0x10 | byte((7*n+i)&0xf)}, make([]byte, 184))...)
		}
		if n != 100 && inRTP.skips(datagram) != (n == 101) {
			t.Fatalf("in RTP, without number 100: wrong at %d", n)
		}
		if random.Read(datagram); other.skips(datagram) {
			t.Fatalf("what is no MPEG-TS skips a count at %d", n)
		}
	}
}
