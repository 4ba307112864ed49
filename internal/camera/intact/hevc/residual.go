package hevc

import "math/bits"

// chromaCoded is how many blocks of Cb and of Cr have coefficients. In 4:2:2 each has two.
type chromaCoded struct{ cb, cr int }

// readTransformTree follows §7.3.8.8 and §7.3.8.10, for the nth child of a node, in a quarter of the coding unit's modes.
func (r *Reader) readTransformTree(size, depth, nth, quarter int, chroma chromaCoded) {
	s, cu := r.sps, &r.cu
	deepest := s.interDepth
	if cu.intra {
		deepest = s.intraDepth + count(cu.parted)
	}
	byParts := depth == 0 && cu.parted && (cu.intra || deepest == 0)
	split := size > s.maxTB || byParts || size > s.minTB && depth < deepest && r.is(splitTransform+5-size)
	shared := size == 2 && s.chroma < 3 // four blocks of luma have one of chroma, which comes after them
	if !shared {
		chroma = chromaCoded{r.readChromaCBF(chroma.cb, size, depth, split), r.readChromaCBF(chroma.cr, size, depth, split)}
	}
	if split {
		for n := range 4 {
			if byParts {
				quarter = n
			}
			r.readTransformTree(size-1, depth+1, n, quarter, chroma)
		}
		return
	}
	blocks := chroma.cb + chroma.cr
	luma := !cu.intra && depth == 0 && blocks == 0 || r.is(lumaCBF+count(depth == 0))
	if r.qpDeltaDue && (luma || blocks > 0) {
		r.readQPDelta()
	}
	if luma {
		r.readResidual(size, 0, quarter)
	}
	if !shared || nth == 3 {
		for range blocks {
			r.readResidual(max(size-count(s.chroma < 3), 2), 1, quarter)
		}
	}
}

func (r *Reader) readChromaCBF(parent, size, depth int, split bool) int {
	if parent == 0 || r.sps.chroma == 0 {
		return 0
	}
	return r.bin(chromaCBF+depth) + count(r.sps.chroma == 2 && (!split || size == 3) && r.is(chromaCBF+depth))
}

func (r *Reader) readQPDelta() {
	delta := 0
	for delta < 5 && r.is(qpDelta+min(delta, 1)) {
		delta++
	}
	if delta == 5 {
		r.AtMost(delta+r.Golomb(0), 26+3*(r.sps.depth[0]-8))
	}
	r.Ones(min(delta, 1)) // its sign
	r.qpDeltaDue = false
}

// Values of scanIdx.
const (
	byDiagonals = iota
	byRows
	byColumns
)

// scan is an order of a square's cells (§6.5.3 to §6.5.5), each of which is named as 8y+x.
type scan struct{ cell, place [64]uint8 }

// scans are by scanIdx, and by the logarithm of the square's side.
var scans = func() (all [3][4]scan) {
	for size := range 4 {
		side, n := 1<<size, 0
		put := func(order, x, y int) {
			all[order][size].cell[n], all[order][size].place[8*y+x] = uint8(8*y+x), uint8(n)
		}
		for sum := range 2 * side {
			for x := max(0, sum-side+1); x <= min(sum, side-1); x++ {
				put(byDiagonals, x, sum-x)
				put(byRows, n%side, n/side)
				put(byColumns, n/side, n%side)
				n++
			}
		}
	}
	return all
}()

// alone stands for prevCsbf in a block of only one sub-block.
const alone = 4

// sigContexts is the part of sigCtx (§9.3.4.2.5) that goes by scanIdx, prevCsbf and the place in a sub-block.
var sigContexts = func() (all [3][alone + 1][16]uint8) {
	for order := range all {
		for n, cell := range scans[order][2].cell[:16] {
			x, y := cell&7, cell>>3
			small := [16]uint8{0, 1, 4, 5, 2, 3, 4, 5, 6, 6, 8, 8, 7, 7, 8, 8}[4*y+x]
			for coded, context := range []uint8{uint8(count(x+y == 0) + count(x+y < 3)), 2 - min(y, 2), 2 - min(x, 2), 2, small} {
				all[order][coded][n] = context
			}
		}
	}
	return all
}()

