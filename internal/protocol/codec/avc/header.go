package avc

import "github.com/steadycast/steadycast/internal/protocol/codec/entropy"

// Values of slice_type, modulo 5.
const (
	sliceP = iota
	sliceB
	sliceI
	sliceSP
	sliceSI
)

// pps is what the syntax of slices needs of a picture parameter set.
type pps struct {
	unsupported           bool
	sps                   int
	cabac                 bool
	bottomOrder           bool
	references            [2]int
	weighted              [2]bool // by slice type
	qp                    int
	deblocking, redundant bool
	transform8x8          bool
}

// readPPS follows §7.3.2.2.
func readPPS(b *entropy.Bits) (id int, p *pps) {
	p = new(pps)
	id, p.sps, p.cabac, p.bottomOrder = b.UE(255), b.UE(31), b.Flag(), b.Flag()
	grouped := b.UE(7) > 0
	p.references = [2]int{1 + b.UE(31), 1 + b.UE(31)}
	p.weighted = [2]bool{b.Flag(), b.U(2) == 1}
	p.qp = 26 + b.SE(62)
	b.SkipGolomb(2)
	p.deblocking = b.Flag()
	b.Skip(1)
	p.redundant = b.Flag()
	p.transform8x8 = b.More() && b.Flag()
	p.unsupported = grouped || !b.OK()
	return id, p
}

// identity is what all the slices of a picture have in common (§7.4.1.2.4).
type identity struct {
	number, order  int
	field, bottom  bool
	idr, reference bool
	idrID          int
}

// header is what the syntax of a slice's data needs of its header.
type header struct {
	identity
	kind       int // with SP as P
	redundant  bool
	references [2]int
	model      int // 0 for intra slices, or 1 + cabac_init_idc
	qp         int
}

// readHeader follows §7.3.3, from frame_num.
func (r *Reader) readHeader(kind int, idr, reference bool) header {
	s, p := r.sps, r.pps
	h := header{kind: kind % sliceSP, identity: identity{idr: idr, reference: reference}}
	h.number = r.U(4 + int(s.Log2MaxFrameNumMinus4))
	h.field = !s.FrameMbsOnlyFlag && r.Flag()
	h.bottom = h.field && r.Flag()
	if idr {
		h.idrID = r.UE(1 << 30)
	}
	bottomOrder := count(p.bottomOrder && !h.field)
	if s.PicOrderCntType == 0 {
		h.order = r.U(4 + int(s.Log2MaxPicOrderCntLsbMinus4))
		r.SkipGolomb(bottomOrder)
	} else if s.PicOrderCntType == 1 && !s.DeltaPicOrderAlwaysZeroFlag {
		h.order = r.SE(1 << 29)
		r.SkipGolomb(bottomOrder)
	}
	h.redundant = p.redundant && r.UE(127) > 0
	if h.kind != sliceI {
		r.readPrediction(&h)
	}
	if reference && idr {
		r.Skip(2)
	} else if reference && r.Flag() { // §7.3.3.3
		for operation := r.UE(6); operation != 0; operation = r.UE(6) {
			r.SkipGolomb([...]int{0, 1, 1, 2, 1, 0, 1}[operation])
		}
	}
	if p.cabac && h.kind != sliceI {
		h.model = 1 + r.UE(2)
	}
	h.qp = p.qp + r.SE(128)
	if kind == sliceSP {
		r.Skip(1)
		r.SkipGolomb(1)
	}
	if p.deblocking && r.UE(2) != 1 {
		r.SkipGolomb(2)
	}
	return h
}

func (r *Reader) readPrediction(h *header) {
	r.Skip(count(h.kind == sliceB))
	lists := h.references[:1+h.kind]
	if copy(lists, r.pps.references[:]); r.Flag() {
		for n := range lists {
			lists[n] = 1 + r.UE(31)
		}
	}
	for range lists { // §7.3.3.1
		for modified := r.Flag(); modified && r.OK() && r.UE(3) != 3; {
			r.SkipGolomb(1)
		}
	}
	if !r.pps.weighted[h.kind] {
		return
	}
	r.SkipGolomb(1 + count(r.chroma != 0)) // §7.3.3.2
	for range h.references[0] + h.references[1] {
		if r.SkipGolomb(2 * r.U(1)); r.chroma != 0 {
			r.SkipGolomb(4 * r.U(1))
		}
	}
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}
