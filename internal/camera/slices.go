package camera

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/steadycast/steadycast/internal/protocol/codec/avc"
)

// slice is what the header of a picture's first slice says of its place in the stream.
type slice struct {
	idr, reference bool
	headless       bool // the picture's true first slice is missing
	field          bool // it is half a picture, and the other half has its number
	sparse         bool // its stream may leave numbers out
	// H.264's frame_num, which counts reference pictures, and the order in which it is shown. Each wraps at
	// its period, which is 0 if the stream has no such number.
	number, numbers, order, orders int
	// H.265's earlier pictures that are to be kept, if they could be read.
	names bool
	named []reference
}

// headers reads slices by the parameter sets that came last.
type headers struct {
	avc      *h264.SPS
	hevc     *h265.SPS
	pps      h265.PPS
	prefixed bool // its units come after their lengths, and not after start codes
	lowDelay bool // it is MPEG-2 that says it has no B-frames
}

// read takes the start of a packet, which is a keyframe's if it has parameter sets.
func (h *headers) read(codec string, packet []byte, key bool) (slice, bool) {
	if isMPEG2(codec) {
		// The last one, since ffmpeg puts the stream's first before a keyframe's own.
		if at := bytes.LastIndex(packet, []byte(startCode+"\xb3")); at >= 0 {
			h.lowDelay = saysLowDelay(packet[at:])
		}
		return readMPEG2(packet)
	}
	if key {
		if h.prefixed = hasRecord(packet); h.prefixed {
			units := [][]byte{findSPS(packet)}
			if r := record(packet); codec == "hevc" {
				units = r.hevcUnits()
			}
			for _, unit := range units {
				h.learn(codec, unit)
			}
			packet = afterRecord(codec, packet)
		}
	}
	for unit := range nalUnits(packet, h.prefixed) {
		switch {
		case len(unit) < 3:
		case codec == "h264" && h.avc != nil && (unit[0]&0x1f == 1 || unit[0]&0x1f == 5):
			return readAVC(unit, h.avc)
		case codec == "hevc" && h.hevc != nil && h265.NALUType(unit[0]>>1) <= h265.NALUType_CRA_NUT:
			return readHEVC(unit, h.hevc, h.pps)
		default:
			h.learn(codec, unit)
		}
	}
	return slice{}, false
}

func (h *headers) learn(codec string, unit []byte) {
	switch {
	case len(unit) == 0:
	case codec == "h264" && h264.NALUType(unit[0]&0x1f) == h264.NALUTypeSPS:
		h.avc = avc.ParseSPS(unit)
	case codec == "hevc" && h265.NALUType(unit[0]>>1) == h265.NALUType_SPS_NUT:
		if h.hevc = new(h265.SPS); h.hevc.Unmarshal(unit) != nil {
			h.hevc = nil
		}
	case codec == "hevc" && h265.NALUType(unit[0]>>1) == h265.NALUType_PPS_NUT:
		h.pps.Unmarshal(unit)
	}
}

// depth returns how many pictures the stream says that a decoder must wait for, or 0.
func (h *headers) depth() (pictures int) {
	if h.avc != nil && h.avc.VUI != nil && h.avc.VUI.BitstreamRestriction != nil {
		return int(min(h.avc.VUI.BitstreamRestriction.MaxNumReorderFrames, mostReordered))
	}
	if h.hevc != nil {
		for _, n := range h.hevc.MaxNumReorderPics {
			pictures = max(pictures, int(min(n, mostReordered)))
		}
	}
	return pictures
}

func nalUnits(packet []byte, prefixed bool) iter.Seq[[]byte] {
	if !prefixed {
		return bytes.SplitSeq(packet, []byte{0, 0, 1})
	}
	return func(yield func([]byte) bool) {
		for len(packet) > 4 {
			end := 4 + min(uint64(binary.BigEndian.Uint32(packet)), uint64(len(packet)-4))
			if !yield(packet[4:end]) {
				return
			}
			packet = packet[end:]
		}
	}
}

// fields reads a header, and remembers if it ran out.
type fields struct {
	data []byte
	at   int
	bad  bool
}

