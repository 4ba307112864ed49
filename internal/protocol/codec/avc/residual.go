package avc

// category is a kind of block, with where its contexts begin (tables 9-34 and 9-40). Two of those differ between frames and fields.
type category struct {
	coded             int
	significant, last [2]int
	level             int
}

var (
	lumaDC   = &category{85, [2]int{105, 277}, [2]int{166, 338}, 227}
	lumaAC   = &category{89, [2]int{120, 292}, [2]int{181, 353}, 237}
	luma4x4  = &category{93, [2]int{134, 306}, [2]int{195, 367}, 247}
	chromaDC = &category{97, [2]int{149, 321}, [2]int{210, 382}, 257}
	chromaAC = &category{101, [2]int{152, 324}, [2]int{213, 385}, 266}
	luma8x8  = &category{460, [2]int{402, 436}, [2]int{417, 451}, 426}
)

// readResidual follows §7.3.5.3.
func (r *Reader) readResidual() {
	if r.readLuma(0); r.chroma == 3 {
		r.readLuma(1)
		r.readLuma(2)
	}
	mb, rows := r.mb, 2*r.chroma
	if !r.subsampled() || mb.pattern>>4 == 0 {
		return
	}
	r.readDC(chromaDC, 1, 2*rows)
	r.readDC(chromaDC, 2, 2*rows)
	for plane := 1; plane < 3 && mb.pattern>>4 == 2; plane++ {
		// Each is kept as if it were two blocks wide, so that its neighbours are found as luma's are.
		for block := 0; block < 4*rows; block += 2 {
			n := r.readBlock(chromaAC, plane, block, rows)
			mb.coefficients[plane][block], mb.coefficients[plane][block+1] = n, n
		}
	}
}

func (r *Reader) readLuma(plane int) {
	mb, kind := r.mb, luma4x4
	if mb.intra16x16 {
		r.readDC(lumaDC, plane, 16)
		kind = lumaAC
	}
	for n, first := range quarters {
		switch {
		case mb.pattern>>n&1 == 0:
		case mb.transform8x8 && r.pps.cabac:
			r.read8x8(plane, first)
		default:
			for _, block := range [...]int{first, first + 1, first + 4, first + 5} {
				mb.coefficients[plane][block] = r.readBlock(kind, plane, block, 4)
			}
		}
	}
}

func (r *Reader) readDC(kind *category, plane, size int) {
	switch {
	case r.pps.cabac:
		if c := r.contextsOf(plane); r.Is(&c[kind.coded+r.coded(r.a, r.a.dc[plane])+2*r.coded(r.b, r.b.dc[plane])]) {
			r.mb.dc[plane] = r.readCoefficients(c, kind, size)
		}
	case kind == lumaDC:
		r.readBlock(luma4x4, plane, 0, 4)
	default:
		r.readCAVLC(&chromaDCTokens[r.chroma-1], chromaDCZeros[r.chroma-1], size)
	}
}

// readBlock reads one of 4×4, and returns how many coefficients it has.
func (r *Reader) readBlock(kind *category, plane, block, rows int) uint8 {
	left, leftBlock := r.leftOf(block, rows)
	above, aboveBlock := r.aboveOf(block, rows)
	a, b, size := left.coefficients[plane][leftBlock], above.coefficients[plane][aboveBlock], 15+count(kind == luma4x4)
	if !r.pps.cabac {
		expected := a + b // nC, of §9.2.1
		if left.present && above.present {
			expected = (expected + 1) / 2
		}
		return r.readCAVLC(&tokens[count(expected >= 2)+count(expected >= 4)+count(expected >= 8)], totalZeros, size)
	}
	if c := r.contextsOf(plane); r.Is(&c[kind.coded+r.coded(left, a)+2*r.coded(above, b)]) {
		return r.readCoefficients(c, kind, size)
	}
	return 0
}

func (r *Reader) read8x8(plane, first int) {
	coded := func(mb *macroblock, block int) int {
		return r.coded(mb, mb.coefficients[plane][block]*uint8(count(mb.transform8x8 || mb.pcm)))
	}
	if c := r.contextsOf(plane); r.chroma < 3 || r.Is(&c[luma8x8.coded+coded(r.leftOf(first, 4))+2*coded(r.aboveOf(first, 4))]) {
		area{first, 2, 2}.fill(&r.mb.coefficients[plane], int(r.readCoefficients(c, luma8x8, 64)))
	}
}

// coded is condTermFlagN of §9.3.3.1.1.9, for a neighbour with so many coefficients.
func (r *Reader) coded(mb *macroblock, coefficients uint8) int {
	return count(coefficients > 0) | count(!mb.present)&count(r.mb.intra)
}

func (r *Reader) contextsOf(plane int) *contexts { return &r.contexts[plane*count(r.chroma == 3)] }

// readCoefficients follows §7.3.5.3.3 for a block that has some, and returns how many.
func (r *Reader) readCoefficients(c *contexts, kind *category, size int) uint8 {
	field := count(r.field || r.mb.field)
	significant, last, mostLarge := &inOrder, &inOrder, 4
	if kind == luma8x8 {
		significant, last = &significant8x8[field], &last8x8
	} else if kind == chromaDC {
		significant, last, mostLarge = &inChromaDC[r.chroma-1], &inChromaDC[r.chroma-1], 3
	}
	levels := 1
	for n, s, l := 0, c[kind.significant[field]:], c[kind.last[field]:]; n < size-1; n++ {
		if r.Is(&s[significant[n&63]]) {
			if r.Is(&l[last[n&63]]) {
				break
			}
			levels++
		}
	}
	first, large := 1, 0
	for range levels {
		if r.Is(&c[kind.level+first]) {
			level := 2
			for level < 15 && r.Is(&c[kind.level+5+large]) {
				level++
			}
			if level == 15 {
				r.Golomb(0)
			}
			first, large = 0, min(large+1, mostLarge)
		} else if first > 0 {
			first = min(first+1, 4)
		}
		r.SkipSign()
	}
	return uint8(levels)
}

// Which context each place in a block has (§9.3.3.1.3 and table 9-43).
var (
	inOrder        = [64]uint8{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14}
	inChromaDC     = [2][64]uint8{{0, 1, 2}, {0, 0, 1, 1, 2, 2, 2}}
	significant8x8 = [2][64]uint8{
		{0, 1, 2, 3, 4, 5, 5, 4, 4, 3, 3, 4, 4, 4, 5, 5, 4, 4, 4, 4, 3, 3, 6, 7, 7, 7, 8, 9, 10, 9, 8, 7,
			7, 6, 11, 12, 13, 11, 6, 7, 8, 9, 14, 10, 9, 8, 6, 11, 12, 13, 11, 6, 9, 14, 10, 9, 11, 12, 13, 11, 14, 10, 12},
		{0, 1, 1, 2, 2, 3, 3, 4, 5, 6, 7, 7, 7, 8, 4, 5, 6, 9, 10, 10, 8, 11, 12, 11, 9, 9, 10, 10, 8, 11, 12, 11,
			9, 9, 10, 10, 8, 11, 12, 11, 9, 9, 10, 10, 8, 13, 13, 9, 9, 10, 10, 8, 13, 13, 9, 9, 10, 10, 14, 14, 14, 14, 14},
	}
	last8x8 = [64]uint8{0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2,
		3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 4, 4, 4, 4, 4, 5, 5, 5, 5, 6, 6, 6, 6, 7, 7, 7, 7, 8, 8, 8}
)
