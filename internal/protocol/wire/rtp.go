// Package wire reads and writes the RTP and RTCP that pass for every packet of
// every viewer. Nothing here allocates once its buffers have grown: writers
// append to the caller's slice, and what parsers return points into the input.
package wire

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// ErrMalformed is returned for a packet that contradicts its own lengths.
var ErrMalformed = errors.New("wire: malformed packet")

// MaxPayload is the most that our own senders put in one packet.
const MaxPayload = 1200

const (
	fixedHeader = 12

	version2     = 0x80
	versionMask  = 0xc0
	paddingBit   = 0x20
	extensionBit = 0x10
	markerBit    = 0x80

	// The two forms of header extension in RFC 8285.
	oneByteProfile = 0xbede
	twoByteProfile = 0x1000
	maxOneByteID   = 14
	// lastElement is the ID at which every reader stops, with a length that it must ignore (RFC 8285 §4.2).
	lastElement = 15
	// departureFollows is the byte that ends the elements before a Departure. No Rank is so high.
	departureFollows = lastElement<<4 | 8
)

var be = binary.BigEndian

// Header is the part of an RTP header that a sender chooses (RFC 3550 §5.1).
type Header struct {
	PayloadType uint8
	Marker      bool
	Seq         uint16
	Timestamp   media.Timestamp
	SSRC        uint32
	// TransportSeq counts all of a session's packets, for transport-wide feedback.
	TransportSeq uint16
	// Rank, unless it is zero, is one more than the layer of the keyframe that this packet is of. It takes
	// the byte of padding that follows TransportSeq in the one-byte form, and is left out if there is none.
	// Parity has that of the first packet that it covers.
	Rank uint8
	// Orientation is left out unless it is Stated, and the session has an ID for it.
	Orientation Orientation
	// Departure, if it is Stated, lets the receiver put off its report of this packet: see control.Ping.Quiet.
	// It is written where Rank would be, which it excludes.
	Departure Departure
}

// Departure is when a packet left, in milliseconds that wrap.
type Departure struct {
	Millis uint16
	Stated bool
}

// DepartureAt returns that of a packet that leaves now.
func DepartureAt(now units.Instant) Departure {
	return Departure{uint16(now / units.Instant(time.Millisecond)), true}
}

// Since returns how long after another packet this one left, which must be under half a minute either way.
func (d Departure) Since(other Departure) time.Duration {
	return time.Duration(int16(d.Millis-other.Millis)) * time.Millisecond
}

// Orientation is what a packet says of its frame's rotation, in the extension of 3GPP TS 26.114 §7.4.5.
type Orientation struct {
	Rotation media.Rotation
	Stated   bool
}

// rotationBits are the extension's R1 and R0. The others tell of the camera's side and of a mirror, and no browser sets them.
const rotationBits = 0x03

// Append appends the header to b, with TransportSeq if ext has an ID for it.
func (h Header) Append(b []byte, ext session.Extensions) []byte {
	return h.append(b, ext, 0)
}

// AppendRTX appends the head of a retransmission (RFC 4588 §4): h, which names
// the repair stream, and the lost packet's sequence number. Its payload follows.
func (h Header) AppendRTX(b []byte, ext session.Extensions, original uint16) []byte {
	return be.AppendUint16(h.Append(b, ext), original)
}

// IsPadded reports whether an RTP packet has padding. Ours that do hold nothing else.
func IsPadded(datagram []byte) bool { return len(datagram) > 0 && datagram[0]&paddingBit != 0 }

// AppendPadding appends a whole packet that holds nothing, of exactly size
// bytes or the least possible, which is 21 with TransportSeq. RTP's padding
// stops at 255 bytes, so the bulk is blank space among the header extensions.
func (h Header) AppendPadding(b []byte, ext session.Extensions, size int) []byte {
	start := len(b)
	b = h.append(b, ext, (size-1)&^3)
	b[start] |= paddingBit
	padding := max(1, size-(len(b)-start))
	return append(appendZeros(b, padding-1), byte(padding))
}

// append writes a header, stretched to atLeast bytes, a multiple of four.
func (h Header) append(b []byte, ext session.Extensions, atLeast int) []byte {
	seqID, orientationID := ext.TransportSeq, ext.Orientation
	if !h.Orientation.Stated {
		orientationID = 0
	}
	start, second := len(b), h.PayloadType
	if h.Marker {
		second |= markerBit
	}
	b = append(b, version2, second, byte(h.Seq>>8), byte(h.Seq))
	b = be.AppendUint32(be.AppendUint32(b, uint32(h.Timestamp)), h.SSRC)
	if seqID == 0 && orientationID == 0 && atLeast <= fixedHeader {
		return b
	}

	b[start] |= extensionBit
	profile := uint16(oneByteProfile)
	if max(seqID, orientationID) > maxOneByteID {
		profile = twoByteProfile
	}
	b = append(be.AppendUint16(b, profile), 0, 0)
	elements := len(b)
	if orientationID != 0 {
		b = append(appendElementHead(b, profile, orientationID, 1), byte(h.Orientation.Rotation))
	}
	if seqID != 0 {
		b = be.AppendUint16(appendElementHead(b, profile, seqID, 2), h.TransportSeq)
		switch {
		case profile != oneByteProfile:
		case h.Rank != 0:
			b = append(b, lastElement<<4|h.Rank)
		case h.Departure.Stated:
			b = be.AppendUint16(append(b, departureFollows), h.Departure.Millis)
		}
	}
	b = appendZeros(b, max(atLeast-(len(b)-start), (start-len(b))&3))
	be.PutUint16(b[elements-2:], uint16((len(b)-elements)/4))
	return b
}

