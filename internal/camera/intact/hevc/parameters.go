package hevc

import (
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/codec/entropy"
)

// mediacommon reads only the start of a PPS, and refuses an SPS with long-term pictures or sub-layers, which cameras use.

const (
	longestSide    = 16888 // of a picture at the highest level
	mostReferences = 16
)

// sps is what the syntax of slices needs of a sequence parameter set. Sizes of blocks are logarithms.
type sps struct {
	unsupported                    bool
	chroma                         int // ChromaArrayType
	width, height                  int
	depth                          [2]int // of luma and chroma
	orderBits                      int
	minCB, ctb, minTB, maxTB       int
	interDepth, intraDepth         int // of transform trees
	amp, sao, longTerm, temporalMV bool
	pcmLuma, pcmChroma             int // bits a sample
	minPCM, maxPCM                 int
	shortTerm                      [][]reference
	longTermUsed                   []bool
	beforeVUI                      int // bits
}

// ctbs returns how many coding tree blocks cover so many samples.
func (s *sps) ctbs(samples int) int { return (samples + 1<<s.ctb - 1) >> s.ctb }

// readSPS follows §7.3.2.2.
func readSPS(b *entropy.Bits) (id int, s *sps) {
	s = new(sps)
	b.Skip(4)
	subLayers := b.U(3)
	b.Skip(1)
	profile := readProfile(b, subLayers)
	id, s.chroma = b.UE(15), b.UE(3)
	s.unsupported = s.chroma == 3 && b.Flag() // separate colour planes
	s.width, s.height = b.UE(longestSide), b.UE(longestSide)
	if b.Flag() { // conformance window
		b.SkipGolomb(4)
	}
	s.depth = [2]int{8 + b.UE(8), 8 + b.UE(8)}
	s.orderBits = 4 + b.UE(12)
	b.SkipGolomb(3 + 3*subLayers*b.U(1))
	s.minCB = 3 + b.UE(3)
	s.ctb = s.minCB + b.UE(6-s.minCB)
	s.minTB = 2 + b.UE(s.minCB-3)
	s.maxTB = s.minTB + b.UE(5-s.minTB)
	s.interDepth, s.intraDepth = b.UE(4), b.UE(4)
	b.Require(s.width > 0 && s.height > 0 && (s.width|s.height)&(1<<s.minCB-1) == 0)
	if scaled := b.Flag(); scaled && b.Flag() {
		skipScalingLists(b)
	}
	s.amp, s.sao = b.Flag(), b.Flag()
	if b.Flag() {
		s.pcmLuma, s.pcmChroma, s.minPCM = 1+b.U(4), 1+b.U(4), 3+b.UE(2)
		s.maxPCM = s.minPCM + b.UE(2)
		b.Skip(1)
	}
	for range b.UE(64) {
		s.shortTerm = append(s.shortTerm, readShortTerm(b, s.shortTerm, false))
	}
	if s.longTerm = b.Flag(); s.longTerm {
		for range b.UE(32) {
			b.Skip(s.orderBits)
			s.longTermUsed = append(s.longTermUsed, b.Flag())
		}
	}
	s.temporalMV = b.Flag()
	b.Skip(1)
	if s.beforeVUI = b.Taken(); profile > lastPlainProfile {
		if b.Flag() {
			skipVUI(b, subLayers)
		}
		s.unsupported = usesExtensions(b) || s.unsupported
	}
	return id, s
}

// BitsBeforeVUI takes what follows an SPS's NAL header, and returns where vui_parameters_present_flag is, once that is unescaped.
func BitsBeforeVUI(payload []byte) (int, bool) {
	var b entropy.Bits
	b.Reset(payload)
	_, s := readSPS(&b)
	return s.beforeVUI, b.OK()
}

// Main, Main 10 and Main Still Picture have no extensions, so their VUI, which cameras often get wrong, need not be read.
const lastPlainProfile = 3

// usesExtensions reports whether the end of an SPS turns on a tool that changes the syntax of slices.
func usesExtensions(b *entropy.Bits) bool {
	const harmless = 0b100001100 // rotation, no intra smoothing, and precise offsets
	if !b.Flag() {
		return false
	}
	ranged, others := b.Flag(), b.U(7)
	return others != 0 || ranged && b.U(9)&^harmless != 0
}

// readProfile follows §7.3.3, and returns general_profile_idc.
func readProfile(b *entropy.Bits, subLayers int) int {
	const profileBits, levelBits = 88, 8
	profile, rest := int(b.Peek(8)&31), 0
	b.Skip(profileBits + levelBits)
	for range subLayers {
		rest += profileBits*b.U(1) + levelBits*b.U(1)
	}
	if subLayers > 0 {
		b.Skip(2*(8-subLayers) + rest)
	}
	return profile
}

// skipScalingLists follows §7.3.4.
func skipScalingLists(b *entropy.Bits) {
	for _, size := range []struct{ lists, values int }{{6, 16}, {6, 64}, {6, 65}, {2, 65}} {
		for range size.lists {
			b.SkipGolomb(max(1, size.values*b.U(1)))
		}
	}
}

// skipVUI follows §E.2.1.
func skipVUI(b *entropy.Bits, subLayers int) {
	const extendedSAR = 255
	if b.Flag() && b.U(8) == extendedSAR {
		b.Skip(32)
	}
	b.Skip(b.U(1)) // overscan
	if b.Flag() {  // signal type
		b.Skip(4)
		b.Skip(24 * b.U(1))
	}
	b.SkipGolomb(2 * b.U(1)) // chroma location
	b.Skip(3)
	b.SkipGolomb(4 * b.U(1)) // display window
	if b.Flag() {            // timing
		b.Skip(64)
		if b.SkipGolomb(b.U(1)); b.Flag() {
			skipHRD(b, subLayers)
		}
	}
	if b.Flag() { // restrictions
		b.Skip(3)
		b.SkipGolomb(5)
	}
}

