package ingest

import (
	"cmp"
	"encoding/binary"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/codec/avc"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// vp8StartCode comes before the size in a keyframe (RFC 6386 §9.1).
const vp8StartCode = "\x9d\x01\x2a"

// pictureSize is what a stream's last keyframe stated.
type pictureSize struct {
	pixels    int           // zero if it is not known
	changedAt units.Instant // zero while it is the first size
}

// note takes a keyframe's first piece, and the stream's H.264 sequence parameter set.
func (s *pictureSize) note(now units.Instant, p *codec.Piece, sps []byte) {
	pixels := 0
	if p.Codec == media.H264 {
		if set := avc.ParseSPS(sps); set != nil {
			pixels = set.Width() * set.Height()
		}
	} else if frame := p.Payload[1:]; len(frame) >= 10 && string(frame[3:6]) == vp8StartCode {
		pixels = int(binary.LittleEndian.Uint16(frame[6:])&0x3fff) * int(binary.LittleEndian.Uint16(frame[8:])&0x3fff)
	}
	if s.pixels != 0 && pixels != s.pixels {
		s.changedAt = now
	}
	s.pixels = pixels
}

// compareSizes returns zero if the streams' pictures are of one size, or cannot be compared.
// A browser scales all of its streams together, so the size of one that stopped before that is out of date.
func compareSizes(a, b *stream) int {
	x, y := a.stranger, b.stranger
	if x.size.pixels == 0 || y.size.pixels == 0 || x.stampedAt < y.size.changedAt || y.stampedAt < x.size.changedAt {
		return 0
	}
	return cmp.Compare(x.size.pixels, y.size.pixels)
}
