package gcm

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// ways is the values of wide that this processor can run.
func ways() []bool { return slices.Compact([]bool{false, hasWide}) }

// agrees holds both ways to Go's cipher, and to writing nothing beyond their results.
func agrees(t *testing.T, key, salt []byte, iv IV, text, associated []byte) {
	nonce := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, iv.High), iv.Low)
	subtle.XORBytes(nonce, nonce, salt)
	want := testkit.Must(cipher.NewGCM(testkit.Must(aes.NewCipher(key)))).Seal(nil, nonce, text, associated)
	fence := bytes.Repeat([]byte{0xa5}, 80)
	for _, wide := range ways() {
		k := testkit.Must(newKey(key, salt, wide))
		room := slices.Concat(text, make([]byte, TagSize), fence)
		if got := k.Seal(iv, room[:len(text)], associated); !bytes.Equal(got, want) || !bytes.Equal(room, slices.Concat(want, fence)) {
			t.Fatalf("wide=%v: %d bytes, with %d associated and a key of %d, were sealed wrongly", wide, len(text), len(associated), len(key))
		}
		room = slices.Concat(make([]byte, len(text)), fence)
		if got, ok := k.Open(room, iv, want, associated); !ok || !bytes.Equal(got, text) || !bytes.Equal(room, slices.Concat(text, fence)) {
			t.Fatalf("wide=%v: %d bytes, with %d associated and a key of %d, were opened wrongly", wide, len(text), len(associated), len(key))
		}
	}
}

func TestEverySizeAgreesWithGosCipher(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	draw := func(n int) []byte {
		b := make([]byte, n)
		_, _ = source.Read(b)
		return b
	}
	for size := range 2100 {
		for _, keySize := range []int{16, 32} {
			iv := IV{uint32(source.Uint64()), source.Uint64()}
			agrees(t, draw(keySize), draw(12), iv, draw(size), draw(size%41))
			agrees(t, draw(keySize), draw(4), iv, draw(size%41), draw(size))
		}
	}
}

func FuzzAgreesWithGosCipher(f *testing.F) {
	f.Add([]byte("key"), uint64(1), []byte("text"), []byte("header"))
	f.Fuzz(func(t *testing.T, secret []byte, iv uint64, text, associated []byte) {
		key := make([]byte, 16+len(secret)%2*16)
		copy(key, secret)
		agrees(t, key, nil, IV{Low: iv}, text, associated)
	})
}

func TestAnyChangedBitIsRefusedAndRevealsNothing(t *testing.T) {
	const associated, secret = 20, "a picture "
	for _, wide := range ways() {
		k := testkit.Must(newKey(make([]byte, 16), nil, wide))
		message := append(make([]byte, associated, 400), bytes.Repeat([]byte(secret), 30)...)
		message = message[:associated+len(k.Seal(IV{}, message[associated:], message[:associated]))]
		buffer := make([]byte, len(message))
		for bit := range 8 * len(message) {
			forged := slices.Clone(message)
			forged[bit/8] ^= 1 << (bit % 8)
			if _, ok := k.Open(buffer, IV{}, forged[associated:], forged[:associated]); ok || bytes.Contains(buffer, []byte(secret)) {
				t.Fatalf("wide=%v: with bit %d changed, opened = %v and the buffer holds %q", wide, bit, ok, buffer)
			}
		}
		for size := associated; size < len(message); size++ {
			if _, ok := k.Open(buffer, IV{}, message[associated:size], message[:associated]); ok {
				t.Fatalf("wide=%v: it opened when cut to %d bytes", wide, size)
			}
		}
	}
}

func BenchmarkSeal(b *testing.B) {
	for _, wide := range ways() {
		for _, size := range []int{60, 1200} {
			b.Run(fmt.Sprintf("wide=%v/%d", wide, size), func(b *testing.B) {
				k, packet := testkit.Must(newKey(make([]byte, 16), nil, wide)), make([]byte, 1500)
				for b.Loop() {
					k.Seal(IV{}, packet[12:12+size], packet[:12])
				}
			})
		}
	}
}
