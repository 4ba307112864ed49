// Package bitstream reads a picture's place in its stream from its headers, in H.264, H.265, AV1 and MPEG-1, -2 and -4.
package bitstream

import (
	"bytes"
	"iter"
	mathbits "math/bits"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/steadycast/steadycast/internal/protocol/codec/avc"
)

// MostReordered is the most pictures that a decoder can hold.
const MostReordered = 16

const startCode = "\x00\x00\x01"

// Slice is what the header of a picture's first slice says of its place in the stream.
type Slice struct {
	IDR, Reference bool
	Headless       bool // the picture's true first slice is missing
	Field          bool // it is half a picture, and the other half has its number
	Sparse         bool // its stream may leave numbers out
	// H.264's frame_num, which counts reference pictures, and the order in which it is shown. Each wraps at
	// its period, which is 0 if the stream has no such number.
	Number, Numbers, Order, Orders int
	ID                             int // H.264's idr_pic_id
	Reach                          int // how many reference pictures back the list of H.264's P slice goes, or 0
	// H.265's earlier pictures that are to be kept, if they could be read.
	Names bool
	Named []Reference
}

// Reference is a picture that another names.
type Reference struct {
	Order int
	Used  bool // by that one, and not only kept for a later
}

// Sets are the parameter sets that came last.
type Sets struct {
	avc    *h264.SPS
	avcPPS avcPPS
	hevc   *h265.SPS
	pps    h265.PPS
}

// FirstSlice takes a picture's NAL units, with any parameter sets. Its codec is "h264" or "hevc".
func (h *Sets) FirstSlice(codec string, units iter.Seq[[]byte]) (Slice, bool) {
	for unit := range units {
		switch {
		case len(unit) < 3:
		case codec == "h264" && h.avc != nil && (unit[0]&0x1f == 1 || unit[0]&0x1f == 5):
			return readAVC(unit, h.avc, h.avcPPS)
		case codec == "hevc" && h.hevc != nil && h265.NALUType(unit[0]>>1) <= h265.NALUType_CRA_NUT:
			return readHEVC(unit, h.hevc, h.pps)
		default:
			h.Learn(codec, unit)
		}
	}
	return Slice{}, false
}

// Learn takes a NAL unit that may be one.
func (h *Sets) Learn(codec string, unit []byte) {
	switch {
	case len(unit) == 0:
	case codec == "h264" && h264.NALUType(unit[0]&0x1f) == h264.NALUTypeSPS:
		h.avc = avc.ParseSPS(unit)
	case codec == "h264" && h264.NALUType(unit[0]&0x1f) == h264.NALUTypePPS:
		h.avcPPS = readAVCPPS(unit)
	case codec == "hevc" && h265.NALUType(unit[0]>>1) == h265.NALUType_SPS_NUT:
		if h.hevc = new(h265.SPS); h.hevc.Unmarshal(unit) != nil {
			h.hevc = nil
		}
	case codec == "hevc" && h265.NALUType(unit[0]>>1) == h265.NALUType_PPS_NUT:
		h.pps.Unmarshal(unit)
	}
}

// Depth returns how many pictures the stream says that a decoder must wait for, or 0.
func (h *Sets) Depth() (pictures int) {
	if h.avc != nil && h.avc.VUI != nil && h.avc.VUI.BitstreamRestriction != nil {
		return int(min(h.avc.VUI.BitstreamRestriction.MaxNumReorderFrames, MostReordered))
	}
	if h.hevc != nil {
		for _, n := range h.hevc.MaxNumReorderPics {
			pictures = max(pictures, int(min(n, MostReordered)))
		}
	}
	return pictures
}

// Fields reads a header, and remembers if it ran out.
type Fields struct {
	Data []byte
	at   int
	bad  bool
}

// FieldsOf returns the first of a NAL unit's payload.
func FieldsOf(payload []byte) *Fields {
	const enough = 32
	return &Fields{Data: h264.EmulationPreventionRemove(payload[:min(len(payload), enough)])}
}

// Golomb reads an unsigned Exp-Golomb code.
func (f *Fields) Golomb() int {
	value, err := bits.ReadGolombUnsigned(f.Data, &f.at)
	f.bad = f.bad || err != nil
	return int(value)
}

// Fixed reads so many bits.
func (f *Fields) Fixed(width uint32) int {
	const widest = 16
	if f.bad = f.bad || width > widest; f.bad || width == 0 {
		return 0
	}
	value, err := bits.ReadBits(f.Data, &f.at, int(width))
	f.bad = err != nil
	return int(value)
}

