package archiver

import (
	"bytes"
	"encoding/binary"
	mathbits "math/bits"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera/bitstream"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// These read only as much of a codec's header as MP4 repeats, for streams whose headers the library refuses or does not know.

// fields reads a header. Past its end there are only zeros.
type fields struct {
	data  []byte
	at    int
	short bool
}

func (f *fields) fixed(n int) int {
	if n == 0 {
		return 0
	}
	value, err := bits.ReadBits(f.data, &f.at, n)
	f.short = f.short || err != nil
	return int(value)
}

func (f *fields) flag() bool { return f.fixed(1) == 1 }

func (f *fields) golomb() int {
	value, err := bits.ReadGolombUnsigned(f.data, &f.at)
	f.short = f.short || err != nil
	return int(value)
}

// skipIf passes over so many bits if they are present.
func (f *fields) skipIf(present bool, n int) {
	for ; present && n > 0; n -= 32 {
		f.fixed(min(n, 32))
	}
}

func rawParameters(kind string, width, height int, configKind string, config []byte) parameters {
	if min(width, height) <= 0 || max(width, height) > 0xffff {
		width, height = 0, 0
	}
	return parameters{archive.NewRawTrack(kind, width, height, configKind, config), width, height}
}

func withLength(unit []byte) []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(unit))), unit...)
}

// rawH264 follows ISO/IEC 14496-15 §5.3.3.1. The size comes early in an SPS, so the library has it even if it fails later.
func rawH264(sps, pps []byte, partly h264.SPS) (parameters, bool) {
	if len(sps) < 4 {
		return parameters{}, false
	}
	config := slices.Concat([]byte{1}, sps[1:4], []byte{0xff, 0xe1}, withLength(sps), []byte{1}, withLength(pps))
	return rawParameters("avc1", partly.Width(), partly.Height(), "avcC", config), true
}

// rawH265 follows H.265 §7.3.2.2 and §7.3.3, and ISO/IEC 14496-15 §8.3.3.1.
func rawH265(vps, sps, pps []byte) (parameters, bool) {
	const profileBits, levelBits = 88, 8
	f := fields{data: h264.EmulationPreventionRemove(sps)}
	f.fixed(16 + 4)
	subLayers, nested := f.fixed(3), f.fixed(1)
	f.skipIf(true, profileBits+levelBits)
	var stated int
	for range subLayers {
		stated += f.fixed(1)*profileBits + f.fixed(1)*levelBits
	}
	f.skipIf(subLayers > 0, 2*(8-subLayers)+stated)
	f.golomb() // its ID
	chroma := f.golomb() & 3
	f.skipIf(chroma == 3, 1)
	width, height := f.golomb(), f.golomb()
	if cropped := f.flag(); cropped {
		width -= [...]int{1, 2, 2, 1}[chroma] * (f.golomb() + f.golomb())
		height -= [...]int{1, 2, 1, 1}[chroma] * (f.golomb() + f.golomb())
	}
	lumaDepth, chromaDepth := f.golomb(), f.golomb()
	if f.short {
		return parameters{}, false
	}
	config := slices.Concat([]byte{1}, f.data[3:15],
		[]byte{0xf0, 0, 0xfc, 0xfc | byte(chroma), 0xf8 | byte(lumaDepth), 0xf8 | byte(chromaDepth), 0, 0, byte((subLayers+1)&7<<3 | nested<<2 | 3), 3})
	for _, set := range [][]byte{vps, sps, pps} {
		config = slices.Concat(config, []byte{set[0] >> 1, 0, 1}, withLength(set))
	}
	return rawParameters("hvc1", width, height, "hvcC", config), true
}

// rawAV1 follows §2.3 of AV1's binding to ISO media files.
func rawAV1(header ingest.OBU) (parameters, bool) {
	s, ok := bitstream.ReadSequence(header.Payload)
	config := append([]byte{0x81, byte(s.Profile<<5 | s.Level), byte(s.Tier<<7 | s.Colour), 0}, header.Whole...)
	return rawParameters("av01", s.Width, s.Height, "av1C", config), ok
}

// rawVP8 follows RFC 6386 §9.1, and the binding of the VP codecs to ISO media files.
func rawVP8(keyframe []byte) (parameters, bool) {
	if len(keyframe) < 10 {
		return parameters{}, false
	}
	const eightBits420, unspecified = 8<<4 | 1<<1, 2
	width, height := binary.LittleEndian.Uint16(keyframe[6:])&0x3fff, binary.LittleEndian.Uint16(keyframe[8:])&0x3fff
	return rawParameters("vp08", int(width), int(height), "vpcC", []byte{1, 0, 0, 0, 0, 0, eightBits420, unspecified, unspecified, unspecified, 0, 0}), true
}

// rawSorenson reads the H263VIDEOPACKET of the SWF specification. MP4 has no type for it, but ffmpeg takes that of AVI.
func rawSorenson(keyframe []byte) (parameters, bool) {
	f := fields{data: keyframe}
	f.fixed(17 + 5 + 8)
	code := f.fixed(3)
	size := [8][2]int{2: {352, 288}, {176, 144}, {128, 96}, {320, 240}, {160, 120}}[code]
	if code < 2 {
		size = [2]int{f.fixed(8 << code), f.fixed(8 << code)}
	}
	return rawParameters("FLV1", size[0], size[1], "", nil), !f.short
}

// mpeg2Size reads a sequence header, of MPEG-1 too (H.262 §6.2.2.1).
func mpeg2Size(config []byte) (width, height int) {
	_, header, _ := bytes.Cut(config, []byte(startCode+"\xb3"))
	f := fields{data: header}
	return f.fixed(12), f.fixed(12)
}

// mpeg4Size reads the header of a video object layer (ISO/IEC 14496-2 §6.2.3).
func mpeg4Size(config []byte) (width, height int) {
	const layer, ownAspect, rectangular, bufferModel = 0x2, 15, 0, 79
	for header := range bytes.SplitSeq(config, []byte(startCode)) {
		f := fields{data: header}
		if f.fixed(4) != layer {
			continue
		}
		f.fixed(4 + 1 + 8)
		f.skipIf(f.flag(), 4+3)
		if f.skipIf(f.fixed(4) == ownAspect, 8+8); f.flag() {
			f.fixed(2 + 1)
			f.skipIf(f.flag(), bufferModel)
		}
		shape, _, ticks, _ := f.fixed(2), f.flag(), f.fixed(16), f.flag()
		f.skipIf(f.flag(), max(1, mathbits.Len16(uint16(ticks-1))))
		if _, width, _, height := f.flag(), f.fixed(13), f.flag(), f.fixed(13); shape == rectangular && !f.short {
			return width, height
		}
	}
	return 0, 0
}

// jpegSize reads a frame's header, of any process (T.81 §B.2.2).
func jpegSize(data []byte) (width, height int) {
	const huffmanTables, extension, conditioning, start = 0xc4, 0xc8, 0xcc, 0xd8
	for len(data) >= 9 {
		switch marker := data[1]; {
		case data[0] != 0xff || marker == 0xff || marker == start:
			data = data[1:]
		case marker&0xf0 == 0xc0 && marker != huffmanTables && marker != extension && marker != conditioning:
			return int(binary.BigEndian.Uint16(data[7:])), int(binary.BigEndian.Uint16(data[5:]))
		default:
			data = data[min(len(data), 2+int(binary.BigEndian.Uint16(data[2:]))):]
		}
	}
	return 0, 0
}
