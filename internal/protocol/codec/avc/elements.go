package avc

// Each of a macroblock's syntax elements is read here, as a code of its own (§9.1) or by CABAC (§9.3.2 and §9.3.3.1).

// Where each one's contexts begin (table 9-34).
const (
	typeI         = 3
	typeP         = 14
	typeIInP      = 17
	subTypeP      = 21
	typeB         = 27
	typeIInB      = 32
	subTypeB      = 36
	refIndex      = 54
	qpDelta       = 60
	chromaMode    = 64
	prevIntra     = 68
	remIntra      = 69
	fieldFlag     = 70
	lumaPattern   = 73
	chromaPattern = 77
	transformSize = 399
)

var (
	skipFlag = [2]int{sliceP: 11, sliceB: 24}
	mvd      = [2]int{40, 47} // across, and down
)

func (r *Reader) bin(context int) int { return r.Bin(&r.contexts[0][context]) }
func (r *Reader) is(context int) bool { return r.Bin(&r.contexts[0][context]) == 1 }

// bins reads a number whose bits share a context.
func (r *Reader) bins(context, n int) (value int) {
	for range n {
		value = value<<1 | r.bin(context)
	}
	return value
}

func (r *Reader) readType() int {
	switch {
	case !r.pps.cabac:
		return r.UE(interTypes[r.kind] + typePCM)
	case r.kind == sliceB:
		return r.readTypeB()
	case r.kind == sliceI:
		first := count(r.a.present && !r.a.intraNxN) + count(r.b.present && !r.b.intraNxN)
		return r.readIntraType(typeI, [6]int{first, 3, 4, 5, 6, 7})
	case r.is(typeP):
		return interTypes[sliceP] + r.readIntraType(typeIInP, asSuffix)
	case r.is(typeP + 1):
		return 2 - r.bin(typeP+3)
	}
	return 3 * r.bin(typeP+2)
}

var asSuffix = [6]int{0, 1, 2, 2, 3, 3}

func (r *Reader) readIntraType(base int, contexts [6]int) int {
	if !r.is(base + contexts[0]) {
		return typeNxN
	}
	if r.Terminate() {
		return typePCM
	}
	kind := 1 + 12*r.bin(base+contexts[1])
	if r.is(base + contexts[2]) {
		kind += 4 + 4*r.bin(base+contexts[3])
	}
	return kind + 2*r.bin(base+contexts[4]) + r.bin(base+contexts[5])
}

func (r *Reader) readTypeB() int {
	explicit := func(mb *macroblock) int { return count(mb.present && !mb.skipped && !mb.direct) }
	if !r.is(typeB + explicit(r.a) + explicit(r.b)) {
		return 0
	}
	if !r.is(typeB + 3) {
		return 1 + r.bin(typeB+5)
	}
	switch code := r.bin(typeB+4)<<3 | r.bins(typeB+5, 3); {
	case code < 8:
		return 3 + code
	case code == 13:
		return interTypes[sliceB] + r.readIntraType(typeIInB, asSuffix)
	case code == 14:
		return 11
	case code == 15:
		return 22
	default:
		return 2*code + r.bin(typeB+5) - 4
	}
}

func (r *Reader) readSubType() int {
	if !r.pps.cabac {
		return r.UE(len(subTypes[r.kind]) - 1)
	}
	if r.kind == sliceP {
		switch {
		case r.is(subTypeP):
			return 0
		case !r.is(subTypeP + 1):
			return 1
		}
		return 3 - r.bin(subTypeP+2)
	}
	switch {
	case !r.is(subTypeB):
		return 0
	case !r.is(subTypeB + 1):
		return 1 + r.bin(subTypeB+3)
	case !r.is(subTypeB + 2):
		return 3 + r.bins(subTypeB+3, 2)
	case !r.is(subTypeB + 3):
		return 7 + r.bins(subTypeB+3, 2)
	}
	return 11 + r.bin(subTypeB+3)
}

func (r *Reader) readTransformSize() bool {
	if !r.pps.cabac {
		return r.Flag()
	}
	return r.is(transformSize + count(r.a.transform8x8) + count(r.b.transform8x8))
}

func (r *Reader) skipIntraModes(blocks int) {
	for range blocks {
		if !r.pps.cabac {
			r.Skip(3 - 3*r.U(1))
		} else if !r.is(prevIntra) {
			r.bins(remIntra, 3)
		}
	}
}

