package testcard

import "math/rand/v2"

// This is as little of VP8's syntax as a card needs. Sections are of RFC 6386.
// A probability is that of a zero, in 256ths.

const (
	even = 128
	// probEnd is that a block has no more coefficients. Each keyframe gives every
	// context the same probabilities, so that the encoder need follow none.
	probEnd = 248
	// probPainted is that a macroblock has coefficients.
	probPainted = 16
	// coarsest is the quantizer at which a small token takes any pixel to black or white.
	coarsest = 127

	lumaBlocks, chromaBlocks = 16, 8
)

// writeHeader writes the frame header of §19.2.
func writeHeader(e *boolEncoder, keyframe bool) {
	if keyframe {
		e.literal(2, 0) // YUV, clamped
	}
	e.literal(1, 0)       // no segments
	e.literal(1+6+3+1, 0) // no loop filter, which would let cells bleed
	e.literal(2, 0)       // one partition of tokens
	e.literal(7, coarsest)
	e.literal(5, 0) // for every kind of coefficient
	if !keyframe {
		e.literal(2+4+2, 0) // the golden and alternate frames stay as they are
	}
	e.literal(1, 1) // keep these probabilities for later frames
	if !keyframe {
		e.literal(1, 1) // the next frame refers to this one
	}
	writeTokenProbabilities(e, keyframe)
	e.literal(1, 1) // macroblocks may be skipped
	e.literal(8, probPainted)
	if keyframe {
		return
	}
	e.literal(8, probIntra)
	e.literal(8, probLast)
	e.literal(8, even) // of the golden frame, which is never used
	e.literal(2, 0)    // the intra modes' probabilities stay as they are
	for _, p := range vectorUpdateProbabilities {
		e.write(p, false)
	}
}

// writeTokenProbabilities sets, in a keyframe, those that cells and snow use (§13.4).
func writeTokenProbabilities(e *boolEncoder, keyframe bool) {
	const luma, y2, chroma = 0, 1, 2
	const bands, contexts, nodes = 8, 3, 11
	for i, p := range tokenUpdateProbabilities {
		plane, band, node := i/(bands*contexts*nodes), i/(contexts*nodes)%bands, i%nodes
		update := keyframe && (plane == luma && node <= 2 || plane == y2 && band == 0 || plane <= chroma && band <= 1 && node == 0)
		switch e.write(p, update); {
		case update && node == 0:
			e.literal(8, probEnd)
		case update:
			e.literal(8, even)
		}
	}
}

// Every macroblock of a delta frame is predicted from the last frame.
const probIntra, probLast = 1, 255

// writeModes writes the header of the macroblock in column x and row y (§19.3).
func writeModes(e *boolEncoder, keyframe, skipped bool, x, y int) {
	e.write(probPainted, skipped)
	if keyframe { // DC_PRED for luma and for chroma, by the trees of §11.2
		e.write(145, true)
		e.write(156, false)
		e.write(163, false)
		e.write(142, false)
		return
	}
	e.write(probIntra, true)
	e.write(probLast, false)
	// No motion, whose probability goes by how many neighbours have none (§16.3).
	e.write([]uint8{7, 135, 234}[min(x, 1)+min(y, 1)], false)
}

// writeCell writes one coefficient, the mean of the whole macroblock. It is so
// large that every pixel is clamped, whatever was predicted.
func writeCell(e *boolEncoder, white bool) {
	e.write(probEnd, true)
	e.literal(6, 0b111110) // DCT_CAT5 (§13.2)
	for _, p := range []uint8{180, 157, 141, 134, 130} {
		e.write(p, true) // the largest of that category: 66, which is 324 grey levels
	}
	e.write(even, !white)
	endBlocks(e, 1+lumaBlocks+chromaBlocks)
}

// writeSnow fills luma blocks with coefficients of 1 and -1, until e has the given length.
func writeSnow(e *boolEncoder, random *rand.PCG, length int) {
	endBlocks(e, 1) // the mean
	block := 0
	for ; block < lumaBlocks && e.len() < length; block++ {
		const coefficients, one = 15, 0b10
		signs := random.Uint64()
		for i := range coefficients {
			e.write(probEnd, true)
			e.literal(3, one<<1|uint(signs>>i&1))
		}
	}
	endBlocks(e, lumaBlocks-block+chromaBlocks)
}

func endBlocks(e *boolEncoder, count int) {
	for range count {
		e.write(probEnd, false)
	}
}
