// Package entropy reads the codes that H.264 and H.265 share: fields of bits, Exp-Golomb codes and CABAC.
package entropy

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
)

var (
	// ErrBroken says that no encoder can have written a picture as it is.
	ErrBroken = errors.New("the picture's syntax is broken")
	// ErrUntidy says that all its blocks are there, but that it does not end as the standard has it.
	ErrUntidy = errors.New("the picture ends untidily")
)

// Leftover judges the bytes after a code's end. A careless encoder leaves a few, or pads with one value.
func Leftover(rest []byte) error {
	const few = 64
	switch {
	case len(rest) == 0:
		return nil
	case len(rest) <= few || bytes.Count(rest, rest[:1]) == len(rest):
		return ErrUntidy
	}
	return ErrBroken
}

// Bits reads a NAL unit's payload. Past the end it gives zeros, so a caller need ask OK only now and then.
type Bits struct {
	data []byte
	at   int
	bad  bool
}

// Reset takes a payload as it was sent, and leaves out its emulation prevention bytes and the zeros that pad it.
func (b *Bits) Reset(payload []byte) {
	data := b.data[:0]
	for {
		n := bytes.Index(payload, []byte{0, 0, 3})
		if n < 0 {
			break
		}
		data, payload = append(data, payload[:n+2]...), payload[n+3:]
	}
	*b = Bits{data: bytes.TrimRight(append(data, payload...), "\x00")}
}

// OK reports whether all that was read was there, and within its range.
func (b *Bits) OK() bool { return !b.bad && b.at <= 8*len(b.data) }

// Require makes OK false for good, unless a constraint holds.
func (b *Bits) Require(holds bool) { b.bad = b.bad || !holds }

// Peek returns the next bits, up to 32.
func (b *Bits) Peek(n int) uint32 {
	var word uint64
	if i := b.at >> 3; i+8 <= len(b.data) {
		word = binary.BigEndian.Uint64(b.data[i:])
	} else if i < len(b.data) {
		var last [8]byte
		copy(last[:], b.data[i:])
		word = binary.BigEndian.Uint64(last[:])
	}
	return uint32(word << (b.at & 7) >> uint(64-n))
}

// Skip passes over so many bits.
func (b *Bits) Skip(n int) { b.at += n }

// Taken returns how many bits have been read or skipped.
func (b *Bits) Taken() int { return b.at }

// Align reads the rest of a byte.
func (b *Bits) Align() int { return b.U(-b.at & 7) }

// U reads u(n).
func (b *Bits) U(n int) int {
	value := b.Peek(n)
	b.at += n
	return int(value)
}

// Flag reads one bit.
func (b *Bits) Flag() bool { return b.U(1) == 1 }

// Index reads one of so many choices, in the fewest bits that hold them all.
func (b *Bits) Index(choices int) int {
	return b.AtMost(b.U(bits.Len(uint(max(choices, 1)-1))), choices-1)
}

// Zeros counts those before the next one, and passes over that too.
func (b *Bits) Zeros() int {
	n := bits.LeadingZeros32(b.Peek(32))
	b.at += n + 1
	return b.AtMost(n, 31)
}

// UE reads ue(v), which may be no more than most.
func (b *Bits) UE(most int) int {
	n := b.Zeros()
	return b.AtMost(1<<n-1+b.U(n), most)
}

// SE reads se(v), which may be no further from 0 than most.
func (b *Bits) SE(most int) int {
	code := b.UE(2 * most)
	if code&1 == 0 {
		return -code / 2
	}
	return (code + 1) / 2
}

// SkipGolomb passes over so many of ue(v) or se(v).
func (b *Bits) SkipGolomb(codes int) {
	for range codes {
		b.Skip(b.Zeros())
	}
}

// AtMost requires a value to lie from 0 to most. It returns 0 in place of one that does not, so that it is safe as an index.
func (b *Bits) AtMost(value, most int) int {
	if value < 0 || value > most {
		b.bad = true
		return 0
	}
	return value
}

// More is more_rbsp_data(): whether anything comes before the stop bit.
func (b *Bits) More() bool {
	return len(b.data) > 0 && b.at < 8*len(b.data)-1-bits.TrailingZeros8(b.data[len(b.data)-1])
}

// End returns nil if all was OK, and no whole byte is left.
func (b *Bits) End() error {
	if !b.OK() {
		return ErrBroken
	}
	return Leftover(b.data[(b.at+7)>>3:])
}