// readResidual follows §7.3.8.11. chroma is 0 or 1.
func (r *Reader) readResidual(size, chroma, quarter int) {
	if r.pps.transformSkip && !r.cu.bypass && size == 2 {
		r.bin(transformSkip + chroma)
	}
	x, y := r.readLastPrefix(lastX, size, chroma), r.readLastPrefix(lastY, size, chroma)
	x, y = r.readLastSuffix(x), r.readLastSuffix(y)
	order := byDiagonals
	if r.cu.intra && (size == 2 || size == 3 && (chroma == 0 || r.sps.chroma == 3)) {
		if mode := r.cu.modes[chroma][quarter]; 6 <= mode && mode <= 14 {
			order, x, y = byColumns, y, x
		} else if 22 <= mode && mode <= 30 {
			order = byRows
		}
	}
	first := significant + 27*chroma // the context of the block's first coefficient
	others := first
	if size == 3 {
		others += 9 + 6*count(chroma == 0 && order != byDiagonals)
	} else if size > 3 {
		others += 21 - 9*chroma
	}
	subBlocks := &scans[order][size-2]
	last := int(subBlocks.place[y>>2*8+x>>2])
	var coded uint64 // by cell
	large := false   // the last sub-block with any had a level above 1
	for i := last; i >= 0; i-- {
		cell := subBlocks.cell[i]
		beside := int(coded>>(cell+1)&1)*count(cell&7 < 7) | int(coded>>(cell+8)&1)<<1
		n, flagged := 15, 0 < i && i < last
		var places uint // of the coefficients that are not 0
		if i == last {
			n = int(scans[order][2].place[y&3*8+x&3])
			places, n = 1<<n, n-1
		} else if flagged && !r.is(codedSubBlock+2*chroma+min(beside, 1)) {
			continue
		}
		if coded |= 1 << cell; size == 2 {
			beside = alone
		}
		later := count(i > 0 && chroma == 0)
		base, offsets := others+3*later, &sigContexts[order][beside]
		for ; n > 0; n-- {
			places |= uint(r.bin(base+int(offsets[n&15]))) << (n & 15)
		}
		switch {
		case n < 0:
		case flagged && places == 0:
			places = 1
		case i == 0:
			places |= uint(r.bin(first))
		default:
			places |= uint(r.bin(base + int(offsets[0])))
		}
		if places != 0 {
			large = r.readLevels(places, 4*chroma+2*later+count(large))
		}
	}
}

func (r *Reader) readLastPrefix(first, size, chroma int) (prefix int) {
	offset, shift := 15, size-2
	if chroma == 0 {
		offset, shift = 3*(size-2)+(size-1)>>2, (size+1)>>2
	}
	for prefix < 2*size-1 && r.is(first+offset+prefix>>shift) {
		prefix++
	}
	return prefix
}

func (r *Reader) readLastSuffix(prefix int) int {
	if prefix <= 3 {
		return prefix
	}
	n := prefix>>1 - 1
	return (2+prefix&1)<<n + r.Bypass(n)
}

// readLevels reads the coefficients of a sub-block, with one set of contexts. It reports whether any was flagged as above 1.
func (r *Reader) readLevels(places uint, set int) bool {
	const flagged = 8 // at most
	levels := bits.OnesCount(places)
	above1, context := 0, 1
	for n := range min(levels, flagged) {
		is := r.bin(greater1 + 4*set + context)
		above1 |= is << n
		context = [4]int{0, 2, 3, 3}[context&3] & (is - 1)
	}
	firstAbove1 := bits.TrailingZeros(uint(above1))
	above2 := above1 != 0 && r.is(greater2+set)
	hidden := r.pps.signHiding && !r.cu.bypass && bits.Len(places)-1-bits.TrailingZeros(places) > 3
	r.Bypass(levels - count(hidden)) // their signs
	for n, rice := min(firstAbove1, flagged), 0; n < levels; n++ {
		level := 1
		if n < flagged {
			if above1>>n&1 == 0 || n == firstAbove1 && !above2 {
				continue
			}
			level = 2 + count(n == firstAbove1)
		}
		prefix := r.Ones(4) // §9.3.3.11
		if level += prefix << rice; prefix == 4 {
			level = r.AtMost(level+r.Golomb(rice+1), 1<<15)
		} else if rice > 0 {
			level += r.Bypass(rice)
		}
		rice = min(rice+count(level > 3<<rice), 4)
	}
	return above1 != 0
}
