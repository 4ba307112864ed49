package hevc

import "github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

const (
	sliceB = iota
	sliceP
	sliceI
)

// header is what the syntax of a slice's data needs of its header.
type header struct {
	kind               int
	order              int
	saoLuma, saoChroma bool
	references         [2]int
	noSecondMVD        bool
	initType           int
	merges             int // MaxNumMergeCand
	qp                 int
}

// readHeader follows the part of §7.3.6.1 that a dependent slice segment lacks.
func (r *Reader) readHeader(unit h265.NALUType) (h header) {
	s, p := r.sps, r.pps
	r.Skip(p.extraBits)
	h.kind = r.UE(sliceI)
	r.Skip(p.outputBits)
	used, temporalMV := 0, false
	if unit != h265.NALUType_IDR_W_RADL && unit != h265.NALUType_IDR_N_LP {
		h.order, used = r.U(s.orderBits), r.readReferenceSets()
		temporalMV = s.temporalMV && r.Flag()
	}
	if s.sao {
		h.saoLuma, h.saoChroma = r.Flag(), s.chroma != 0 && r.Flag()
	}
	if h.kind != sliceI {
		r.readPrediction(&h, used, temporalMV)
	}
	h.qp = p.qp + r.SE(128)
	r.SkipGolomb(2 * count(p.chromaOffsets))
	deblocked := !p.noDeblocking
	if p.deblockingOverride && r.Flag() {
		deblocked = !r.Flag()
		r.SkipGolomb(2 * count(deblocked))
	}
	r.Skip(count(p.filtersAcross && (h.saoLuma || h.saoChroma || deblocked)))
	return h
}

// readReferenceSets returns NumPicTotalCurr.
func (r *Reader) readReferenceSets() (used int) {
	s := r.sps
	var set []reference
	if inSPS := r.Flag(); !inSPS {
		set = readShortTerm(&r.Bits, s.shortTerm, true)
	} else if n := r.Index(len(s.shortTerm)); n < len(s.shortTerm) {
		set = s.shortTerm[n]
	}
	for _, picture := range set {
		used += count(picture.used)
	}
	if !s.longTerm {
		return used
	}
	inSPS := 0
	if len(s.longTermUsed) > 0 {
		inSPS = r.UE(len(s.longTermUsed))
	}
	for n := range inSPS + r.UE(32) {
		if n < inSPS {
			used += count(s.longTermUsed[r.Index(len(s.longTermUsed))])
		} else {
			r.Skip(s.orderBits)
			used += r.U(1)
		}
		r.SkipGolomb(r.U(1))
	}
	return used
}

func (r *Reader) readPrediction(h *header, used int, temporalMV bool) {
	p := r.pps
	lists := h.references[:2-h.kind]
	if copy(lists, p.references[:]); r.Flag() {
		for n := range lists {
			lists[n] = 1 + r.UE(14)
		}
	}
	if p.listsModification && used > 1 {
		for _, pictures := range lists {
			for range pictures * r.U(1) {
				r.Index(used)
			}
		}
	}
	h.noSecondMVD = h.kind == sliceB && r.Flag()
	h.initType = 1 + count((h.kind == sliceB) != (p.cabacInit && r.Flag()))
	if temporalMV {
		collocated := lists[count(h.kind == sliceB && !r.Flag())]
		r.SkipGolomb(count(collocated > 1))
	}
	if p.weighted[h.kind] { // §7.3.6.3
		chroma := count(r.sps.chroma != 0)
		r.SkipGolomb(1 + chroma)
		for _, pictures := range lists {
			values := 0
			for n := range pictures * (1 + chroma) {
				values += r.U(1) * (2 << (n / pictures))
			}
			r.SkipGolomb(values)
		}
	}
	h.merges = 5 - r.UE(4)
}

// skipEntryPoints reads the rest of the header. Each substream is found by reading the one before to its end.
func (r *Reader) skipEntryPoints() {
	if r.pps.tiles || r.pps.wavefronts {
		if points := r.UE(r.columns * r.rows); points > 0 {
			r.Skip(points * (1 + r.UE(31)))
		}
	}
	if r.pps.headerExtension {
		r.Skip(8 * r.UE(256))
	}
	r.Require(r.Flag())
}