// readAVC follows H.264 §7.3.3.
func readAVC(unit []byte, sps *h264.SPS, pps avcPPS) (Slice, bool) {
	f, s := FieldsOf(unit[1:]), Slice{IDR: unit[0]&0x1f == 5, Reference: unit[0]&0x60 != 0, Headless: unit[1]&0x80 == 0}
	f.Golomb() // its first macroblock
	const predicted = 0
	kind, ppsID := f.Golomb()%5, f.Golomb()
	s.Number, s.Numbers, s.Sparse = f.Fixed(sps.Log2MaxFrameNumMinus4+4), 16<<sps.Log2MaxFrameNumMinus4, sps.GapsInFrameNumValueAllowedFlag
	if s.Field = !sps.FrameMbsOnlyFlag && f.Fixed(1) == 1; s.Field {
		f.Fixed(1) // which
	}
	if s.IDR {
		s.ID = f.Golomb()
	}
	if sps.PicOrderCntType == 0 {
		s.Order, s.Orders = f.Fixed(sps.Log2MaxPicOrderCntLsbMinus4+4), 16<<sps.Log2MaxPicOrderCntLsbMinus4
	}
	if kind == predicted && pps.known && pps.id == ppsID && !s.Field && !s.Sparse {
		s.Reach = readReach(*f, s, pps)
	}
	return s, !f.bad && !sps.SeparateColourPlaneFlag
}

// readHEVC follows H.265 §7.3.6.1.
func readHEVC(unit []byte, sps *h265.SPS, pps h265.PPS) (Slice, bool) {
	kind := h265.NALUType(unit[0] >> 1)
	f := FieldsOf(unit[2:])
	s := Slice{IDR: kind == h265.NALUType_IDR_W_RADL || kind == h265.NALUType_IDR_N_LP, Orders: 16 << sps.Log2MaxPicOrderCntLsbMinus4}
	s.Headless = f.Fixed(1) == 0
	if kind >= h265.NALUType_BLA_W_LP {
		f.Fixed(1)
	}
	f.Golomb() // its PPS
	f.Fixed(uint32(pps.NumExtraSliceHeaderBits))
	f.Golomb() // its type
	if pps.OutputFlagPresentFlag {
		f.Fixed(1)
	}
	if s.Names = s.IDR; !s.IDR {
		s.Order = f.Fixed(sps.Log2MaxPicOrderCntLsbMinus4 + 4)
		s.Named, s.Names = readReferences(*f, s, sps.ShortTermRefPicSets)
	}
	return s, !s.Headless && !f.bad && !sps.SeparateColourPlaneFlag
}

// readReferences follows H.265 §7.3.6.1 and §7.3.7, from just after a picture's order.
// It returns false for a set that the header derives from another, as few do.
func readReferences(f Fields, s Slice, sets []*h265.SPS_ShortTermRefPicSet) (named []Reference, ok bool) {
	name := func(distance int, used bool) {
		named = append(named, Reference{(s.Order + distance) & (s.Orders - 1), used})
	}
	if inSPS := f.Fixed(1) == 1; inSPS {
		n := f.Fixed(uint32(mathbits.Len(uint(max(len(sets), 1) - 1))))
		if f.bad || n >= len(sets) {
			return nil, false
		}
		for i, distance := range sets[n].DeltaPocS0 {
			name(int(distance), sets[n].UsedByCurrPicS0Flag[i])
		}
		for i, distance := range sets[n].DeltaPocS1 {
			name(int(distance), sets[n].UsedByCurrPicS1Flag[i])
		}
		return named, true
	}
	if derived := len(sets) > 0 && f.Fixed(1) == 1; derived {
		return nil, false
	}
	before, after := f.Golomb(), f.Golomb()
	if max(before, after) > MostReordered {
		return nil, false
	}
	for _, side := range []struct{ pictures, way int }{{before, -1}, {after, 1}} {
		for n, distance := 0, 0; n < side.pictures; n++ {
			distance += side.way * (f.Golomb() + 1)
			name(distance, f.Fixed(1) == 1)
		}
	}
	return named, !f.bad
}

// ReadMPEG2 follows H.262 §6.2.3. A picture's temporal reference is its place in its group.
func ReadMPEG2(packet []byte) (Slice, bool) {
	const intra = 1
	_, header, _ := bytes.Cut(packet, []byte(startCode+"\x00"))
	f := &Fields{Data: header}
	s := Slice{Order: f.Fixed(10), Orders: 1 << 10}
	s.IDR = f.Fixed(3) == intra
	return s, !f.bad
}
