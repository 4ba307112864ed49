package tap

import (
	"regexp"
	"strconv"

	"github.com/pion/rtp"
)

// fragments follows H.265's fragmentation units (RFC 7798 §4.4.3). They show that a unit has lost
// its first or its last, even if a server has numbered the rest without a gap. ffmpeg does not look.
type fragments struct {
	followed bool // the payload is H.265
	known    bool // a packet has been seen, since a stream may be joined within a unit
	open     bool // a unit has begun and not ended
}

// skips takes the next packet, and reports whether a fragment is missing before it.
func (f *fragments) skips(packet []byte) bool {
	const fragmentationUnit, start, end = 49, 0x80, 0x40
	var p rtp.Packet
	if !f.followed || p.Unmarshal(packet) != nil || len(p.Payload) < 3 {
		return false
	}
	fragment := p.Payload[0]>>1&0x3f == fragmentationUnit
	continues := fragment && p.Payload[2]&start == 0
	skipped := f.known && continues != f.open
	f.known, f.open = true, fragment && p.Payload[2]&end == 0
	return skipped
}

var namesH265 = regexp.MustCompile(`(?i)\na=rtpmap:\s*(\d+)\s+H265/`)

// describe takes a connection's SDP, which says which payload types are H.265.
func (n *numbering) describe(sdp []byte) {
	for _, match := range namesH265.FindAllSubmatch(sdp, -1) {
		if kind, err := strconv.ParseUint(string(match[1]), 10, 7); err == nil {
			n.kinds[kind].fragments.followed = true
		}
	}
}
