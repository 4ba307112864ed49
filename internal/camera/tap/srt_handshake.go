package tap

import (
	"encoding/binary"
	"time"
)

// srtPacket is a datagram of at least srtHeader bytes. Sections are those of draft-sharabayko-srt-01.
type srtPacket []byte

const (
	srtHeader = 16
	// The first two bytes of control packets (§3.2).
	srtKindHandshake, srtKindACK, srtKindACKACK, srtKindUser = 0x8000, 0x8002, 0x8006, 0xffff
	srtConclusion                                            = 0xffffffff
	srtHSREQ, srtHSRSP                                       = 1, 2
)

func (p srtPacket) kind() uint16             { return p.half(0) }
func (p srtPacket) half(at int) uint16       { return binary.BigEndian.Uint16(p[at:]) }
func (p srtPacket) word(at int) uint32       { return binary.BigEndian.Uint32(p[at:]) }
func (p srtPacket) ackNumber() uint32        { return p.word(4) }
func (p srtPacket) timestamp() time.Duration { return time.Duration(p.word(8)) * time.Microsecond }

func (p srtPacket) concludes() bool {
	const handshakeType = srtHeader + 20
	return p.kind() == srtKindHandshake && len(p) >= handshakeType+4 && p.word(handshakeType) == srtConclusion
}

// latencies returns what the packet's sender will hold back, and what it asks
// its peer to (§3.2.1.1). Both are zero if the packet does not say.
func (p srtPacket) latencies() (own, peers time.Duration) {
	const size, extensions = 12, srtHeader + 48
	says := func(command uint16, at int) bool {
		return (command == srtHSREQ || command == srtHSRSP) && len(p) >= at+size
	}
	millis := func(at int) time.Duration { return time.Duration(p.half(at+8)) * time.Millisecond }
	if p.kind() == srtKindUser && says(p.half(2), srtHeader) { // version 4 has one figure, after the handshake
		return millis(srtHeader + 2), millis(srtHeader + 2)
	}
	for at := extensions; p.concludes() && at+4 <= len(p); at += 4 + 4*int(p.half(at+2)) {
		if says(p.half(at), at+4) {
			return millis(at + 4), millis(at + 6)
		}
	}
	return 0, 0
}

// srtHandshake works out how long SRT keeps a packet from when it was sent. That is
// the latency, and the time that the source's handshake took to come, by whose
// arrival the receiver sets its clock (§4.5.1).
type srtHandshake struct {
	agreed  bool          // ffmpeg has sent its conclusion
	latency time.Duration // the larger of the two ends' wishes
	zero    time.Time     // when the source's clock read zero, by its handshake

	ack    uint32 // the one being timed; if it is lost, the answer to a later one will do
	ackAt  time.Time
	probes int
}

// srtProbes is how many ACKs are timed: the first few, before the clocks have drifted.
const srtProbes = 10

// said takes a packet from ffmpeg.
func (h *srtHandshake) said(now time.Time, p srtPacket) {
	own, _ := p.latencies()
	h.latency, h.agreed = max(h.latency, own), h.agreed || p.concludes()
	if p.kind() == srtKindACK && p.ackNumber() != 0 && h.probes < srtProbes && h.ackAt.IsZero() {
		h.ack, h.ackAt = p.ackNumber(), now
	}
}

// heard takes a packet from the source, and may return a bound on how long its handshake took to come.
func (h *srtHandshake) heard(now time.Time, p srtPacket) (bound time.Duration, ok bool) {
	_, asked := p.latencies()
	h.latency = max(h.latency, asked)
	switch zero := now.Add(-p.timestamp()); {
	case p.concludes() && h.zero.IsZero():
		h.zero = zero
	case p.kind() == srtKindACKACK && !h.ackAt.IsZero() && p.ackNumber() >= h.ack:
		// This packet took less than the round trip, and the timestamps say how much longer the
		// handshake took. Timing the handshake itself would count the wait for any that was lost.
		bound = max(time.Microsecond, now.Sub(h.ackAt)+h.zero.Sub(zero))
		h.ackAt, h.probes = time.Time{}, h.probes+1
		return bound, true
	}
	return 0, false
}
