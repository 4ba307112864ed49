package recording

import (
	"encoding/binary"
	"errors"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/nal"
)

// describe reads from a keyframe what a player must know before it.
func describe(keyframe client.Frame) (track, error) {
	if keyframe.Codec == client.H264 {
		return describeH264(keyframe.Data)
	}
	const sizeAt, sizeBits = 6, 0x3fff // RFC 6386 §9.1
	if len(keyframe.Data) < sizeAt+4 {
		return track{}, errors.New("the first frame is too short for a VP8 keyframe")
	}
	stated := keyframe.Data[sizeAt:]
	return track{CodecID: "V_VP8", Video: &size{
		PixelWidth:  uint32(binary.LittleEndian.Uint16(stated) & sizeBits),
		PixelHeight: uint32(binary.LittleEndian.Uint16(stated[2:]) & sizeBits),
	}}, nil
}

func describeH264(keyframe []byte) (track, error) {
	byType := map[h264.NALUType][]byte{}
	for _, unit := range nal.FromAnnexB(keyframe) {
		byType[h264.NALUType(unit[0]&0x1f)] = unit
	}
	sps, pps := byType[h264.NALUTypeSPS], byType[h264.NALUTypePPS]
	if len(sps) < 4 || pps == nil {
		return track{}, errors.New("the first frame has no SPS and PPS")
	}
	// An AVCDecoderConfigurationRecord (ISO 14496-15): version, profile and
	// level, four-byte lengths, one SPS, one PPS. Later keyframes bring their own.
	record := []byte{1, sps[1], sps[2], sps[3], 0xff, 0xe1}
	record = append(binary.BigEndian.AppendUint16(record, uint16(len(sps))), sps...)
	record = append(binary.BigEndian.AppendUint16(append(record, 1), uint16(len(pps))), pps...)
	entry := track{CodecID: "V_MPEG4/ISO/AVC", CodecPrivate: record}
	// Decoders are more forgiving than this parser, and find the size for themselves.
	if parsed := new(h264.SPS); parsed.Unmarshal(sps) == nil {
		entry.Video = &size{PixelWidth: uint32(parsed.Width()), PixelHeight: uint32(parsed.Height())}
	}
	return entry, nil
}

// sample returns a frame as Matroska holds it: H.264 with lengths for start codes.
func sample(f client.Frame) ([]byte, error) {
	if f.Codec != client.H264 {
		return f.Data, nil
	}
	return h264.AVCC(nal.FromAnnexB(f.Data)).Marshal()
}
