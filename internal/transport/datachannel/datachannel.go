// Package datachannel is as much SCTP (RFC 9260) as one WebRTC data channel needs, if both
// ends know it beforehand: stream 0, unordered, and never retransmitted. It does no I/O.
//
// Such a channel is only a way to carry datagrams, so most of SCTP falls away. Nothing
// is kept to be sent again, and there is no congestion window, since the feed has a controller
// of its own. DTLS has authenticated each packet, so checksums, tags and cookies are not checked.
package datachannel

import (
	"encoding/binary"
	"errors"
	"time"
)

const (
	// Tick is how long an acknowledgement waits for more to acknowledge, and how often a step of the handshake is repeated.
	Tick = 100 * time.Millisecond
	// Lull is how long one may wait on a Calm channel. RFC 9260 §6.2 allows 500 ms, and Chromium times out after 400.
	Lull = 270 * time.Millisecond
	// calmAfter is a few seconds of a viewer's messages.
	calmAfter = 100
	// MaxMessage is the largest message that is put together from fragments.
	MaxMessage = 4096

	// greetings bounds those repeats. After them, the far end's own timers go on.
	greetings = 50
	// mostChunks bounds the work that one packet can cause. A browser bundles more only from the backlog of an outage.
	mostChunks = 16
	// ackAt is how many bytes are acknowledged without waiting: under half of the far end's least window.
	ackAt = 512
	// One message in forwardEvery tells the far end to wait no longer for those that are forwardBehind it.
	forwardEvery, forwardBehind = 16, 128
)

// The errors of Receive.
var (
	ErrMalformed = errors.New("datachannel: malformed packet")
	ErrCrowded   = errors.New("datachannel: too many chunks in a packet, so the last were dropped")
	ErrClosed    = errors.New("datachannel: closed by the far end")
)

// Ends is what a Channel lies between. Bytes are valid for the length of the call.
type Ends interface {
	// Write sends a packet to the far end.
	Write(packet []byte)
	// Deliver takes a message that has come from it.
	Deliver(message []byte)
}

// Channel is one end of an association.
type Channel struct {
	ends          Ends
	local, remote party
	open          bool

	greeting [][]byte // the step of the handshake that is being repeated
	repeats  int

	unacknowledged int    // bytes
	inTurn         int    // messages since the far end last lost one or gave one up, up to calmAfter
	fragments      []byte // of a message whose end is yet to come
	packet         []byte // scratch
	ack            [commonHeader + chunkHeader + sackSize]byte
}

// party is what one end says of itself in the handshake.
type party struct {
	tag uint32
	tsn uint32 // the highest that it has used
}

// Open begins the handshake, as the far end will too. The tag should be random, and must not be zero.
func Open(ends Ends, tag uint32) *Channel {
	c := &Channel{ends: ends, local: party{tag: tag}}
	c.greet(appendInit(appendCommonHeader(nil, 0), chunkInit, c.local, nil))
	return c
}

// Send sends a message in one packet. It reports false if the handshake is not over.
func (c *Channel) Send(head, body []byte) bool {
	if !c.open {
		return false
	}
	b := c.begin(c.remote.tag)
	if c.local.tsn++; c.local.tsn%forwardEvery == 0 && c.local.tsn > forwardBehind {
		b = appendForwardTSN(b, c.local.tsn-forwardBehind)
	}
	c.write(appendData(b, c.local.tsn, head, body))
	return true
}

// Waiting reports whether Advance should be called a Tick from now, unless such a call is due already.
func (c *Channel) Waiting() bool { return c.unacknowledged > 0 || c.greeting != nil }

// Advance sends what has waited.
func (c *Channel) Advance() {
	if c.unacknowledged > 0 {
		c.acknowledge()
	}
	if c.greeting != nil {
		for _, packet := range c.greeting {
			c.ends.Write(packet)
		}
		if c.repeats++; c.repeats == greetings {
			c.greeting = nil
		}
	}
}