func fieldsOf(payload []byte) *fields {
	const enough = 32
	return &fields{data: h264.EmulationPreventionRemove(payload[:min(len(payload), enough)])}
}

func (f *fields) golomb() int {
	value, err := bits.ReadGolombUnsigned(f.data, &f.at)
	f.bad = f.bad || err != nil
	return int(value)
}

func (f *fields) fixed(width uint32) int {
	const widest = 16
	if f.bad = f.bad || width > widest; f.bad || width == 0 {
		return 0
	}
	value, err := bits.ReadBits(f.data, &f.at, int(width))
	f.bad = err != nil
	return int(value)
}

// readAVC follows H.264 §7.3.3.
func readAVC(unit []byte, sps *h264.SPS) (slice, bool) {
	f, s := fieldsOf(unit[1:]), slice{idr: unit[0]&0x1f == 5, reference: unit[0]&0x60 != 0, headless: unit[1]&0x80 == 0}
	f.golomb() // its first macroblock
	f.golomb() // its type
	f.golomb() // its PPS
	s.number, s.numbers, s.sparse = f.fixed(sps.Log2MaxFrameNumMinus4+4), 16<<sps.Log2MaxFrameNumMinus4, sps.GapsInFrameNumValueAllowedFlag
	if s.field = !sps.FrameMbsOnlyFlag && f.fixed(1) == 1; s.field {
		f.fixed(1) // which
	}
	if s.idr {
		f.golomb()
	}
	if sps.PicOrderCntType == 0 {
		s.order, s.orders = f.fixed(sps.Log2MaxPicOrderCntLsbMinus4+4), 16<<sps.Log2MaxPicOrderCntLsbMinus4
	}
	return s, !f.bad && !sps.SeparateColourPlaneFlag
}

// readHEVC follows H.265 §7.3.6.1.
func readHEVC(unit []byte, sps *h265.SPS, pps h265.PPS) (slice, bool) {
	kind := h265.NALUType(unit[0] >> 1)
	f := fieldsOf(unit[2:])
	s := slice{idr: kind == h265.NALUType_IDR_W_RADL || kind == h265.NALUType_IDR_N_LP, orders: 16 << sps.Log2MaxPicOrderCntLsbMinus4}
	s.headless = f.fixed(1) == 0
	if kind >= h265.NALUType_BLA_W_LP {
		f.fixed(1)
	}
	f.golomb() // its PPS
	f.fixed(uint32(pps.NumExtraSliceHeaderBits))
	f.golomb() // its type
	if pps.OutputFlagPresentFlag {
		f.fixed(1)
	}
	if s.names = s.idr; !s.idr {
		s.order = f.fixed(sps.Log2MaxPicOrderCntLsbMinus4 + 4)
		s.named, s.names = readReferences(*f, s, sps.ShortTermRefPicSets)
	}
	return s, !s.headless && !f.bad && !sps.SeparateColourPlaneFlag
}

func isMPEG2(codec string) bool { return codec == "mpeg2video" || codec == "mpeg1video" }

// readMPEG2 follows H.262 §6.2.3. A picture's temporal reference is its place in its group.
func readMPEG2(packet []byte) (slice, bool) {
	const intra = 1
	_, header, _ := bytes.Cut(packet, []byte(startCode+"\x00"))
	f := &fields{data: header}
	s := slice{order: f.fixed(10), orders: 1 << 10}
	s.idr = f.fixed(3) == intra
	return s, !f.bad
}

// saysLowDelay reads the extension that follows a sequence header (H.262 §6.2.2.3).
func saysLowDelay(sequence []byte) bool {
	const ofSequence = 1
	_, extension, _ := bytes.Cut(sequence, []byte(startCode+"\xb5"))
	return len(extension) > 5 && extension[0]>>4 == ofSequence && extension[5]&0x80 != 0
}

// isBVOP reports whether a packet of MPEG-4 is a B-frame (ISO/IEC 14496-2 §6.2.5).
func isBVOP(packet []byte) bool {
	_, header, _ := bytes.Cut(packet, []byte(startCode+"\xb6"))
	return len(header) > 0 && header[0]>>6 == 2
}