func appendElementHead(b []byte, profile uint16, id, size uint8) []byte {
	if profile == oneByteProfile {
		return append(b, id<<4|(size-1))
	}
	return append(b, id, size)
}

var zeros [1500]byte

func appendZeros(b []byte, n int) []byte { return append(b, zeros[:min(n, len(zeros))]...) }

// Packet is a parsed RTP packet. Its slices point into the datagram.
type Packet struct {
	Header
	HasTransportSeq       bool
	SendTime              SendTime
	MID, RID, RepairedRID []byte
	Payload               []byte // without RTP's padding; empty in a padding packet
}

// SendTime is when a packet left, by its sender's clock, from libwebrtc's extension abs-send-time. It wraps every 64 s.
type SendTime struct {
	ticks  uint32 // of 2⁻²⁶ s
	Stated bool
}

// Since returns how long after an earlier packet this one left: of all that the two can mean, the nearest to about.
func (t SendTime) Since(earlier SendTime, about time.Duration) time.Duration {
	const wrap = 64 * time.Second
	since := time.Duration(t.ticks-earlier.ticks) * time.Second >> 26
	return since + (about - since).Round(wrap)
}

// Parse reads datagram into p, with the header extensions that ext names.
func (p *Packet) Parse(datagram []byte, ext session.Extensions) error {
	if len(datagram) < fixedHeader || datagram[0]&versionMask != version2 {
		return ErrMalformed
	}
	*p = Packet{Header: Header{
		PayloadType: datagram[1] &^ markerBit,
		Marker:      datagram[1]&markerBit != 0,
		Seq:         be.Uint16(datagram[2:]),
		Timestamp:   media.Timestamp(be.Uint32(datagram[4:])),
		SSRC:        be.Uint32(datagram[8:]),
	}}
	contributors := int(datagram[0] & 0x0f)
	from, to := fixedHeader+4*contributors, len(datagram)
	if datagram[0]&extensionBit != 0 {
		if from+4 > to {
			return ErrMalformed
		}
		profile, elements := be.Uint16(datagram[from:]), from+4
		if from = elements + 4*int(be.Uint16(datagram[from+2:])); from > to {
			return ErrMalformed
		}
		p.readExtensions(profile, datagram[elements:from], ext)
	}
	if datagram[0]&paddingBit != 0 {
		to -= int(datagram[to-1])
	}
	if from > to {
		return ErrMalformed
	}
	p.Payload = datagram[from:to]
	return nil
}

// readExtensions stops at the first element that makes no sense, as RFC 8285 asks.
func (p *Packet) readExtensions(profile uint16, b []byte, ext session.Extensions) {
	for len(b) > 0 {
		var id uint8
		var from, to int
		switch {
		case len(b) >= 8 && be.Uint64(b) == 0: // the bulk of a padding packet
			b = b[8:]
			continue
		case b[0] == 0:
			b = b[1:]
			continue
		case profile == oneByteProfile && b[0]>>4 <= maxOneByteID:
			id, from, to = b[0]>>4, 1, 2+int(b[0]&0x0f)
		case profile == oneByteProfile && b[0] == departureFollows && len(b) >= 3:
			p.Departure = Departure{be.Uint16(b[1:]), true}
		case profile == oneByteProfile:
			p.Rank = b[0] & 0x0f
		case profile&^0x0f == twoByteProfile && len(b) >= 2:
			id, from, to = b[0], 2, 2+int(b[1])
		}
		if id == 0 || to > len(b) {
			return
		}
		switch value := b[from:to]; id {
		case ext.TransportSeq:
			if len(value) >= 2 {
				p.TransportSeq, p.HasTransportSeq = be.Uint16(value), true
			}
		case ext.Orientation:
			if len(value) >= 1 {
				p.Orientation = Orientation{media.Rotation(value[0] & rotationBits), true}
			}
		case ext.SendTime:
			if len(value) >= 3 {
				p.SendTime = SendTime{uint32(be.Uint16(value))<<16 | uint32(value[2])<<8, true}
			}
		case ext.MID:
			p.MID = value
		case ext.RID:
			p.RID = value
		case ext.RepairedRID:
			p.RepairedRID = value
		}
		b = b[to:]
	}
}

// Unrepair turns a packet of a repair stream into the one that it repeats, but
// for SSRC and payload type. It returns false if the packet is only padding.
func (p *Packet) Unrepair() bool {
	if len(p.Payload) < 2 {
		return false
	}
	p.Seq, p.Payload = be.Uint16(p.Payload), p.Payload[2:]
	return true
}

// Unwrap returns the number closest to near whose low 16 bits are seq.
func Unwrap(near int64, seq uint16) int64 { return near + int64(int16(seq-uint16(near))) }
