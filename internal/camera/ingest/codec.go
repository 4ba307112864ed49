package ingest

import (
	"bytes"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/vp9"

	"github.com/steadycast/steadycast/internal/camera/bitstream"
	"github.com/steadycast/steadycast/internal/protocol/codec/avc"
	"github.com/steadycast/steadycast/internal/protocol/sei"
)

// Codec is ffmpeg's name for one.
type Codec string

// The codecs that some container here can bring.
const (
	H264     Codec = "h264"
	H265     Codec = "hevc"
	AV1      Codec = "av1"
	VP8      Codec = "vp8"
	VP9      Codec = "vp9"
	MPEG2    Codec = "mpeg2video" // and MPEG-1
	MPEG4    Codec = "mpeg4"
	MJPEG    Codec = "mjpeg"
	Sorenson Codec = "flv1"
)

// Colourings write colours into the headers of those codecs whose decoders keep earlier ones.
var Colourings = map[Codec]func(bitstream.Defaults, []byte) []byte{
	H264: bitstream.Defaults.Apply, H265: bitstream.Defaults.ApplyToH265,
	MPEG2: bitstream.Defaults.ApplyToMPEG2, MPEG4: bitstream.Defaults.ApplyToMPEG4,
}

const startCode = "\x00\x00\x01"

// content is what a codec's own headers say of some bytes.
type content struct {
	picture bool // they have some of one
	head    bool // its first slice, before any other
	key     bool
	others  []int // where each further picture or field begins
	// sets are their parameter sets, with start codes. If those are complete, no earlier one is needed.
	sets     [][]byte
	complete bool
}

// track follows one stream's parameter sets.
type track struct {
	codec      Codec
	sets       [][]byte
	references uint32 // the most that H.264's SPS allows
	begun      bool
}

// learn takes parameter sets.
func (t *track) learn(c content) {
	const most, longest = 64, 4096
	if c.complete {
		t.sets = nil
	}
	for _, set := range c.sets {
		t.sets = slices.DeleteFunc(t.sets, func(old []byte) bool { return bytes.Equal(old, set) })
		if len(set) <= longest {
			t.sets = append(t.sets[max(0, len(t.sets)-most+1):], bytes.Clone(set))
		}
	}
}

// finish gives a unit the parameter sets that it needs, or returns false if no decoder could have started yet.
func (t *track) finish(u *Unit, c content) bool {
	u.Codec, u.Key = t.codec, u.Key || c.key
	needsSets := slices.Contains([]Codec{H264, H265, MPEG2, MPEG4}, t.codec)
	if !t.begun && (needsSets && len(t.sets) == 0 || !needsSets && !u.Key) {
		return false
	}
	if (u.Key || !t.begun) && !c.complete && len(t.sets) > 0 {
		u.Data = append(slices.Concat(t.sets...), u.Data...)
	}
	u.Lost, t.begun = u.Lost && t.begun, true
	return true
}

func (t *track) read(data []byte) content {
	whole := content{picture: len(data) > 0, head: true}
	switch t.codec {
	case H264, H265:
		return t.readNALUnits(data)
	case MPEG2: // H.262 §6.2.3
		const intra = 1
		c, header := readMPEG(data, "\x00", "\xb3", "\xb8")
		c.key, c.others = len(header) > 1 && header[1]>>3&7 == intra, laterMPEG2(data)
		return c
	case MPEG4: // ISO/IEC 14496-2 §6.2.5
		c, header := readMPEG(data, "\xb6", "\x20", "\xb3")
		c.key = len(header) > 0 && header[0]>>6 == 0
		return c
	case AV1:
		whole.key = isAV1Keyframe(data)
	case VP8:
		whole.key = whole.picture && data[0]&1 == 0 // RFC 6386 §9.1
	case VP9:
		var header vp9.Header
		whole.key = header.Unmarshal(data) == nil && !header.ShowExistingFrame && !header.NonKeyFrame
	case MJPEG:
		whole.key = true
	}
	return whole
}

// readMPEG takes the codes that begin a picture, a sequence's settings and a group. It returns what follows the first too.
func readMPEG(data []byte, picture, sequence, group string) (c content, header []byte) {
	before, header, head := bytes.Cut(data, []byte(startCode+picture))
	if c.complete = bytes.Contains(before, []byte(startCode+sequence)); c.complete {
		sets, _, _ := bytes.Cut(before, []byte(startCode+group))
		c.sets = [][]byte{sets}
	}
	c.picture, c.head = head || !c.complete && len(data) > 0, head
	return c, header
}

