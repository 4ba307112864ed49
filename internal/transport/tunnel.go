package transport

import (
	"encoding/binary"

	"github.com/steadycast/steadycast/internal/transport/jsep"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/outbox"
)

// tunnelHeader is what an audioTunnel adds to a datagram.
const tunnelHeader = 12

// Bits of an RTP header.
const version2, marker, padded = 0x80, 0x80, 0x20

// audioTunnel puts each of a session's datagrams, whole, into a packet of an audio
// stream. A browser hands such packets to its page one by one, as they arrive,
// and neither reorders them nor asks for them again.
type audioTunnel struct {
	payloadType uint8 // zero if the channel carries them instead
	seq         uint16
	timestamp   uint32
}

// wrap appends to b the head of the packet that carries a datagram. The body is left alone.
//
// A packet that holds video is marked, and has its frame's timestamp. No viewer reads
// either, but a capture of the wire then shows as much as it does of plain SRTP.
func (t *audioTunnel) wrap(b []byte, payloadType uint8, head []byte) []byte {
	if t.seq++; !link.IsRTCP(head) && head[0]&padded == 0 {
		t.timestamp, payloadType = binary.BigEndian.Uint32(head[4:]), payloadType|marker
	}
	b = binary.BigEndian.AppendUint16(append(b, version2, payloadType), t.seq)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, t.timestamp), jsep.TunnelSSRC)
	return append(b, head...)
}

// sendInTunnel sends a datagram through a session's audio tunnel.
func (e *engine) sendInTunnel(p *peer, to *outbox.Writer, head, body []byte) {
	e.wrapped = p.audio.wrap(e.wrapped[:0], p.audio.payloadType, head)
	to.Add(e.wrapped, body)
	if link.IsRTCP(head) {
		e.piggyback(p, ackWithControl)
	} else if head[1]&marker != 0 && !p.calm {
		e.piggyback(p, ackWithFrame)
	}
}
