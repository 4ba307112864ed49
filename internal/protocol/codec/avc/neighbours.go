package avc

import "math/bits"

// macroblock is what the syntax of later ones needs to know of one. Its blocks of 4×4 are named as 4y+x.
type macroblock struct {
	present, skipped, field bool
	intra, pcm              bool
	intraNxN, intra16x16    bool
	direct                  bool // B_Direct_16x16
	transform8x8            bool
	chromaPredicted         bool // in some other way than by its mean
	pattern                 uint8
	dc                      [3]uint8     // how many coefficients, by plane
	coefficients            [3][16]uint8 // the same, by block
	references              [2][16]uint8 // by list
	mvd                     [2][2][16]uint8
}

// hasResidual reports whether the pattern has the quarter of luma that a block is in.
func (mb *macroblock) hasResidual(block int) bool { return mb.pattern>>(block>>2&2|block>>1&1)&1 == 1 }

// absent stands for one that is outside the slice. It is never written.
var absent macroblock

// neighbours are those of the current macroblock (§6.4.12).
type neighbours struct {
	a, b *macroblock // left of its first row, and above it
	// Beside a pair of the other kind, frame or field, each row has a neighbour of its own.
	mixed    bool
	leftPair [2]*macroblock
	lower    int // 1 in the second macroblock of a pair
}

// keepRows makes room for the macroblocks that can still be neighbours, in a ring whose size is a power of two.
func (r *Reader) keepRows() {
	if size := 1 << bits.Len(uint(r.width+1)<<count(r.paired)); len(r.recent) < size {
		r.recent = make([]macroblock, size)
	}
}

func (r *Reader) at(address int) *macroblock {
	if address < 0 || r.owners[address] != r.slice {
		return &absent
	}
	return &r.recent[address&(len(r.recent)-1)]
}

// enter begins a macroblock. Until a pair says whether it is of fields, that is inferred (§7.3.4).
func (r *Reader) enter(address int) {
	r.owners[address] = r.slice
	r.missing--
	r.mb = r.at(address)
	*r.mb = macroblock{present: true}
	if !r.paired {
		if r.a, r.b, r.mixed = &absent, r.at(address-r.width), false; uint32(address)%uint32(r.width) > 0 {
			r.a = r.at(address - 1)
		}
		return
	}
	switch left, above := r.pairsBeside(address); {
	case address&1 == 1:
		r.mb.field = r.at(address - 1).field
	case r.at(left).present:
		r.mb.field = r.at(left).field
	default:
		r.mb.field = r.at(above).field
	}
	r.findInPairs(address)
}

// pairsBeside returns the addresses of their first macroblocks.
func (r *Reader) pairsBeside(address int) (left, above int) {
	if left = address&^1 - 2; address/2%r.width == 0 {
		left = -2
	}
	return left, address&^1 - 2*r.width
}

// findInPairs follows table 6-4.
func (r *Reader) findInPairs(address int) {
	left, above := r.pairsBeside(address)
	r.lower, r.leftPair = address&1, [2]*macroblock{r.at(left), r.at(left + 1)}
	r.mixed = r.leftPair[0].field != r.mb.field
	r.a = r.leftPair[r.lower*count(!r.mixed)]
	switch {
	case !r.mb.field && r.lower == 1:
		r.b = r.at(address - 1)
	case r.mb.field && r.lower == 0 && r.at(above).field:
		r.b = r.at(above)
	default:
		r.b = r.at(above + 1)
	}
}

// leftOf returns the block to the left of one, in a plane with so many rows of them.
func (r *Reader) leftOf(block, rows int) (*macroblock, int) {
	switch y := block >> 2; {
	case block&3 > 0:
		return r.mb, block - 1
	case !r.mixed:
		return r.a, block + 3
	case r.mb.field:
		return r.leftPair[2*y/rows], 2*y%rows*4 + 3
	default:
		return r.a, (y+r.lower*rows)/2*4 + 3
	}
}

// aboveOf is the same for the block above.
func (r *Reader) aboveOf(block, rows int) (*macroblock, int) {
	if block >= 4 {
		return r.mb, block - 4
	}
	return r.b, block + 4*(rows-1)
}

// area is a rectangle of a macroblock's blocks.
type area struct{ first, width, height int }

func (a area) fill(blocks *[16]uint8, value int) {
	for y := range a.height {
		for x := range a.width {
			blocks[(a.first+4*y+x)&15] = uint8(value)
		}
	}
}

// quarters are the first blocks of each 8×8.
var quarters = [4]int{0, 2, 8, 10}
