//go:build !purego

package gcm

import (
	"crypto/fips140"
	"encoding/binary"
	"math/bits"

	"golang.org/x/sys/cpu"
)

var hasWide = cpu.X86.HasAES && cpu.X86.HasBMI2 && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL &&
	cpu.X86.HasAVX512VAES && cpu.X86.HasAVX512VPCLMULQDQ && !fips140.Enabled()

type block = [16]byte

// wide is GCM (NIST SP 800-38D) on vectors of four blocks. No branch or address depends on a secret.
type wide struct {
	rounds   int
	schedule [15]block
	powers   powers
}

// powers is the hash key to the 16th power, the 15th, and so on to the first, in POLYVAL's
// form (RFC 8452, appendix A). Three blocks follow, so that a vector can be read from any of them.
type powers [16 + 3]block

// subWord applies AES's S-box to each byte.
func subWord(word uint32) uint32

// counterMode encrypts a counter into first, and XORs src into dst with the key stream of the counters that follow it.
//
//go:noescape
func counterMode(schedule *[15]block, rounds int, high, low uint64, first *block, dst, src []byte)

// absorb takes data, padded with zeros to whole blocks, into a GHASH. The sum's bytes are in reverse order.
//
//go:noescape
func absorb(h *powers, sum *block, data []byte)

func (w *wide) init(key []byte) {
	w.expand(key)
	var h block
	counterMode(&w.schedule, w.rounds, 0, 0, &h, nil, nil)
	high, low := binary.BigEndian.Uint64(h[:]), binary.BigEndian.Uint64(h[8:])
	carry := -(high >> 63) // it is multiplied by x
	binary.LittleEndian.PutUint64(h[:], low<<1^carry&1)
	binary.LittleEndian.PutUint64(h[8:], (high<<1|low>>63)^carry&(0xc2<<56))
	for i := 15; i >= 0; i-- {
		w.powers[i] = h
		absorb(&w.powers, &h, make([]byte, len(h)))
	}
}

// expand is FIPS 197 §5.2.
func (w *wide) expand(key []byte) {
	var words [4 * len(w.schedule)]uint32
	n, constant := len(key)/4, uint32(1)
	w.rounds = n + 6
	for i := range 4 * (w.rounds + 1) {
		switch {
		case i < n:
			words[i] = binary.LittleEndian.Uint32(key[4*i:])
		case i%n == 0:
			words[i] = words[i-n] ^ subWord(bits.RotateLeft32(words[i-1], -8)) ^ constant
			constant = constant<<1 ^ constant>>7*0x11b
		case i%n == 4:
			words[i] = words[i-n] ^ subWord(words[i-1])
		default:
			words[i] = words[i-n] ^ words[i-1]
		}
		binary.LittleEndian.PutUint32(w.schedule[i/4][i%4*4:], words[i])
	}
}

func (w *wide) seal(nonce IV, sealed, associated []byte) {
	text, mask := sealed[:len(sealed)-TagSize], block{}
	w.crypt(nonce, &mask, text, text)
	high, low := w.tag(&mask, associated, text)
	binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(text, high), low)
}

func (w *wide) open(nonce IV, text, sealed, associated []byte) bool {
	encrypted, tag, mask := sealed[:len(text)], sealed[len(text):], block{}
	w.crypt(nonce, &mask, text, encrypted)
	high, low := w.tag(&mask, associated, encrypted)
	if (high^binary.BigEndian.Uint64(tag))|(low^binary.BigEndian.Uint64(tag[8:])) != 0 {
		clear(text)
		return false
	}
	return true
}

func (w *wide) crypt(nonce IV, mask *block, dst, src []byte) {
	if w.rounds == 0 {
		panic("gcm: the zero Key")
	}
	counterMode(&w.schedule, w.rounds, uint64(nonce.High)<<32|nonce.Low>>32, nonce.Low<<32|1, mask, dst[:len(src)], src)
}

func (w *wide) tag(mask *block, associated, encrypted []byte) (high, low uint64) {
	var sum, sizes block
	binary.BigEndian.PutUint64(sizes[:], 8*uint64(len(associated)))
	binary.BigEndian.PutUint64(sizes[8:], 8*uint64(len(encrypted)))
	absorb(&w.powers, &sum, associated)
	absorb(&w.powers, &sum, encrypted)
	absorb(&w.powers, &sum, sizes[:])
	return binary.LittleEndian.Uint64(sum[8:]) ^ binary.BigEndian.Uint64(mask[:]),
		binary.LittleEndian.Uint64(sum[:]) ^ binary.BigEndian.Uint64(mask[8:])
}
