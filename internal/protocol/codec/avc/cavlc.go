package avc

import "math/bits"

// code decodes a table of §9.2, by a word's leading zeros and the bits that follow the one after them.
type code [17][1 << codeTail]struct{ length, symbol uint8 }

const codeTail = 5

// newCode takes the length and the value of each symbol's word. A length of 0 leaves a symbol out.
func newCode(lengths, values []uint8) (c code) {
	for symbol, length := range lengths {
		if length == 0 {
			continue
		}
		width := bits.Len8(values[symbol])
		for zeros := int(length) - width; zeros < len(c); zeros++ {
			for tail := range c[zeros] {
				if (1<<codeTail|tail)>>(codeTail+1-width) == int(values[symbol]) {
					c[zeros][tail].length, c[zeros][tail].symbol = length, uint8(symbol)
				}
			}
			if width > 0 { // a word of only zeros may be followed by more
				break
			}
		}
	}
	return c
}

// newCodes takes the lengths and then the values of each.
func newCodes(rows [][]uint8) (codes []code) {
	for n := 0; n < len(rows); n += 2 {
		codes = append(codes, newCode(rows[n], rows[n+1]))
	}
	return codes
}

func (r *Reader) readCode(c *code) int {
	next := r.Peek(32)
	zeros := bits.LeadingZeros32(next | 1<<15)
	word := c[zeros][next<<(zeros+1)>>(32-codeTail)]
	r.Require(word.length > 0)
	r.Skip(int(word.length))
	return int(word.symbol)
}

// readCAVLC follows §7.3.5.3.2, and returns how many coefficients the block has.
func (r *Reader) readCAVLC(tokens *code, totalZeros []code, size int) uint8 {
	token := r.readCode(tokens)
	levels, ones := r.AtMost(token>>2, size), token&3
	if levels == 0 {
		return 0
	}
	r.Skip(ones)
	for n, suffix := ones, count(levels > 10 && ones < 3); n < levels; n++ {
		prefix, width := r.Zeros(), suffix
		if prefix >= 15 {
			width = prefix - 3
		} else if prefix == 14 && suffix == 0 {
			width = 4
		}
		level := (prefix<<suffix+r.U(width))/2 + 1 + count(n == ones && ones < 3) // or more, from a prefix of 15
		suffix = max(suffix, 1)
		suffix += count(level > 3<<(suffix-1) && suffix < 6)
	}
	if levels < size {
		zeros := r.AtMost(r.readCode(&totalZeros[levels-1]), size-levels)
		for n := 1; n < levels && zeros > 0; n++ {
			zeros -= r.AtMost(r.readCode(&runs[min(zeros, 7)-1]), zeros)
		}
	}
	return uint8(levels)
}

// tokens and chromaDCTokens are table 9-5. A symbol is four times TotalCoeff, plus TrailingOnes.
var tokens = append(newCodes([][]uint8{
	{1, 0, 0, 0, 6, 2, 0, 0, 8, 6, 3, 0, 9, 8, 7, 5, 10, 9, 8, 6, 11, 10, 9, 7, 13, 11, 10, 8, 13, 13, 11, 9, 13, 13, 13, 10,
		14, 14, 13, 11, 14, 14, 14, 13, 15, 15, 14, 14, 15, 15, 15, 14, 16, 15, 15, 15, 16, 16, 16, 15, 16, 16, 16, 16, 16, 16, 16, 16},
	{1, 0, 0, 0, 5, 1, 0, 0, 7, 4, 1, 0, 7, 6, 5, 3, 7, 6, 5, 3, 7, 6, 5, 4, 15, 6, 5, 4, 11, 14, 5, 4, 8, 10, 13, 4,
		15, 14, 9, 4, 11, 10, 13, 12, 15, 14, 9, 12, 11, 10, 13, 8, 15, 1, 9, 12, 11, 14, 13, 8, 7, 10, 9, 12, 4, 6, 5, 8},
	{2, 0, 0, 0, 6, 2, 0, 0, 6, 5, 3, 0, 7, 6, 6, 4, 8, 6, 6, 4, 8, 7, 7, 5, 9, 8, 8, 6, 11, 9, 9, 6, 11, 11, 11, 7,
		12, 11, 11, 9, 12, 12, 12, 11, 12, 12, 12, 11, 13, 13, 13, 12, 13, 13, 13, 13, 13, 14, 13, 13, 14, 14, 14, 13, 14, 14, 14, 14},
	{3, 0, 0, 0, 11, 2, 0, 0, 7, 7, 3, 0, 7, 10, 9, 5, 7, 6, 5, 4, 4, 6, 5, 6, 7, 6, 5, 8, 15, 6, 5, 4, 11, 14, 13, 4,
		15, 10, 9, 4, 11, 14, 13, 12, 8, 10, 9, 8, 15, 14, 13, 12, 11, 10, 9, 12, 7, 11, 6, 8, 9, 8, 10, 1, 7, 6, 5, 4},
	{4, 0, 0, 0, 6, 4, 0, 0, 6, 5, 4, 0, 6, 5, 5, 4, 7, 5, 5, 4, 7, 5, 5, 4, 7, 6, 6, 4, 7, 6, 6, 4, 8, 7, 7, 5,
		8, 8, 7, 6, 9, 8, 8, 7, 9, 9, 8, 8, 9, 9, 9, 8, 10, 9, 9, 9, 10, 10, 10, 10, 10, 10, 10, 10, 10, 10, 10, 10},
	{15, 0, 0, 0, 15, 14, 0, 0, 11, 15, 13, 0, 8, 12, 14, 12, 15, 10, 11, 11, 11, 8, 9, 10, 9, 14, 13, 9, 8, 10, 9, 8, 15, 14, 13, 13,
		11, 14, 10, 12, 15, 10, 13, 12, 11, 14, 9, 12, 8, 10, 13, 8, 13, 7, 9, 12, 9, 12, 11, 10, 5, 8, 7, 6, 1, 4, 3, 2},
}), fixedTokens())

