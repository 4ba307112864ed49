// Package hevc reads all the syntax of H.265's pictures, and reconstructs nothing. Sections are those of ITU-T H.265.
package hevc

import (
	"errors"
	"image"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/steadycast/steadycast/internal/protocol/codec/entropy"
)

type cabac = entropy.CABAC

// Reader follows one stream. Its zero value is ready.
type Reader struct {
	cabac
	spss [16]*sps
	ppss [64]*pps

	// The picture, in coding tree blocks.
	sps           *sps
	pps           *pps
	unit          h265.NALUType
	columns, rows int
	open          bool // some are still to come
	next          image.Point
	tile          image.Rectangle

	// The slice.
	header
	run                int // of its blocks in this tile, so far
	contexts, rowStart contexts
	// What was last coded in each row and each column of four samples. In the order of coding, those are the next block's neighbours.
	left, above [longestSide/4 + 16]neighbour
	cu          codingUnit
	qpDeltaDue  bool
}

// Read takes the NAL units of whole pictures, and any parameter sets. It returns one of entropy's errors unless each slice ends
// where its bytes do and the slices cover each picture, or errors.ErrUnsupported if it cannot tell.
func (r *Reader) Read(units [][]byte) (err error) {
	const forbidden = 0x80 >> 1
	r.open = false
	sliced, untidy := false, false
	for _, unit := range units {
		if len(unit) < 2 || unit[0]&1 != 0 || unit[1]>>3 != 0 || unit[1] == 0 { // decoders skip it, or it is another layer's
			continue
		}
		switch kind := h265.NALUType(unit[0] >> 1); {
		case kind == h265.NALUType_SPS_NUT:
			r.Reset(unit[2:])
			id, s := readSPS(&r.Bits)
			r.spss[id], s.unsupported = s, s.unsupported || !r.OK()
		case kind == h265.NALUType_PPS_NUT:
			r.Reset(unit[2:])
			id, p := readPPS(&r.Bits)
			r.ppss[id], p.unsupported = p, p.unsupported || !r.OK()
		case err != nil:
		case kind >= forbidden && kind-forbidden <= h265.NALUType_CRA_NUT: // a server's mark on what it got of a slice (RFC 7798 §4.4.3)
			sliced, err = true, entropy.ErrBroken
		case kind <= h265.NALUType_RASL_R, h265.NALUType_BLA_W_LP <= kind && kind <= h265.NALUType_CRA_NUT:
			r.Reset(unit[2:])
			sliced, err = true, r.readSegment(kind)
		}
		if err == entropy.ErrUntidy {
			untidy, err = true, nil
		}
	}
	switch {
	case !sliced:
		return errors.ErrUnsupported
	case err == nil && r.open:
		return entropy.ErrBroken
	case err == nil && untidy:
		return entropy.ErrUntidy
	}
	return err
}

// readSegment follows §7.3.6.1, and requires a slice segment to begin where the last one ended.
func (r *Reader) readSegment(unit h265.NALUType) error {
	first := r.Flag()
	r.Skip(count(unit >= h265.NALUType_BLA_W_LP))
	p := r.ppss[r.UE(63)]
	switch {
	case first == r.open, !r.OK(), p == nil && r.sps != nil:
		return entropy.ErrBroken
	case p == nil || p.unsupported || r.spss[p.sps] == nil || r.spss[p.sps].unsupported:
		return errors.ErrUnsupported
	}
	dependent := false
	if r.pps = p; first {
		r.sps, r.unit, r.open = r.spss[p.sps], unit, true
		r.columns, r.rows = r.sps.ctbs(r.sps.width), r.sps.ctbs(r.sps.height)
		r.enterTile(0, 0)
	} else {
		dependent = p.dependentSlices && r.Flag()
		r.Require(r.Index(r.columns*r.rows) == r.next.Y*r.columns+r.next.X && unit == r.unit)
	}
	if !dependent {
		h := r.readHeader(unit)
		r.Require(first || h.order == r.order)
		r.header, r.run = h, 0
	}
	if r.skipEntryPoints(); r.OK() {
		r.readData()
	}
	return r.End()
}

// readData follows §7.3.8.1, and §9.3.1 for the contexts.
func (r *Reader) readData() {
	for r.Start(); r.OK(); {
		column := r.next.X - r.tile.Min.X
		switch newRow := r.pps.wavefronts && column == 0; {
		case newRow && r.tile.Dx() > 1 && r.run >= r.tile.Dx()-1:
			r.contexts = r.rowStart
		case newRow, r.run == 0:
			r.contexts.reset(r.initType, r.qp)
		}
		if r.saoLuma || r.saoChroma {
			r.readSAO()
		}
		r.readQuadtree(r.next.X<<r.sps.ctb, r.next.Y<<r.sps.ctb, r.sps.ctb)
		if column == 1 {
			r.rowStart = r.contexts
		}
		if r.advance(); r.Terminate() {
			return
		}
		r.Require(r.open)
		if r.run == 0 || r.pps.wavefronts && r.next.X == r.tile.Min.X {
			r.Require(r.Terminate())
			r.Start()
		}
	}
	r.Require(false)
}

// advance goes on to the next coding tree block, in the order of tiles.
func (r *Reader) advance() {
	switch r.run++; {
	case r.next.X+1 < r.tile.Max.X:
		r.next.X++
	case r.next.Y+1 < r.tile.Max.Y:
		r.next = image.Pt(r.tile.Min.X, r.next.Y+1)
	case r.tile.Max.X < r.columns:
		r.enterTile(r.tile.Max.X, r.tile.Min.Y)
	case r.tile.Max.Y < r.rows:
		r.enterTile(0, r.tile.Max.Y)
	default:
		r.open = false
	}
}

func (r *Reader) enterTile(x, y int) {
	r.next, r.run = image.Pt(x, y), 0
	r.tile.Min.X, r.tile.Max.X = r.pps.columns.bounds(x, r.columns)
	r.tile.Min.Y, r.tile.Max.Y = r.pps.rows.bounds(y, r.rows)
}

// hasLeft and hasAbove report whether a sample's neighbour is in the same slice and tile (§6.4.1).
func (r *Reader) hasLeft(x int) bool {
	return x&(1<<r.sps.ctb-1) != 0 || r.run > 0 && r.next.X > r.tile.Min.X
}

func (r *Reader) hasAbove(y int) bool { return y&(1<<r.sps.ctb-1) != 0 || r.run >= r.tile.Dx() }

func (r *Reader) bin(context int) int { return r.Bin(&r.contexts[uint8(context)]) }
func (r *Reader) is(context int) bool { return r.Bin(&r.contexts[uint8(context)]) == 1 }

// readSAO follows §7.3.8.3.
func (r *Reader) readSAO() {
	if r.hasLeft(0) && r.is(saoMerge) || r.hasAbove(0) && r.is(saoMerge) {
		return
	}
	var applied, edge bool
	for plane, present := range [...]bool{r.saoLuma, r.saoChroma, r.saoChroma} {
		if plane < 2 {
			applied = present && r.is(saoType)
			edge = applied && r.Ones(1) == 1
		}
		if !applied {
			continue
		}
		signs := 0
		for range 4 {
			signs += count(r.Ones(1<<(min(r.sps.depth[min(plane, 1)], 10)-5)-1) > 0)
		}
		if !edge {
			r.Bypass(signs + 5)
		} else if plane < 2 {
			r.Bypass(2)
		}
	}
}
