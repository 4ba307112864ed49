package testcard

import "math/bits"

// boolEncoder is VP8's arithmetic coder (RFC 6386 §7). What it has written
// stands for an interval, of which each bool takes a part.
type boolEncoder struct {
	out     []byte
	low     uint32 // the interval's start, less what is in out
	width   uint32 // from 128 to 255, in units of low's last bit
	pending int    // low has this many bits beyond the eight of width
}

func newBoolEncoder() *boolEncoder { return &boolEncoder{width: 255} }

func (e *boolEncoder) len() int { return len(e.out) }

// write takes a bool that is false with the given probability, in 256ths.
func (e *boolEncoder) write(probability uint8, value bool) {
	split := 1 + (e.width-1)*uint32(probability)>>8
	if value {
		e.low, e.width = e.low+split, e.width-split
	} else {
		e.width = split
	}
	shift := bits.LeadingZeros8(uint8(e.width))
	e.low, e.width, e.pending = e.low<<shift, e.width<<shift, e.pending+shift
	if e.pending >= 8 {
		e.emit()
	}
}

// emit moves the top byte of low to out.
func (e *boolEncoder) emit() {
	top := e.low >> e.pending
	for i, carry := len(e.out)-1, top > 0xff; carry; i-- {
		e.out[i]++
		carry = e.out[i] == 0
	}
	e.out = append(e.out, byte(top))
	e.low, e.pending = e.low&(1<<e.pending-1), e.pending-8
}

// literal writes a number of so many bits, the highest first.
func (e *boolEncoder) literal(size int, value uint) {
	for i := size - 1; i >= 0; i-- {
		e.write(even, value>>i&1 == 1)
	}
}

// finish returns the bytes, with enough beyond the last bool for a decoder that reads ahead.
func (e *boolEncoder) finish() []byte {
	e.literal(32, 0)
	return e.out
}
