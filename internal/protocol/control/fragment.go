package control

import "encoding/binary"

// These pass only between relays, whose transports keep them to themselves.
const (
	KindFragment   Kind = 25
	KindSizeQuery  Kind = 26
	KindSizeAnswer Kind = 27
)

const fragmentHead = 8

// FragmentOverhead is what a Fragment adds to its Data, if that is whole words.
const FragmentOverhead = headerSize + fragmentHead

// Fragment is a part of a datagram that is too large for its path.
type Fragment struct {
	ID           uint16 // of the datagram
	Size, Offset int    // the datagram's, and where Data lies in it
	Data         []byte
}

// Append appends the message.
func (f Fragment) Append(b []byte) []byte {
	padding := -len(f.Data) & 3
	b = appendHeader(b, KindFragment, fragmentHead+len(f.Data)+padding)
	b = appendWords(b, uint32(f.ID)<<16|uint32(f.Size), uint32(f.Offset)<<16|uint32(len(f.Data)))
	return append(append(b, f.Data...), make([]byte, padding)...)
}

// ParseFragment reads a body. Data is a part of it.
func ParseFragment(body []byte) (Fragment, error) {
	if len(body) < fragmentHead {
		return Fragment{}, ErrMalformed
	}
	field := func(i int) int { return int(binary.BigEndian.Uint16(body[2*i:])) }
	f, length := Fragment{ID: uint16(field(0)), Size: field(1), Offset: field(2)}, field(3)
	if length == 0 || length > len(body)-fragmentHead || f.Offset+length > f.Size {
		return Fragment{}, ErrMalformed
	}
	f.Data = body[fragmentHead:][:length]
	return f, nil
}

// Sizes is the body of a SizeQuery, and of its answer: the largest datagrams since the query before.
type Sizes struct {
	Sent     int // by the end that asks, which the answer repeats
	Received int // by the end that answers
}

// Append appends the message, as one of the two kinds.
func (s Sizes) Append(b []byte, kind Kind) []byte {
	return appendWords(appendHeader(b, kind, 4), uint32(s.Sent)<<16|uint32(s.Received))
}

// ParseSizes reads a body.
func ParseSizes(body []byte) (Sizes, error) {
	if len(body) < 4 {
		return Sizes{}, ErrMalformed
	}
	return Sizes{int(binary.BigEndian.Uint16(body)), int(binary.BigEndian.Uint16(body[2:]))}, nil
}
