package avc

// When ffmpeg gives up within a macroblock of CAVLC, the coefficients that it has read stay in its buffer. Each block's are added
// to the next block in that place which is transformed, even in an IDR picture, where prediction spreads them over all of it.

// residue follows which places may still hold some, by plane.
type residue struct {
	blocks [3]uint16
	dc     [3]bool
	used   bool // by the last picture
}

// Tainted reports whether ffmpeg may have added what an earlier picture left to the last one.
func (r *Reader) Tainted() bool { return r.residue.used }

func (r *Reader) leaveResidue() {
	chroma := [...]uint16{0, 0xff, 0xffff, 0xffff}[r.chroma]
	r.residue = residue{blocks: [3]uint16{0xffff, chroma, chroma}, dc: [3]bool{true, true, true}}
}

// useResidue takes the current macroblock's residual. A block with only a DC coefficient leaves the others where they are.
func (r *Reader) useResidue() {
	mb, left := r.mb, &r.residue
	for plane, blocks := range left.blocks {
		if blocks == 0 {
			continue
		}
		apart, large := mb.intra16x16, mb.transform8x8 // its DC coefficients are coded apart; its blocks share places in fours
		if plane > 0 && r.subsampled() {
			apart, large = mb.pattern>>4 > 0, false
		}
		if apart && left.dc[plane] {
			left.used, left.dc[plane] = true, false
		}
		for block, n := range mb.coefficients[plane] {
			if blocks>>block&1 == 1 && (n > 0 || large && mb.hasResidual(block)) {
				left.used = true
			}
			if int(n)+count(apart) > 1 {
				left.blocks[plane] &^= 1 << block
			}
		}
	}
}
