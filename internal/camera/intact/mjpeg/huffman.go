package mjpeg

import (
	"encoding/binary"

	"github.com/steadycast/steadycast/internal/protocol/codec/entropy"
)

// table decodes a Huffman code (annex C). Words are compared as 16 bits, with whatever follows them.
type table struct {
	quick   [1 << quickBits]word
	below   [17]int // all words up to each length are
	first   [17]int // the index of each length's first symbol
	symbols [256]byte
}

const quickBits = 10

// word has a length of 0 if there is no such word.
type word struct{ length, symbol uint8 }

// tables are for DC and for AC, by their number.
type tables [2][4]table

// define follows §B.2.4.2.
func (all *tables) define(segment []byte) bool {
	for len(segment) > 16 {
		t, symbols, used := &all[segment[0]>>4&1][segment[0]&3], segment[17:], 0
		var defined table
		for length := 1; length <= 16; length++ {
			words := int(segment[length])
			defined.first[length], defined.below[length] = used, defined.below[length-1]+words<<(16-length)
			used += words
		}
		if used > min(len(symbols), 256) || defined.below[16] > 1<<16 {
			return false
		}
		copy(defined.symbols[:], symbols)
		*t, segment = defined, symbols[used:]
		for n := range t.quick {
			t.quick[n] = t.find(n<<(16-quickBits), 1, quickBits)
		}
	}
	return true
}

func (t *table) find(next, shortest, longest int) word {
	for length := shortest; length <= longest; length++ {
		if next < t.below[length] {
			return word{uint8(length), t.symbols[t.first[length]+(next-t.below[length-1])>>(16-length)]}
		}
	}
	return word{}
}

// block has the tables for one in a unit.
type block struct{ dc, ac *table }

// readInterval requires data to hold just so many units (§F.2.2). Some cameras leave out the end of the last block, which is only untidy.
func readInterval(data []byte, unit []block, units int) error {
	at, end := 0, 8*len(data)
	data = append(data, make([]byte, 8)...)
	for left := units*len(unit) - 1; left >= 0; {
		for _, b := range unit {
			for t, k := b.dc, 0; k < 64; t = b.ac {
				if at >= end {
					if left == 0 {
						return entropy.ErrUntidy
					}
					return entropy.ErrBroken
				}
				next := uint16(binary.BigEndian.Uint32(data[at>>3:]) << (at & 7) >> 16)
				w := t.quick[next>>(16-quickBits)]
				if w.length == 0 {
					w = t.find(int(next), quickBits+1, 16)
				}
				at += int(w.length + w.symbol&15)
				if w.symbol == 0 && k > 0 && w.length > 0 { // the end of the block
					break
				}
				if k += int(w.symbol>>4) + 1; w.length == 0 || k > 64 {
					return entropy.ErrBroken
				}
			}
			left--
		}
	}
	if at > end {
		return entropy.ErrUntidy
	}
	return entropy.Leftover(data[(at+7)/8 : end/8])
}
