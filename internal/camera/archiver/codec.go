package archiver

import (
	"bytes"
	"image/jpeg"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/av1"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/vp9"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/steadycast/steadycast/internal/camera/ingest"
)

const startCode = "\x00\x00\x01"

func fitsMP4(codec ingest.Codec) bool { return codec != ingest.VP8 && codec != ingest.Sorenson }

func nalUnits(data []byte) (units [][]byte) {
	for unit := range bytes.SplitSeq(data, []byte(startCode)) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			units = append(units, unit)
		}
	}
	return units
}

func obuType(unit []byte) av1.OBUType { return av1.OBUType(unit[0] >> 3 & 0xf) }

func obus(data []byte) (units av1.Bitstream) {
	if units.Unmarshal(data) != nil {
		return nil
	}
	return slices.DeleteFunc(units, func(unit []byte) bool { return obuType(unit) == av1.OBUTypeTemporalDelimiter })
}

// sample returns a unit as MP4 frames it, or nothing if it is malformed. Parameter sets stay in, since a header has room for only one of each.
func sample(u ingest.Unit) (data []byte) {
	switch u.Codec {
	case ingest.H264, ingest.H265:
		data, _ = h264.AVCC(nalUnits(u.Data)).Marshal()
	case ingest.AV1:
		data, _ = obus(u.Data).Marshal()
	default:
		data = u.Data
	}
	return data
}

// parameters are what a file's header says of its video. The size is zero if it is not known.
type parameters struct {
	codec         codecs.Codec
	width, height int
}

// parametersOf returns false unless a file can begin with that unit.
func parametersOf(u ingest.Unit) (parameters, bool) {
	if !u.Key {
		return parameters{}, false
	}
	switch u.Codec {
	case ingest.H264:
		sets := byType(u.Data, func(head byte) h264.NALUType { return h264.NALUType(head & 0x1f) })
		c, sps := &codecs.H264{SPS: sets[h264.NALUTypeSPS], PPS: sets[h264.NALUTypePPS]}, h264.SPS{}
		if sps.Unmarshal(c.SPS) == nil && c.PPS != nil {
			return parameters{c, sps.Width(), sps.Height()}, true
		}
	case ingest.H265:
		sets := byType(u.Data, func(head byte) h265.NALUType { return h265.NALUType(head >> 1 & 0x3f) })
		c, sps := &codecs.H265{VPS: sets[h265.NALUType_VPS_NUT], SPS: sets[h265.NALUType_SPS_NUT], PPS: sets[h265.NALUType_PPS_NUT]}, h265.SPS{}
		if sps.Unmarshal(c.SPS) == nil && c.VPS != nil && c.PPS != nil {
			return parameters{c, sps.Width(), sps.Height()}, true
		}
	case ingest.AV1:
		for _, unit := range obus(u.Data) {
			if h := new(av1.SequenceHeader); obuType(unit) == av1.OBUTypeSequenceHeader && h.Unmarshal(unit) == nil {
				return parameters{&codecs.AV1{SequenceHeader: unit}, h.Width(), h.Height()}, true
			}
		}
	case ingest.VP9:
		if h := new(vp9.Header); h.Unmarshal(u.Data) == nil && h.ColorConfig != nil {
			return parameters{&codecs.VP9{
				Width: h.Width(), Height: h.Height(), Profile: h.Profile,
				BitDepth: h.ColorConfig.BitDepth, ChromaSubsampling: h.ChromaSubsampling(), ColorRange: h.ColorConfig.ColorRange,
			}, h.Width(), h.Height()}, true
		}
	case ingest.MJPEG:
		if c, err := jpeg.DecodeConfig(bytes.NewReader(u.Data)); err == nil && c.Width > 0 {
			return parameters{&codecs.MJPEG{Width: c.Width, Height: c.Height}, c.Width, c.Height}, true
		}
	case ingest.MPEG2:
		config := before(u.Data, "\x00", "\xb8")
		return parameters{codec: &codecs.MPEG1Video{Config: config}}, len(config) > 0
	case ingest.MPEG4:
		config := before(u.Data, "\xb6", "\xb3")
		return parameters{codec: &codecs.MPEG4Video{Config: config}}, len(config) > 0
	}
	return parameters{}, false
}

// byType returns the last NAL unit of each type.
func byType[T comparable](data []byte, typeOf func(head byte) T) map[T][]byte {
	units := map[T][]byte{}
	for _, unit := range nalUnits(data) {
		units[typeOf(unit[0])] = unit
	}
	return units
}

// before returns what precedes the first of those start codes.
func before(data []byte, codes ...string) []byte {
	for _, code := range codes {
		data, _, _ = bytes.Cut(data, []byte(startCode+code))
	}
	return data
}
