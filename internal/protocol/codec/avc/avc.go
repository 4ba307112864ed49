// Package avc reads all the syntax of H.264's pictures, and reconstructs nothing. Sections are those of ITU-T H.264.
package avc

import (
	"errors"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/steadycast/steadycast/internal/protocol/codec/entropy"
)

type cabac = entropy.CABAC

// Reader follows one stream. Its zero value is ready.
type Reader struct {
	cabac
	spss    [32]*h264.SPS
	ppss    [256]*pps
	residue residue

	// The picture.
	sps     *h264.SPS
	chroma  int     // ChromaArrayType
	width   int     // in macroblocks
	paired  bool    // MbaffFrameFlag
	owners  []int32 // each macroblock's slice, or 0
	missing int     // how many have none
	recent  []macroblock

	// The slice.
	header
	pps      *pps
	slice    int32
	contexts [3]contexts // by colour plane
	qpMoved  bool        // in the last macroblock

	mb *macroblock
	neighbours
}

// Read takes the NAL units of whole pictures, and any parameter sets. It returns one of entropy's errors unless each slice ends
// where its bytes do and the slices cover each picture, or errors.ErrUnsupported if it cannot tell.
func (r *Reader) Read(units [][]byte) (err error) {
	r.missing, r.residue.used = 0, false
	sliced, untidy := false, false
	for _, unit := range units {
		if len(unit) == 0 || unit[0]&0x80 != 0 { // decoders skip it
			continue
		}
		switch kind := h264.NALUType(unit[0] & 0x1f); {
		case kind == h264.NALUTypeSPS:
			r.readSPS(unit)
		case kind == h264.NALUTypePPS:
			r.Reset(unit[1:])
			id, p := readPPS(&r.Bits)
			r.ppss[id] = p
		case err != nil:
		case kind == h264.NALUTypeDataPartitionA:
			err = errors.ErrUnsupported
		case kind == h264.NALUTypeIDR, kind == h264.NALUTypeNonIDR:
			r.Reset(unit[1:])
			sliced, err = true, r.readSlice(kind == h264.NALUTypeIDR, unit[0]&0x60 != 0)
		}
		if err == entropy.ErrUntidy {
			untidy, err = true, nil
		}
	}
	if err == entropy.ErrBroken && r.pps != nil && !r.pps.cabac {
		r.leaveResidue()
	}
	switch {
	case !sliced:
		return errors.ErrUnsupported
	case err == nil && r.missing > 0:
		return entropy.ErrBroken
	case err == nil && untidy:
		return entropy.ErrUntidy
	}
	return err
}

func (r *Reader) readSPS(unit []byte) {
	const longestSide = 1055 // in macroblocks, at the highest level
	r.Reset(unit[1:])
	r.Skip(24)
	id, s := r.UE(31), ParseSPS(unit)
	if s == nil || s.SeparateColourPlaneFlag || s.ChromaFormatIdc > 3 || max(s.BitDepthLumaMinus8, s.BitDepthChromaMinus8) > 6 ||
		max(s.Log2MaxFrameNumMinus4, s.Log2MaxPicOrderCntLsbMinus4) > 12 || max(s.PicWidthInMbsMinus1, s.PicHeightInMapUnitsMinus1) >= longestSide {
		s = nil
	}
	r.spss[id] = s
}

func (r *Reader) readSlice(idr, reference bool) error {
	first, kind, p := r.UE(1<<22), r.UE(9)%5, r.ppss[r.UE(255)]
	switch {
	case r.sps != nil && (p == nil || !r.OK()):
		return entropy.ErrBroken
	case p == nil || p.unsupported || r.spss[p.sps] == nil || kind == sliceSI:
		return errors.ErrUnsupported
	}
	if r.pps = p; r.missing == 0 {
		r.sps = r.spss[p.sps]
		r.chroma = int(r.sps.ChromaFormatIdc)
	}
	h := r.readHeader(kind, idr, reference)
	switch {
	case !r.OK(), r.missing > 0 && h.identity != r.identity:
		return entropy.ErrBroken
	case h.redundant:
		return nil
	}
	r.header = h
	if r.missing == 0 {
		r.beginPicture()
	}
	r.slice++
	r.readData(first << count(r.paired))
	return r.End()
}

func (r *Reader) beginPicture() {
	s := r.sps
	r.width, r.paired, r.slice = int(s.PicWidthInMbsMinus1)+1, s.MbAdaptiveFrameFieldFlag && !r.field, 0
	r.missing = r.width * (int(s.PicHeightInMapUnitsMinus1) + 1) << count(!s.FrameMbsOnlyFlag && !r.field)
	r.owners = slices.Grow(r.owners[:0], r.missing)[:r.missing]
	clear(r.owners)
	r.keepRows()
}

// readData follows §7.3.4.
func (r *Reader) readData(address int) {
	if r.qpMoved = false; r.pps.cabac {
		r.contexts[0].reset(r.model, r.qp)
		r.contexts[1], r.contexts[2] = r.contexts[0], r.contexts[0]
		r.Start()
	}
	const unread = -1
	for run := unread; r.OK() && address < len(r.owners) && r.owners[address] == 0; address++ {
		r.enter(address)
		top := r.paired && address&1 == 0
		switch {
		case r.kind == sliceI:
		case r.pps.cabac:
			r.mb.skipped = r.is(skipFlag[r.kind] + count(r.a.present && !r.a.skipped) + count(r.b.present && !r.b.skipped))
		default:
			if run == unread {
				run = r.UE(len(r.owners))
			}
			r.mb.skipped = run > 0
			run--
		}
		moved := false
		if !r.mb.skipped {
			if top || r.paired && r.at(address-1).skipped {
				r.readFieldFlag(address)
			}
			moved = r.readMacroblock()
		}
		r.qpMoved = moved
		switch {
		case top:
		case r.pps.cabac:
			if r.Terminate() {
				return
			}
		case run <= 0 && (r.missing == 0 || !r.More()):
			r.Require(r.Flag() && r.Align() == 0)
			return
		}
	}
	r.Require(false)
}

func (r *Reader) readFieldFlag(address int) {
	if left, above := r.pairsBeside(address); r.pps.cabac {
		r.mb.field = r.is(fieldFlag + count(r.at(left).field) + count(r.at(above).field))
	} else {
		r.mb.field = r.Flag()
	}
	r.at(address &^ 1).field = r.mb.field
	r.findInPairs(address)
}