// fixedTokens are those of six bits, for an nC of 8 or more.
func fixedTokens() code {
	lengths, values := [68]uint8{6}, [68]uint8{3}
	for symbol := uint8(4); symbol < 68; symbol++ {
		if symbol&3 <= symbol>>2 {
			lengths[symbol], values[symbol] = 6, symbol-4
		}
	}
	return newCode(lengths[:], values[:])
}

var chromaDCTokens = newCodes([][]uint8{
	{2, 0, 0, 0, 6, 1, 0, 0, 6, 6, 3, 0, 6, 7, 7, 6, 6, 8, 8, 7},
	{1, 0, 0, 0, 7, 1, 0, 0, 4, 6, 1, 0, 3, 3, 2, 5, 2, 3, 2, 0},
	{1, 0, 0, 0, 7, 2, 0, 0, 7, 7, 3, 0, 9, 7, 7, 5, 9, 9, 7, 6, 10, 10, 9, 7, 11, 11, 10, 7, 12, 12, 11, 10, 13, 12, 12, 11},
	{1, 0, 0, 0, 15, 1, 0, 0, 14, 13, 1, 0, 7, 12, 11, 1, 6, 5, 10, 1, 7, 6, 4, 9, 7, 6, 5, 8, 7, 6, 5, 4, 7, 5, 4, 4},
})

// totalZeros are tables 9-7 and 9-8, and chromaDCZeros table 9-9, by TotalCoeff from 1.
var totalZeros = newCodes([][]uint8{
	{1, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7, 8, 8, 9, 9, 9}, {1, 3, 2, 3, 2, 3, 2, 3, 2, 3, 2, 3, 2, 3, 2, 1},
	{3, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 6, 6, 6, 6}, {7, 6, 5, 4, 3, 5, 4, 3, 2, 3, 2, 3, 2, 1, 0},
	{4, 3, 3, 3, 4, 4, 3, 3, 4, 5, 5, 6, 5, 6}, {5, 7, 6, 5, 4, 3, 4, 3, 2, 3, 2, 1, 1, 0},
	{5, 3, 4, 4, 3, 3, 3, 4, 3, 4, 5, 5, 5}, {3, 7, 5, 4, 6, 5, 4, 3, 3, 2, 2, 1, 0},
	{4, 4, 4, 3, 3, 3, 3, 3, 4, 5, 4, 5}, {5, 4, 3, 7, 6, 5, 4, 3, 2, 1, 1, 0},
	{6, 5, 3, 3, 3, 3, 3, 3, 4, 3, 6}, {1, 1, 7, 6, 5, 4, 3, 2, 1, 1, 0},
	{6, 5, 3, 3, 3, 2, 3, 4, 3, 6}, {1, 1, 5, 4, 3, 3, 2, 1, 1, 0},
	{6, 4, 5, 3, 2, 2, 3, 3, 6}, {1, 1, 1, 3, 3, 2, 2, 1, 0},
	{6, 6, 4, 2, 2, 3, 2, 5}, {1, 0, 1, 3, 2, 1, 1, 1},
	{5, 5, 3, 2, 2, 2, 4}, {1, 0, 1, 3, 2, 1, 1},
	{4, 4, 3, 3, 1, 3}, {0, 1, 1, 2, 1, 3},
	{4, 4, 2, 1, 3}, {0, 1, 1, 1, 1},
	{3, 3, 1, 2}, {0, 1, 1, 1},
	{2, 2, 1}, {0, 1, 1},
	{1, 1}, {0, 1},
})

var chromaDCZeros = [2][]code{
	newCodes([][]uint8{{1, 2, 3, 3}, {1, 1, 1, 0}, {1, 2, 2}, {1, 1, 0}, {1, 1}, {1, 0}}),
	newCodes([][]uint8{
		{1, 3, 3, 4, 4, 4, 5, 5}, {1, 2, 3, 2, 3, 1, 1, 0},
		{3, 2, 3, 3, 3, 3, 3}, {0, 1, 1, 4, 5, 6, 7},
		{3, 3, 2, 2, 3, 3}, {0, 1, 1, 2, 6, 7},
		{3, 2, 2, 2, 3}, {6, 0, 1, 2, 7},
		{2, 2, 2, 2}, {0, 1, 2, 3},
		{2, 2, 1}, {0, 1, 1},
		{1, 1}, {0, 1},
	}),
}

// runs is table 9-10, by zerosLeft from 1.
var runs = newCodes([][]uint8{
	{1, 1}, {1, 0},
	{1, 2, 2}, {1, 1, 0},
	{2, 2, 2, 2}, {3, 2, 1, 0},
	{2, 2, 2, 3, 3}, {3, 2, 1, 1, 0},
	{2, 2, 3, 3, 3, 3}, {3, 2, 3, 2, 1, 0},
	{2, 3, 3, 3, 3, 3, 3}, {3, 0, 1, 3, 2, 5, 4},
	{3, 3, 3, 3, 3, 3, 3, 4, 5, 6, 7, 8, 9, 10, 11}, {7, 6, 5, 4, 3, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1},
})
