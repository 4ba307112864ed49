package still

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/nal"
)

// OfKeyframe returns a keyframe of that time as a still, without decoding it. Its size is left zero if its headers cannot be read.
func OfKeyframe(f *media.Frame, at time.Time) (Description, []byte) {
	bare := *f
	bare.Data = slices.Clone(f.Data)
	new(codec.TelemetryReader).Extract(&bare)
	d, data := Description{Frame: Frame{f.Origin.Run, f.Timestamp}, Time: at, Basis: f.Origin.Basis, Source: Keyframe, Telemetry: TelemetryOf(bare.Telemetry)}, bare.Data
	if f.Codec == media.H264 {
		d.Type = H264
		d.Width, d.Height = sizeOfH264(data)
	} else {
		d.Type = WebP
		d.Width, d.Height = sizeOfVP8(data)
		data = asWebP(data)
	}
	d.Rotation = f.Rotation.Degrees()
	d.Size, d.SHA256 = len(data), fmt.Sprintf("%x", sha256.Sum256(data))
	return d, data
}

func sizeOfH264(keyframe []byte) (width, height int) {
	for _, unit := range nal.FromAnnexB(keyframe) {
		var sps h264.SPS
		if sps.Unmarshal(unit) == nil {
			return sps.Width(), sps.Height()
		}
	}
	return 0, 0
}

// sizeOfVP8 follows RFC 6386 §9.1.
func sizeOfVP8(keyframe []byte) (width, height int) {
	if len(keyframe) < 10 {
		return 0, 0
	}
	return int(binary.LittleEndian.Uint16(keyframe[6:]) & 0x3fff), int(binary.LittleEndian.Uint16(keyframe[8:]) & 0x3fff)
}

// asWebP adds the 20 bytes that make a VP8 keyframe a picture (RFC 9649 §2.5).
func asWebP(keyframe []byte) []byte {
	length := func(n int) []byte { return binary.LittleEndian.AppendUint32(nil, uint32(n)) }
	padding := make([]byte, len(keyframe)%2)
	return slices.Concat([]byte("RIFF"), length(12+len(keyframe)+len(padding)), []byte("WEBPVP8 "), length(len(keyframe)), keyframe, padding)
}
