// Package control is what Steadycast's own clients and relays say to each
// other beside the video. docs/reference/protocol.md describes it for other clients.
//
// A message travels in an RTCP APP packet (RFC 3550 §6.7), alone but for CutPing. Browsers
// cannot send those, so for them the same bytes cross an unreliable data
// channel. Any message may be lost, so each states how things are, and is
// repeated; none is a command that must arrive once.
package control

import (
	"encoding/binary"
	"errors"
)

// Kind is a message's type: the subtype of its APP packet.
type Kind uint8

// The kinds. Ping, Pong and Names are binary; the rest are JSON.
const (
	KindPing Kind = iota + 1
	KindPong
	KindStatus
	KindProof
	KindLadder
	KindWant
	KindWish
	KindRoute
	KindStanding
	KindHandover
	KindNeed
	KindSupply
	KindRelease
	KindFiller // says nothing, and takes a TCP segment to do so
	KindTitle
	KindContender
	KindKeepsake
	KindPlea
	KindRollCall // a viewer says it back, which shows that it hears the relay
	KindNames
	KindSubflows

	KindStill Kind = 29 // see package still
)

const (
	rtcpApp    = 204
	name       = "STDY"
	headerSize = 12
	noSSRC     = 1 // in every message but a Pong that names a timeline
)

// ErrMalformed is returned for a message too short for its kind.
var ErrMalformed = errors.New("control: malformed message")

// Parse returns a datagram's kind and body, or false if it is no control message.
func Parse(datagram []byte) (kind Kind, body []byte, ok bool) {
	if len(datagram) < headerSize || datagram[1] != rtcpApp || string(datagram[8:12]) != name {
		return 0, nil, false
	}
	return Kind(datagram[0] & 0x1f), datagram[headerSize:], true
}

// CutPing splits a datagram in which a Ping follows a transport-wide report: see Pong.Quiet. It returns false for any other.
func CutPing(datagram []byte) (report, ping []byte, ok bool) {
	const transportFeedback = 205
	if len(datagram) < headerSize || datagram[1] != transportFeedback {
		return nil, nil, false
	}
	end := min(4+4*int(binary.BigEndian.Uint16(datagram[2:])), len(datagram))
	kind, _, _ := Parse(datagram[end:])
	return datagram[:end], datagram[end:], kind == KindPing
}

// appendPadded appends a message whose body is JSON, to which spaces make no difference.
func appendPadded(b []byte, kind Kind, body []byte) []byte {
	for len(body)%4 != 0 {
		body = append(body, ' ')
	}
	return append(appendHeader(b, kind, len(body)), body...)
}

func appendHeader(b []byte, kind Kind, bodySize int) []byte {
	const version2 = 0x80
	b = append(b, version2|byte(kind), rtcpApp)
	b = binary.BigEndian.AppendUint16(b, uint16((headerSize+bodySize)/4-1))
	b = binary.BigEndian.AppendUint32(b, noSSRC)
	return append(b, name...)
}
