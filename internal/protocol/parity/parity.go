// Package parity rebuilds lost packets without a round trip.
//
// Each parity packet is one linear equation, over GF(256), in the video packets
// just before it: a sliding-window code in the manner of RFC 8681. Any k parity
// packets whose windows cover k lost ones almost always determine them, wherever
// the frames begin and end.
package parity

import (
	"encoding/binary"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// MaxWindow is the most packets that one parity packet covers. It is all that could
	// still be on time at 3.5 Mbps and a round trip of 150 ms.
	MaxWindow = 96
	// Window is how many a sender counts on. Losses bunch more than its model of them says,
	// and what a wider window mends is a reserve against that.
	Window = 48
	// columns leaves a decoder room for reordering, beyond the window.
	columns = 128
	// Weights repeat after period packets. It is part of the format, and older than the window.
	period = 64

	// A parity payload is the first sequence number, the count and the row, and
	// then the sum of the symbols. A symbol is a packet's length, marker and
	// payload type, timestamp and payload; shorter ones count as ending in zeros.
	headerSize, symbolHeader = 4, 7
	maxSymbol                = 1500
	// Overhead is how much larger a parity payload is than the largest it covers.
	Overhead = headerSize + symbolHeader
)

// Packet is the part of a video packet that parity protects.
type Packet struct {
	Seq         uint16
	PayloadType uint8
	Marker      bool
	Timestamp   media.Timestamp
	Payload     []byte
}

// weight is a packet's coefficient in a row: an entry of a Cauchy matrix, all of
// whose square parts can be inverted. Rows start at period, so it is never 1/0.
func weight(row byte, seq uint16) byte { return inverse(row ^ byte(seq%period)) }

// addTo adds p's symbol, times factor, to sum.
func (p *Packet) addTo(sum []byte, factor byte) {
	var header [symbolHeader]byte
	p.appendHeader(header[:0])
	field.GalMulSliceXor(factor, header[:], sum[:symbolHeader])
	field.GalMulSliceXor(factor, p.Payload, sum[symbolHeader:][:len(p.Payload)])
}

func (p *Packet) appendHeader(b []byte) []byte {
	second := p.PayloadType
	if p.Marker {
		second |= 0x80
	}
	return binary.BigEndian.AppendUint32(append(b, byte(len(p.Payload)>>8), byte(len(p.Payload)), second), uint32(p.Timestamp))
}

// Encoder makes one stream's parity payloads. The zero Encoder is ready to use.
type Encoder struct {
	row     byte
	payload []byte
}

// Begin starts a payload, whose window starts at first.
func (e *Encoder) Begin(first uint16) {
	e.row = max(e.row+1, period)
	e.payload = append(e.payload[:0], byte(first>>8), byte(first), 0, e.row)
}

// Add covers the next packet, up to MaxWindow of them.
func (e *Encoder) Add(p Packet) {
	if short := Overhead + len(p.Payload) - len(e.payload); short > 0 {
		e.payload = append(e.payload, make([]byte, short)...)
	}
	e.payload[2]++
	p.addTo(e.payload[headerSize:], weight(e.row, p.Seq))
}

// Payload returns the payload, which is valid until the next Begin.
func (e *Encoder) Payload() []byte { return e.payload }
