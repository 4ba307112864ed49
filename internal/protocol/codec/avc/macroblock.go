package avc

// Values of mb_type in an intra slice. Those between are Intra_16x16's.
const (
	typeNxN = 0
	typePCM = 25
)

// interTypes is how many values of mb_type come before those, by slice type.
var interTypes = [...]int{sliceP: 5, sliceB: 23, sliceI: 0}

// readMacroblock follows §7.3.5, and reports whether it changed the quantiser.
func (r *Reader) readMacroblock() bool {
	mb, kind := r.mb, r.readType()
	may8x8 := r.pps.transform8x8
	intraKind := kind - interTypes[r.kind]
	switch mb.intra = intraKind >= 0; {
	case !mb.intra:
		may8x8 = r.readInter(kind) && may8x8
	case intraKind == typePCM:
		r.skipPCM()
		return false
	case intraKind == typeNxN:
		mb.intraNxN, mb.transform8x8 = true, may8x8 && r.readTransformSize()
		r.skipIntraModes(16 >> (2 * count(mb.transform8x8)))
	default:
		mb.intra16x16, mb.pattern = true, uint8((intraKind-1)/4%3<<4|(intraKind-1)/12*15)
	}
	if mb.intra && r.subsampled() {
		mb.chromaPredicted = r.readChromaMode()
	}
	if !mb.intra16x16 {
		if r.readPattern(); mb.pattern == 0 {
			return false
		}
	}
	if !mb.intra && may8x8 && mb.pattern&15 != 0 {
		mb.transform8x8 = r.readTransformSize()
	}
	moved := r.readQPDelta()
	r.readResidual()
	r.useResidue()
	return moved
}

// subsampled reports whether chroma is coded in a way of its own, as in 4:2:0 and 4:2:2.
func (r *Reader) subsampled() bool { return r.chroma == 1 || r.chroma == 2 }

func (r *Reader) skipPCM() {
	r.Align()
	r.Skip(256*int(8+r.sps.BitDepthLumaMinus8) + [...]int{0, 128, 256, 512}[r.chroma]*int(8+r.sps.BitDepthChromaMinus8))
	if r.pps.cabac {
		r.Start()
	}
	r.mb.pcm, r.mb.pattern = true, 2<<4|15
	for plane := range 3 {
		r.mb.dc[plane] = 16
		area{0, 4, 4}.fill(&r.mb.coefficients[plane], 16)
	}
}

// Which lists a partition is predicted from, as bits. One with neither is direct.
const (
	list0 = 1 + iota
	list1
	both
)

// partition has one reference in each of its lists, and a motion vector for each part of a given size.
type partition struct {
	area
	subType
}

type subType struct{ lists, partWidth, partHeight int }

// subTypes are tables 7-17 and 7-18, and halves is table 7-14 from B_L0_L0_16x8, in which each comes twice.
var (
	subTypes = [2][]subType{
		sliceP: {{list0, 2, 2}, {list0, 2, 1}, {list0, 1, 2}, {list0, 1, 1}},
		sliceB: {{0, 2, 2}, {list0, 2, 2}, {list1, 2, 2}, {both, 2, 2}, {list0, 2, 1}, {list0, 1, 2}, {list1, 2, 1}, {list1, 1, 2},
			{both, 2, 1}, {both, 1, 2}, {list0, 1, 1}, {list1, 1, 1}, {both, 1, 1}},
	}
	halves = [9][2]int{{list0, list0}, {list1, list1}, {list0, list1}, {list1, list0}, {list0, both}, {list1, both}, {both, list0}, {both, list1}, {both, both}}
)

// readInter follows §7.3.5.1 and §7.3.5.2. It reports whether nothing smaller than 8×8 moves by itself.
func (r *Reader) readInter(kind int) (coarse bool) {
	const p8x8, p8x8ref0, b16x8, b8x8 = 3, 4, 4, 22
	partitions, references := make([]partition, 0, 4), r.references
	if r.mb.field {
		references = [2]int{2 * references[0], 2 * references[1]}
	}
	add := func(a area, lists int) {
		partitions = append(partitions, partition{a, subType{lists, a.width, a.height}})
	}
	halve := func(lists [2]int, stacked bool) {
		for n, lists := range lists {
			if stacked {
				add(area{8 * n, 4, 2}, lists)
			} else {
				add(area{2 * n, 2, 4}, lists)
			}
		}
	}
	coarse = true
	switch p := r.kind == sliceP; {
	case p && kind == 0:
		add(area{0, 4, 4}, list0)
	case p && kind < p8x8:
		halve(halves[0], kind == 1)
	case p, kind == b8x8:
		for _, first := range quarters {
			sub := subTypes[r.kind][r.readSubType()]
			partitions = append(partitions, partition{area{first, 2, 2}, sub})
			coarse = coarse && sub.partWidth*sub.partHeight == 4 && (sub.lists != 0 || r.sps.Direct8x8InferenceFlag)
		}
		if kind == p8x8ref0 {
			references[0] = 1
		}
	case kind == 0:
		r.mb.direct = true
		return r.sps.Direct8x8InferenceFlag
	case kind < b16x8:
		add(area{0, 4, 4}, kind)
	default:
		halve(halves[(kind-b16x8)/2], kind&1 == 0)
	}
	r.readMotion(partitions, references)
	return coarse
}

func (r *Reader) readMotion(partitions []partition, references [2]int) {
	for list, pictures := range references {
		for _, p := range partitions {
			if pictures > 1 && p.lists>>list&1 == 1 {
				r.readReference(list, pictures, p.area)
			}
		}
	}
	for list := range references {
		for _, p := range partitions {
			for y := 0; y < p.height && p.lists>>list&1 == 1; y += p.partHeight {
				for x := 0; x < p.width; x += p.partWidth {
					r.readMVD(list, area{p.first + 4*y + x, p.partWidth, p.partHeight})
				}
			}
		}
	}
}
