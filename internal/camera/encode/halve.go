package encode

import "encoding/binary"

// halve fills an I420 picture with the means of each four pixels of another, whose sides are multiples of four.
// The two may begin at one address. It costs less than sending the large one through a pipe.
func halve(to, from []byte, width, height int) {
	const lanes, half = 0x00ff00ff00ff00ff, 0x0002000200020002
	le := binary.LittleEndian
	for _, shrunk := range []int{1, 2, 2} {
		w := width / shrunk
		for range height / shrunk / 2 {
			above, below, row := from[:w], from[w:2*w], to[:w/2]
			for ; len(above) >= 8 && len(below) >= 8 && len(row) >= 4; above, below, row = above[8:], below[8:], row[4:] {
				a, b := le.Uint64(above), le.Uint64(below)
				means := (a&lanes + a>>8&lanes + b&lanes + b>>8&lanes + half) >> 2 & lanes
				means |= means >> 8
				le.PutUint32(row, uint32(means&0xffff|means>>16&0xffff0000))
			}
			for x := range row {
				row[x] = byte((int(above[2*x]) + int(above[2*x+1]) + int(below[2*x]) + int(below[2*x+1]) + 2) / 4)
			}
			to, from = to[w/2:], from[2*w:]
		}
	}
}