// skipHRD follows §E.2.2.
func skipHRD(b *entropy.Bits, subLayers int) {
	kinds, subPictures := b.U(1), 0
	if kinds += b.U(1); kinds > 0 {
		subPictures = b.U(1)
		b.Skip(23 + 23*subPictures)
	}
	for range subLayers + 1 {
		buffers, lowDelay := 1, false
		if fixedRate := b.Flag(); fixedRate || b.Flag() {
			b.SkipGolomb(1)
		} else {
			lowDelay = b.Flag()
		}
		if !lowDelay {
			buffers += b.UE(31)
		}
		for range kinds * buffers {
			b.SkipGolomb(2 + 2*subPictures)
			b.Skip(1)
		}
	}
}

// reference is a member of a short-term reference picture set.
type reference struct {
	distance int
	used     bool
}

// readShortTerm follows §7.3.7 and §7.4.8. Earlier pictures come first, and on each side the nearest.
func readShortTerm(b *entropy.Bits, sets [][]reference, inSlice bool) (set []reference) {
	if predicted := len(sets) > 0 && b.Flag(); !predicted {
		for side, pictures := range []int{b.UE(mostReferences), b.UE(mostReferences)} {
			distance := 0
			for range pictures {
				distance += (2*side - 1) * (1 + b.UE(1<<15))
				set = append(set, reference{distance, b.Flag()})
			}
		}
		return set
	}
	from := len(sets) - 1
	if inSlice {
		from -= b.UE(from)
	}
	shift, earlier := (1-2*b.U(1))*(1+b.UE(1<<15)), 0
	for _, r := range append(slices.Clip(sets[from]), reference{}) {
		if r = (reference{r.distance + shift, b.Flag()}); (r.used || b.Flag()) && r.distance != 0 {
			set, earlier = append(set, r), earlier+count(r.distance < 0)
		}
	}
	slices.SortFunc(set, func(a, b reference) int { return a.distance - b.distance })
	slices.Reverse(set[:earlier])
	return set
}

// pps is the same of a picture parameter set.
type pps struct {
	unsupported                        bool
	sps                                int
	dependentSlices                    bool
	outputBits, extraBits              int // in a slice's header
	signHiding, cabacInit              bool
	references                         [2]int
	qp                                 int
	transformSkip, bypass              bool
	qpDelta                            bool
	qpDeltaDepth                       int
	chromaOffsets                      bool
	weighted                           [2]bool // by slice type
	tiles, wavefronts                  bool
	columns, rows                      spacing
	filtersAcross                      bool
	deblockingOverride, noDeblocking   bool
	listsModification, headerExtension bool
}

// readPPS follows §7.3.2.3.
func readPPS(b *entropy.Bits) (id int, p *pps) {
	p = &pps{columns: spacing{tiles: 1}, rows: spacing{tiles: 1}}
	id, p.sps = b.UE(63), b.UE(15)
	p.dependentSlices, p.outputBits, p.extraBits = b.Flag(), b.U(1), b.U(3)
	p.signHiding, p.cabacInit = b.Flag(), b.Flag()
	p.references = [2]int{1 + b.UE(14), 1 + b.UE(14)}
	p.qp = 26 + b.SE(74)
	b.Skip(1)
	p.transformSkip = b.Flag()
	if p.qpDelta = b.Flag(); p.qpDelta {
		p.qpDeltaDepth = b.UE(3)
	}
	b.SkipGolomb(2)
	p.chromaOffsets, p.weighted[sliceP], p.weighted[sliceB] = b.Flag(), b.Flag(), b.Flag()
	p.bypass, p.tiles, p.wavefronts = b.Flag(), b.Flag(), b.Flag()
	if p.tiles {
		p.columns.tiles, p.rows.tiles = 1+b.UE(63), 1+b.UE(63)
		if uniform := b.Flag(); !uniform {
			for _, s := range []*spacing{&p.columns, &p.rows} {
				for range s.tiles - 1 {
					s.sizes = append(s.sizes, 1+b.UE(longestSide))
				}
			}
		}
		b.Skip(1)
	}
	p.filtersAcross = b.Flag()
	if b.Flag() {
		if p.deblockingOverride, p.noDeblocking = b.Flag(), b.Flag(); !p.noDeblocking {
			b.SkipGolomb(2)
		}
	}
	if b.Flag() {
		skipScalingLists(b)
	}
	p.listsModification = b.Flag()
	b.SkipGolomb(1)
	p.headerExtension = b.Flag()
	if b.Flag() && b.More() {
		ranged, others := b.Flag(), b.U(3)
		b.Skip(4)
		// Larger skipped transforms, prediction across components, and lists of chroma offsets.
		p.unsupported = others != 0 || ranged && (p.transformSkip && b.UE(3) > 0 || b.U(2) != 0)
	}
	return id, p
}

// spacing divides one side of a picture among tiles.
type spacing struct {
	tiles int
	sizes []int // of all but the last, unless they are uniform
}

// bounds returns where the tile begins and ends that holds a coding tree block, of so many (§6.5.1).
func (s spacing) bounds(ctb, ctbs int) (from, to int) {
	for n := range s.tiles - 1 {
		if to = (n + 1) * ctbs / s.tiles; s.sizes != nil {
			to = min(from+s.sizes[n], ctbs)
		}
		if ctb < to {
			return from, to
		}
		from = to
	}
	return from, ctbs
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}