// Receive takes a packet from the far end.
func (c *Channel) Receive(packet []byte) error {
	if len(packet) < commonHeader {
		return ErrMalformed
	}
	answered := false
	for n, rest := 0, packet[commonHeader:]; len(rest) > 0; n++ {
		if n == mostChunks {
			return ErrCrowded
		}
		var ch chunk
		var ok bool
		if ch, rest, ok = cutChunk(rest); !ok {
			return ErrMalformed
		}
		if ch.drawsAnswer() {
			if answered { // each costs a datagram, and no honest packet holds two
				return ErrMalformed
			}
			answered = true
		}
		switch ch.kind {
		case chunkAbort, chunkShutdown, chunkReconfig:
			return ErrClosed
		case chunkInit, chunkInitAck, chunkCookieEcho, chunkCookieAck:
			c.shakeHands(ch)
		default:
			if c.open {
				c.greeting = nil // the far end is open too
				c.converse(ch)
			}
		}
	}
	if c.unacknowledged >= ackAt {
		c.acknowledge()
	}
	return nil
}

func (c *Channel) converse(ch chunk) {
	switch ch.kind {
	case chunkData:
		tsn, data := binary.BigEndian.Uint32(ch.value), ch.value[dataHeader:]
		next := tsn == c.remote.tsn+1
		c.unacknowledged, c.inTurn = c.unacknowledged+chunkHeader+len(ch.value), min(c.inTurn+1, calmAfter)
		if !next {
			c.hurry()
		}
		c.skipTo(tsn)
		c.assemble(ch.flags, next, data)
	case chunkForwardTSN:
		// One from far behind is a matter of routine, like our own, and nobody waits for its answer.
		if tsn := binary.BigEndian.Uint32(ch.value); int32(c.remote.tsn-tsn) < forwardBehind-1 {
			c.skipTo(tsn)
			c.fragments = nil
			c.hurry()
		}
		c.unacknowledged += chunkHeader
	case chunkHeartbeat:
		c.write(appendChunk(c.begin(c.remote.tag), chunkHeartbeatAck, ch.value))
	}
}

// hurry is for a far end that may be stalled on what was lost.
func (c *Channel) hurry() { c.unacknowledged, c.inTurn = c.unacknowledged+ackAt, 0 }

// Calm reports whether the far end has lately lost nothing, and waited too long for nothing. Advance may then wait for a Lull.
func (c *Channel) Calm() bool { return c.inTurn == calmAfter }

// skipTo takes all up to tsn as received. What is lost would not be sent again, so
// to report it would only make a browser shrink the window that renews its lease.
func (c *Channel) skipTo(tsn uint32) {
	if int32(tsn-c.remote.tsn) > 0 {
		c.remote.tsn = tsn
	}
}

// Owes reports whether anything has yet to be acknowledged.
func (c *Channel) Owes() bool { return c.unacknowledged > 0 }

// TakeAck returns an acknowledgement for the caller to send. It is valid until the next call.
func (c *Channel) TakeAck() []byte {
	c.unacknowledged = 0
	return seal(appendSACK(appendCommonHeader(c.ack[:0], c.remote.tag), c.remote.tsn))
}

func (c *Channel) acknowledge() { c.ends.Write(c.TakeAck()) }

// assemble delivers a message that is whole, or whose fragments all came in order.
func (c *Channel) assemble(flags byte, next bool, data []byte) {
	first, last := flags&flagFirst != 0, flags&flagLast != 0
	switch {
	case first && last:
		c.fragments = nil
		c.ends.Deliver(data)
	case first:
		c.fragments = append([]byte{}, data...)
	case !next || c.fragments == nil || len(c.fragments)+len(data) > MaxMessage:
		c.fragments = nil
	case last:
		c.ends.Deliver(append(c.fragments, data...))
		c.fragments = nil
	default:
		c.fragments = append(c.fragments, data...)
	}
}

func (c *Channel) begin(tag uint32) []byte { return appendCommonHeader(c.packet[:0], tag) }

func (c *Channel) write(packet []byte) {
	c.packet = packet
	c.ends.Write(seal(packet))
}
