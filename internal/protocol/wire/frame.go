package wire

import (
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Frame is packets of one frame that follow each other. Their headers differ only in
// the sequence numbers and the marker, so one is written, and amended for each.
type Frame struct {
	head              []byte
	packets           []media.Packet
	seq, transportSeq uint16 // of the first
	transportSeqAt    int    // in head; zero if it has none
}

// NewFrame returns the packets, of which the first has the header h. The head is what h.Append has made of that, with ext.
func NewFrame(h Header, ext session.Extensions, head []byte, packets []media.Packet) Frame {
	f := Frame{head: head, packets: packets, seq: h.Seq, transportSeq: h.TransportSeq}
	if ext.TransportSeq == 0 {
		return f
	}
	const extensionHead = 4
	elementHead := 1
	if be.Uint16(head[fixedHeader:]) == twoByteProfile {
		elementHead = 2
	}
	f.transportSeqAt = fixedHeader + extensionHead + elementHead
	if h.Orientation.Stated && ext.Orientation != 0 {
		f.transportSeqAt += elementHead + 1
	}
	return f
}

// Len returns how many packets there are.
func (f *Frame) Len() int { return len(f.packets) }

// Packet returns one of them. Its head is valid until the next call.
func (f *Frame) Packet(i int) (head, body []byte) {
	p := &f.packets[i]
	f.head[1] &^= markerBit
	if p.Last {
		f.head[1] |= markerBit
	}
	be.PutUint16(f.head[2:], f.seq+uint16(i))
	if f.transportSeqAt != 0 {
		be.PutUint16(f.head[f.transportSeqAt:], f.transportSeq+uint16(i))
	}
	return f.head, p.Payload
}

// FrameSender is a session.Sender that takes a Frame in one call, for less than its packets would cost in turn.
type FrameSender interface {
	SendFrame(id session.ID, f Frame)
}

// SendEach gives the packets to a sender in turn.
func (f *Frame) SendEach(out session.Sender, id session.ID) {
	for i := range f.packets {
		head, body := f.Packet(i)
		out.Send(id, head, body)
	}
}
