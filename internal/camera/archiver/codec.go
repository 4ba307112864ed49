package archiver

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/av1"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/vp9"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

const startCode = "\x00\x00\x01"

func nalUnits(data []byte) (units [][]byte) {
	for unit := range bytes.SplitSeq(data, []byte(startCode)) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			units = append(units, unit)
		}
	}
	return units
}

// sample returns a unit as MP4 frames it, or nothing if it is malformed. Parameter sets stay in, since a header has room for only one of each.
func sample(u ingest.Unit) (data []byte) {
	switch u.Codec {
	case ingest.H264, ingest.H265:
		data, _ = h264.AVCC(nalUnits(u.Data)).Marshal()
	case ingest.AV1:
		for _, unit := range ingest.OBUs(u.Data) {
			data = append(data, unit.Whole...)
		}
	default:
		data = u.Data
	}
	return data
}

// parameters are what a file's header says of its video. The size is zero if it is not known.
type parameters struct {
	track         archive.Track
	width, height int
}

func newParameters(codec codecs.Codec, width, height int) (parameters, bool) {
	track, ok := archive.NewTrack(codec)
	return parameters{track, width, height}, ok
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
		if c.PPS == nil {
			break
		}
		if sps.Unmarshal(c.SPS) != nil {
			return rawH264(c.SPS, c.PPS, sps)
		}
		return newParameters(c, sps.Width(), sps.Height())
	case ingest.H265:
		sets := byType(u.Data, func(head byte) h265.NALUType { return h265.NALUType(head >> 1 & 0x3f) })
		c, sps := &codecs.H265{VPS: sets[h265.NALUType_VPS_NUT], SPS: sets[h265.NALUType_SPS_NUT], PPS: sets[h265.NALUType_PPS_NUT]}, h265.SPS{}
		if c.VPS == nil || c.PPS == nil {
			break
		}
		if sps.Unmarshal(c.SPS) != nil {
			return rawH265(c.VPS, c.SPS, c.PPS)
		}
		return newParameters(c, sps.Width(), sps.Height())
	case ingest.AV1:
		for _, unit := range ingest.OBUs(u.Data) {
			if unit.Kind != av1.OBUTypeSequenceHeader {
				continue
			}
			h, bare := av1.SequenceHeader{}, append([]byte{byte(unit.Kind) << 3}, unit.Payload...)
			if h.Unmarshal(bare) != nil {
				return rawAV1(unit)
			}
			return newParameters(&codecs.AV1{SequenceHeader: bare}, h.Width(), h.Height())
		}
	case ingest.VP9:
		if h := new(vp9.Header); h.Unmarshal(u.Data) == nil && h.ColorConfig != nil {
			return newParameters(&codecs.VP9{
				Width: h.Width(), Height: h.Height(), Profile: h.Profile,
				BitDepth: h.ColorConfig.BitDepth, ChromaSubsampling: h.ChromaSubsampling(), ColorRange: h.ColorConfig.ColorRange,
			}, h.Width(), h.Height())
		}
	case ingest.VP8:
		return rawVP8(u.Data)
	case ingest.Sorenson:
		return rawSorenson(u.Data)
	case ingest.MJPEG:
		width, height := jpegSize(u.Data)
		return newParameters(&codecs.MJPEG{Width: width, Height: height}, width, height)
	case ingest.MPEG2:
		config := before(u.Data, "\x00", "\xb8")
		width, height := mpeg2Size(config)
		return newParameters(&codecs.MPEG1Video{Config: config}, width, height)
	case ingest.MPEG4:
		config := before(u.Data, "\xb6", "\xb3")
		width, height := mpeg4Size(config)
		return newParameters(&codecs.MPEG4Video{Config: config}, width, height)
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
