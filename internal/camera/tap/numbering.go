package tap

import "encoding/binary"

// numbering follows the sequence numbers of RTP over TCP. A server leaves packets out for a client
// that was slow for a moment, and may pass on the gaps and the restarts of its own source.
type numbering struct {
	begun         bool
	newest, shift uint16
}

// mostMisordered is how far back a packet can be from, before its sender is taken to have begun anew (RFC 3550, A.1).
const mostMisordered = 100

// skips reports whether packets are missing before one. It makes a leap back look like
// a gap, since ffmpeg would drop all that follow as having come too late.
func (n *numbering) skips(packet []byte) bool {
	if len(packet) < 4 {
		return false
	}
	number := binary.BigEndian.Uint16(packet[2:]) + n.shift
	step := int16(number - n.newest)
	switch {
	case !n.begun:
		n.begun, step = true, 1
	case step < -mostMisordered:
		n.shift, number, step = n.shift+n.newest+2-number, n.newest+2, 2
	}
	if binary.BigEndian.PutUint16(packet[2:], number); step > 0 {
		n.newest = number
	}
	return step > 1
}
