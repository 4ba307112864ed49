// Package testcard is video that says which frame it is. An [Encoder] makes
// VP8 frames of any size that a scenario asks for, each with its [Label] in a
// barcode, and a [Reader] finds that barcode again among a screen's pixels.
package testcard

import (
	"encoding/binary"
	"hash/crc32"
)

// The card is a grid of square cells, 20 across and just over 11 down, at
// every resolution. A player may cover the rows that hold no cells of the
// code, which are its top, middle and bottom.
//
//	row 2     timing: black and white in turn, by which the card is found
//	row 3     sweep: one cell changes with each frame
//	rows 4-6  snow: as much as brings the frame to its size
//	rows 7-9  the label, and a checksum of it and the sweep
//
// A delta frame paints only the cells that change. So a decoder that has missed
// a frame shows a wrong cell in the sweep, until that comes round again. And
// since VP8 codes rows from the top with one arithmetic coder, a wrong byte in
// the snow garbles the label below it.
const (
	columns   = 20
	timingRow = 2
	snowRow   = 4
	snowRows  = 3
)

// codeRows are the rows of a code's cells, in order.
var codeRows = [...]int{3, 7, 8, 9}

// Cameras is how many cameras a card can tell apart.
const Cameras = 1 << cameraBits

// Label names a frame.
type Label struct {
	Camera int    // below Cameras
	Layer  int    // it is 320 by 180 pixels at layer 0, and twice as wide and high at each above
	Stamp  uint32 // its RTP timestamp
}

// code is the cells of the code rows, as a word for each row with a bit for each white cell.
type code [len(codeRows)]uint32

const (
	rowMask                                     = 1<<columns - 1
	cameraBits, layerBits, stampBits, checkBits = 10, 2, 32, 16
	timing                                      = 0xaaaaa // the first column is black
)

// newCode returns the code of a stream's nth frame.
func newCode(l Label, n int) code {
	sweep := uint32(1)<<(n%columns) - 1
	if n/columns%2 == 1 {
		sweep ^= rowMask
	}
	return seal(sweep, (uint64(l.Camera)<<layerBits|uint64(l.Layer))<<stampBits|uint64(l.Stamp))
}

func seal(sweep uint32, label uint64) code {
	sum := crc32.ChecksumIEEE(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, label), sweep))
	word := label<<checkBits | uint64(sum)%(1<<checkBits)
	return code{sweep, uint32(word>>(2*columns)) & rowMask, uint32(word>>columns) & rowMask, uint32(word) & rowMask}
}

// open returns the label, and whether the checksum holds.
func (c code) open() (l Label, intact bool) {
	label := (uint64(c[1])<<(2*columns) | uint64(c[2])<<columns | uint64(c[3])) >> checkBits
	l = Label{Camera: int(label >> (layerBits + stampBits)), Layer: int(label>>stampBits) % (1 << layerBits), Stamp: uint32(label)}
	return l, c == seal(c[0], label)
}

// Ideal returns the brightness of each cell of a stream's nth frame, with no codec in between and no snow.
func Ideal(l Label, n int) func(column, row int) uint8 {
	rows := map[int]uint32{timingRow: timing}
	for i, word := range newCode(l, n) {
		rows[codeRows[i]] = word
	}
	return func(column, row int) uint8 { return uint8(rows[row]>>uint(column)&1) * 255 }
}