// readChromaMode reports whether it is other than 0.
func (r *Reader) readChromaMode() bool {
	if !r.pps.cabac {
		return r.UE(3) > 0
	}
	other := r.is(chromaMode + count(r.a.chromaPredicted) + count(r.b.chromaPredicted))
	if other && r.is(chromaMode+3) {
		r.bin(chromaMode + 3)
	}
	return other
}

// readQPDelta reports whether it is other than 0.
func (r *Reader) readQPDelta() bool {
	most := 52 + 6*int(r.sps.BitDepthLumaMinus8) // twice the standard's, since some encoders do not wrap it, and decoders do
	if !r.pps.cabac {
		return r.SE(most) != 0
	}
	code := 0
	for context := count(r.qpMoved); code <= 2*most && r.is(qpDelta+context); context = min(code+1, 3) {
		code++
	}
	return r.AtMost(code, 2*most) != 0
}

func (r *Reader) readPattern() {
	mb := r.mb
	if !r.pps.cabac {
		codes := patterns[count(r.subsampled())][count(mb.intra)]
		mb.pattern = codes[r.UE(len(codes)-1)]
		return
	}
	empty := func(mb *macroblock, block int) int {
		return count(mb.present && !mb.hasResidual(block))
	}
	for n, block := range quarters {
		mb.pattern |= uint8(r.bin(lumaPattern+empty(r.leftOf(block, 4))+2*empty(r.aboveOf(block, 4)))) << n
	}
	for n := uint8(0); n < 2 && r.subsampled() && r.is(chromaPattern+4*int(n)+count(r.a.pattern>>4 > n)+2*count(r.b.pattern>>4 > n)); n++ {
		mb.pattern += 1 << 4
	}
}

// patterns is table 9-4: without chroma and with it, for inter and intra macroblocks.
var patterns = [2][2][]uint8{
	{
		{0, 1, 2, 4, 8, 3, 5, 10, 12, 15, 7, 11, 13, 14, 6, 9},
		{15, 0, 7, 11, 13, 14, 3, 5, 10, 12, 1, 2, 4, 8, 6, 9},
	},
	{
		{0, 16, 1, 2, 4, 8, 32, 3, 5, 10, 12, 15, 47, 7, 11, 13, 14, 6, 9, 31, 35, 37, 42, 44, 33, 34, 36, 40, 39, 43, 45, 46, 17, 18, 20, 24, 19, 21, 26, 28, 23, 27, 29, 30, 22, 25, 38, 41},
		{47, 31, 15, 0, 23, 27, 29, 30, 7, 11, 13, 14, 39, 43, 45, 46, 16, 3, 5, 10, 12, 19, 21, 26, 28, 35, 37, 42, 44, 1, 2, 4, 8, 17, 18, 20, 24, 6, 9, 22, 25, 32, 33, 34, 36, 40, 38, 41},
	},
}

func (r *Reader) readReference(list, pictures int, a area) {
	if !r.pps.cabac {
		if pictures == 2 {
			r.Skip(1)
		} else {
			r.UE(pictures - 1)
		}
		return
	}
	further := func(mb *macroblock, block int) int {
		return count(int(mb.references[list][block]) > count(mb.field && !r.mb.field))
	}
	index := 0
	for context := further(r.leftOf(a.first, 4)) + 2*further(r.aboveOf(a.first, 4)); index < pictures && r.is(refIndex+context); context = min(index+3, 5) {
		index++
	}
	if r.AtMost(index, pictures-1) > 0 {
		a.fill(&r.mb.references[list], index)
	}
}

func (r *Reader) readMVD(list int, a area) {
	if !r.pps.cabac {
		r.SkipGolomb(2)
		return
	}
	left, leftBlock := r.leftOf(a.first, 4)
	above, aboveBlock := r.aboveOf(a.first, 4)
	for down, base := range mvd {
		scaled := func(mb *macroblock, block int) int {
			return int(mb.mvd[list][down][block]) << (down & count(mb.field)) >> (down & count(r.mb.field))
		}
		if sum := scaled(left, leftBlock) + scaled(above, aboveBlock); !r.is(base + count(sum > 2) + count(sum > 32)) {
			continue
		}
		size := 1
		for size < 9 && r.is(base+min(size+2, 6)) {
			size++
		}
		if size == 9 {
			size = r.AtMost(size+r.Golomb(3), 1<<16)
		}
		r.SkipSign()
		a.fill(&r.mb.mvd[list][down], min(size, 255))
	}
}
