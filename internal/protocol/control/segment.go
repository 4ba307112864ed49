package control

import "encoding/binary"

// KindSegment passes only between relays.
const KindSegment Kind = 24

// Segment is a piece of the stream on which two relays exchange the Bus's messages.
type Segment struct {
	Number uint32 // counts from zero in each direction of a session
	Ack    uint32 // the first that the sender has not received
	// AckOnly says that it has no Number and no Data, and is not to be acknowledged.
	AckOnly bool
	Data    []byte
}

const segmentHead, ackOnly = 10, 0xffff

// Append appends the message.
func (s Segment) Append(b []byte) []byte {
	length, padding := uint16(len(s.Data)), -(segmentHead+len(s.Data))&3
	if s.AckOnly {
		length = ackOnly
	}
	b = appendHeader(b, KindSegment, segmentHead+len(s.Data)+padding)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, s.Number), s.Ack)
	b = append(binary.BigEndian.AppendUint16(b, length), s.Data...)
	return append(b, make([]byte, padding)...)
}

// ParseSegment reads a body. Data is a part of it.
func ParseSegment(body []byte) (Segment, error) {
	if len(body) < segmentHead {
		return Segment{}, ErrMalformed
	}
	s := Segment{Number: binary.BigEndian.Uint32(body), Ack: binary.BigEndian.Uint32(body[4:])}
	switch length := int(binary.BigEndian.Uint16(body[8:])); {
	case length == ackOnly:
		s.AckOnly = true
	case length > len(body)-segmentHead:
		return Segment{}, ErrMalformed
	default:
		s.Data = body[segmentHead:][:length]
	}
	return s, nil
}
