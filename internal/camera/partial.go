package camera

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// ffmpeg decodes what is left of an H.265 picture with no error, and now and then of H.264 or MJPEG. So the loss of a part must show
// in some other way: in the link's own count, in RTP's fragments (tap/fragments.go), in a checksum (complaints.go), or in a server's mark.

// lossy reports whether the source's link may leave bytes out, and hand on the rest as if it had not.
// SRT and RIST do once their latency has run out.
func (s Source) lossy() bool {
	return !s.Lossless && s.remote() && slices.Contains([]string{"udp", "udplite", "srt", "rist"}, parseAddress(s.Name).scheme)
}

// markedAsCut reports whether a slice in a packet of H.265 has its forbidden_zero_bit set, as by a server that passes
// on the first fragments without the last (RFC 7798 §4.4.3). ffmpeg skips it with the same words as harmless padding.
func (h *headers) markedAsCut(packet []byte, key bool) bool {
	const forbidden = 0x80
	if key && h.prefixed {
		packet = afterRecord("hevc", packet)
	}
	for unit := range nalUnits(packet, h.prefixed) {
		if len(unit) > 2 && unit[0]&forbidden != 0 && h265.NALUType(unit[0]&^forbidden>>1) <= h265.NALUType_CRA_NUT {
			return true
		}
	}
	return false
}
