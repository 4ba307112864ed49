package hevc

import "slices"

// neighbour is what a block's syntax needs to know of the one beside it.
type neighbour struct {
	size    uint8 // of its coding unit
	skipped bool
	mode    uint8 // of intra prediction
}

// codingUnit is what a transform tree needs to know of its own.
type codingUnit struct {
	bypass, intra bool
	parted        bool        // into several prediction blocks
	modes         [2][4]uint8 // of luma and chroma, by quarter; they choose the order of coefficients
}

// Modes of intra prediction.
const (
	planar     = 0
	flat       = 1 // DC
	horizontal = 10
	vertical   = 26
	diagonal   = 34
)

// readQuadtree follows §7.3.8.4.
func (r *Reader) readQuadtree(x, y, size int) {
	s := r.sps
	split := size > s.minCB
	if split && x+1<<size <= s.width && y+1<<size <= s.height {
		split = r.is(splitCU + count(r.hasLeft(x) && int(r.left[y>>2].size) < size) + count(r.hasAbove(y) && int(r.above[x>>2].size) < size))
	}
	if size >= s.ctb-r.pps.qpDeltaDepth {
		r.qpDeltaDue = r.pps.qpDelta
	}
	if !split {
		r.readCodingUnit(x, y, size)
		return
	}
	for n := range 4 {
		if x, y := x+n&1<<(size-1), y+n>>1<<(size-1); x < s.width && y < s.height {
			r.readQuadtree(x, y, size-1)
		}
	}
}

func (r *Reader) remember(x, y, size int, block neighbour) {
	for n := range 1 << (size - 2) {
		r.left[y>>2+n], r.above[x>>2+n] = block, block
	}
}

// readCodingUnit follows §7.3.8.5.
func (r *Reader) readCodingUnit(x, y, size int) {
	s, cu := r.sps, &r.cu
	*cu = codingUnit{bypass: r.pps.bypass && r.is(bypassFlag)}
	block := neighbour{size: uint8(size), mode: flat}
	block.skipped = r.kind != sliceI && r.is(skipFlag+count(r.hasLeft(x) && r.left[y>>2].skipped)+count(r.hasAbove(y) && r.above[x>>2].skipped))
	cu.intra = !block.skipped && (r.kind == sliceI || r.is(predMode))
	cu.parted = cu.intra && size == s.minCB && !r.is(partMode)
	switch {
	case block.skipped:
		r.readMerge()
	case !cu.intra:
		parts, merged := r.readParts(size), false
		cu.parted = parts > 1
		for range parts {
			merged = r.readPredictionUnit(s.ctb-size, size == 3 && cu.parted)
		}
		if merged && !cu.parted || r.is(rootCBF) {
			r.readTransformTree(size, 0, 0, 0, chromaCoded{1, 1})
		}
	case !cu.parted && s.minPCM <= size && size <= s.maxPCM && r.Terminate():
		samples := 1 << (2 * size)
		r.Skip(samples*s.pcmLuma + samples*[...]int{0, 1, 2, 4}[s.chroma]/2*s.pcmChroma)
		r.Start()
	default:
		r.readIntraModes(x, y, size)
		r.readTransformTree(size, 0, 0, 0, chromaCoded{1, 1})
		return
	}
	r.remember(x, y, size, block)
}

// readParts returns how many prediction units an inter part_mode has (§9.3.3.7).
func (r *Reader) readParts(size int) int {
	if r.is(partMode) {
		return 1
	}
	switch stacked := r.is(partMode + 1); {
	case size > r.sps.minCB:
		if r.sps.amp && !r.is(partMode+3) {
			r.Ones(1)
		}
	case !stacked && size > 3 && !r.is(partMode+2):
		return 4
	}
	return 2
}

func (r *Reader) readMerge() {
	if r.merges > 1 && r.is(mergeIndex) {
		r.Ones(r.merges - 2)
	}
}

// readPredictionUnit follows §7.3.8.6. The smallest are never predicted from both lists.
func (r *Reader) readPredictionUnit(depth int, smallest bool) (merged bool) {
	if r.is(mergeFlag) {
		r.readMerge()
		return true
	}
	both, only := false, 0
	if r.kind == sliceB {
		if both = !smallest && r.is(interPred+depth); !both {
			only = r.bin(interPred + 4)
		}
	}
	for list, pictures := range r.references {
		if !both && list != only {
			continue
		}
		if pictures > 1 && r.is(refIndex) && pictures > 2 && r.is(refIndex+1) {
			r.Ones(pictures - 3)
		}
		if list == 0 || !both || !r.noSecondMVD {
			r.readMVD()
		}
		r.bin(mvpFlag)
	}
	return false
}

// readMVD follows §7.3.8.9.
func (r *Reader) readMVD() {
	least := [2]int{r.bin(mvdGreater), r.bin(mvdGreater)}
	for n := range least {
		least[n] += count(least[n] > 0 && r.is(mvdGreater+1))
	}
	for _, value := range least {
		if value > 1 {
			r.AtMost(value+r.Golomb(1), 1<<15)
		}
		r.Ones(min(value, 1)) // its sign
	}
}

// readIntraModes derives them by §8.4.2 and §8.4.3.
func (r *Reader) readIntraModes(x, y, size int) {
	luma, chroma := &r.cu.modes[0], &r.cu.modes[1]
	parts, partSize := 1+3*count(r.cu.parted), size-count(r.cu.parted)
	var probable [4]bool
	for n := range parts {
		probable[n] = r.is(prevIntra)
	}
	for n := range parts {
		x, y := x+n&1<<partSize, y+n>>1<<partSize
		if candidates := r.probableModes(x, y); probable[n] {
			luma[n] = candidates[r.Ones(2)]
		} else {
			luma[n] = uint8(r.Bypass(5))
			slices.Sort(candidates[:])
			for _, candidate := range candidates {
				luma[n] += uint8(count(luma[n] >= candidate))
			}
		}
		r.remember(x, y, partSize, neighbour{size: uint8(size), mode: luma[n]})
	}
	for n := range parts {
		if r.sps.chroma == 0 || n > 0 && r.sps.chroma < 3 {
			chroma[n] = chroma[0]
			continue
		}
		if chroma[n] = luma[n]; r.is(chromaMode) {
			if chroma[n] = [...]uint8{planar, vertical, horizontal, flat}[r.Bypass(2)]; chroma[n] == luma[n] {
				chroma[n] = diagonal
			}
		}
		if r.sps.chroma == 2 {
			chroma[n] = modes422[chroma[n]]
		}
	}
}

// modes422 is table 8-3.
var modes422 = [35]uint8{0, 1, 2, 2, 2, 2, 3, 5, 7, 8, 10, 11, 13, 15, 16, 18, 19, 20, 21, 22, 23, 23, 24, 24, 25, 25, 26, 27, 27, 28, 28, 29, 29, 30, 31}

func (r *Reader) probableModes(x, y int) [3]uint8 {
	var a, b uint8 = flat, flat
	if r.hasLeft(x) {
		a = r.left[y>>2].mode
	}
	if y&(1<<r.sps.ctb-1) != 0 {
		b = r.above[x>>2].mode
	}
	switch {
	case a == b && a <= flat:
		return [3]uint8{planar, flat, vertical}
	case a == b:
		return [3]uint8{a, 2 + (a+29)%32, 2 + (a-1)%32}
	case a != planar && b != planar:
		return [3]uint8{a, b, planar}
	case a != flat && b != flat:
		return [3]uint8{a, b, flat}
	}
	return [3]uint8{a, b, vertical}
}