// laterMPEG2 returns where a header follows a slice.
func laterMPEG2(data []byte) (starts []int) {
	const lastSlice, sequence, group = 0xaf, 0xb3, 0xb8
	at, sliced := -len(startCode), false
	for part := range bytes.SplitSeq(data, []byte(startCode)) {
		if at >= 0 && len(part) > 0 {
			header := part[0] == 0 || part[0] == sequence || part[0] == group
			if header && sliced && len(starts) < mostHeld {
				starts = append(starts, at)
			}
			sliced = !header && (sliced || part[0] <= lastSlice)
		}
		at += len(startCode) + len(part)
	}
	return starts
}

// precedesPicture reports whether a NAL unit is of a kind that no slice of its own picture comes before (H.264 §7.4.1.2.3, H.265 §7.4.2.4.4).
func (t *track) precedesPicture(unit []byte) bool {
	if t.codec == H264 {
		kind := h264.NALUType(unit[0] & 0x1f)
		return kind >= h264.NALUTypeSEI && kind <= h264.NALUTypeAccessUnitDelimiter
	}
	kind := h265.NALUType(unit[0] >> 1 & 0x3f)
	return kind >= h265.NALUType_VPS_NUT && kind <= h265.NALUType_AUD_NUT || kind == h265.NALUType_PREFIX_SEI_NUT
}

func (t *track) readNALUnits(data []byte) (c content) {
	var predicted bool              // some slice of H.264 is
	var kinds uint64                // of parameter set, a bit for each
	end, next := -len(startCode), 0 // of the last unit, and where another picture would begin
	for unit := range bytes.SplitSeq(data, []byte(startCode)) {
		at := end
		end += len(startCode) + len(unit)
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) < 2 {
			continue
		}
		var slice []byte
		var set byte
		if t.codec == H264 {
			switch kind := h264.NALUType(unit[0] & 0x1f); kind {
			case h264.NALUTypeSPS, h264.NALUTypePPS:
				if sps := avc.ParseSPS(unit); sps != nil {
					t.references = sps.MaxNumRefFrames
				}
				set = byte(kind)
			case h264.NALUTypeSEI:
				c.key = c.key || !c.picture && sei.RecoveryPoint(unit) != nil
			case h264.NALUTypeIDR, h264.NALUTypeNonIDR:
				slice = unit[1:]
				c.key, predicted = c.key || !c.picture && kind == h264.NALUTypeIDR, predicted || !isIntra(slice)
			}
		} else {
			switch kind := h265.NALUType(unit[0] >> 1 & 0x3f); {
			case kind >= h265.NALUType_VPS_NUT && kind <= h265.NALUType_PPS_NUT:
				set = byte(kind)
			case kind <= h265.NALUType_CRA_NUT:
				slice, c.key = unit[2:], c.key || !c.picture && kind >= h265.NALUType_BLA_W_LP
			}
		}
		base := t.codec == H264 || unit[0]&1|unit[1]>>3 == 0 // a further layer, such as alpha, is of the same picture
		head := len(slice) > 0 && slice[0]&0x80 != 0
		if c.picture && next == 0 && (head || t.precedesPicture(unit)) {
			next = len(bytes.TrimSuffix(data[:at], []byte{0}))
		}
		if c.picture && head && base && len(c.others) < mostHeld {
			c.others = append(c.others, next)
		}
		if len(slice) > 0 {
			c.picture, c.head, next = true, c.head || head && !c.picture, 0
		}
		if set != 0 {
			c.sets, kinds = append(c.sets, annexB(unit)), kinds|1<<set
		}
	}
	c.key = c.key || t.codec == H264 && c.head && !predicted && t.references <= 1
	c.complete = kinds == 0b11<<h264.NALUTypeSPS || kinds == 0b111<<h265.NALUType_VPS_NUT
	return c
}

// isIntra reads a slice's type (H.264 §7.3.3).
func isIntra(slice []byte) bool {
	const intra = 2
	var at int
	_, noFirst := bits.ReadGolombUnsigned(slice, &at) // macroblock
	kind, err := bits.ReadGolombUnsigned(slice, &at)
	return noFirst == nil && err == nil && kind%5 == intra
}

// annexB joins NAL units by start codes.
func annexB(units ...[]byte) (data []byte) {
	for _, unit := range units {
		if len(unit) > 0 {
			data = append(append(data, "\x00"+startCode...), unit...)
		}
	}
	return data
}
