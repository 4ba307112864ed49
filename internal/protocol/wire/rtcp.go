package wire

import (
	"iter"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Kind is an RTCP packet's type and, for feedback, its format.
type Kind uint16

// The kinds that we act on.
const (
	KindSenderReport   Kind = 200 << 8    // RFC 3550 §6.4.1
	KindReceiverReport Kind = 201 << 8    // RFC 3550 §6.4.2
	KindApp            Kind = 204 << 8    // RFC 3550 §6.7: see package control
	KindNACK           Kind = 205<<8 | 1  // RFC 4585 §6.2.1
	KindReport         Kind = 205<<8 | 15 // draft-holmer-rmcat-transport-wide-cc-extensions-01 §3.1
	KindPLI            Kind = 206<<8 | 1  // RFC 4585 §6.3.1
	KindFIR            Kind = 206<<8 | 4  // RFC 5104 §4.3.1
)

const (
	feedbackHeader = 12 // up to and including the media SSRC
	countMask      = 0x1f
	// reporter is the SSRC of an end that sends no video, as in Chromium.
	reporter = 1
)

// IsRTCP tells RTCP from RTP on a shared port (RFC 5761 §4).
func IsRTCP(datagram []byte) bool {
	return len(datagram) >= 2 && datagram[1] >= 192 && datagram[1] <= 223
}

// Compound yields each RTCP packet in a datagram, header included, up to the
// first that is malformed.
func Compound(datagram []byte) iter.Seq2[Kind, []byte] {
	return func(yield func(Kind, []byte) bool) {
		for b := datagram; len(b) >= 4 && b[0]&versionMask == version2; {
			size, kind := 4+4*int(be.Uint16(b[2:])), Kind(b[1])<<8
			if kind > KindApp {
				kind |= Kind(b[0] & countMask)
			}
			if size > len(b) || !yield(kind, b[:size]) {
				return
			}
			b = b[size:]
		}
	}
}

// MediaSSRC returns the stream that a NACK, PLI or FIR is about, or zero.
func MediaSSRC(packet []byte) uint32 {
	switch {
	case len(packet) >= feedbackHeader+4 && Kind(packet[1])<<8|Kind(packet[0]&countMask) == KindFIR:
		return be.Uint32(packet[feedbackHeader:])
	case len(packet) >= feedbackHeader:
		return be.Uint32(packet[8:])
	}
	return 0
}

// AppendPLI appends a request for a keyframe.
func AppendPLI(b []byte, ssrc uint32) []byte {
	return finish(beginFeedback(b, KindPLI, ssrc), len(b))
}

// AppendFIR appends a request for a keyframe with its parameter sets. A sender may ignore one with the serial of the last.
func AppendFIR(b []byte, ssrc uint32, serial uint8) []byte {
	return finish(append(be.AppendUint32(beginFeedback(b, KindFIR, 0), ssrc), serial, 0, 0, 0), len(b))
}

// AppendNACK appends a request to repeat the packets numbered seqs, in rising order.
func AppendNACK(b []byte, ssrc uint32, seqs []uint16) []byte {
	start := len(b)
	b = beginFeedback(b, KindNACK, ssrc)
	for len(seqs) > 0 {
		first, following := seqs[0], uint16(0)
		for seqs = seqs[1:]; len(seqs) > 0 && seqs[0]-first-1 < 16; seqs = seqs[1:] {
			following |= 1 << (seqs[0] - first - 1)
		}
		b = be.AppendUint16(be.AppendUint16(b, first), following)
	}
	return finish(b, start)
}

// NACKed yields the sequence numbers that a NACK asks for.
func NACKed(packet []byte) iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for i := feedbackHeader; i+4 <= len(packet); i += 4 {
			seq, wanted := be.Uint16(packet[i:]), uint32(be.Uint16(packet[i+2:]))<<1|1
			for ; wanted != 0; seq, wanted = seq+1, wanted>>1 {
				if wanted&1 != 0 && !yield(seq) {
					return
				}
			}
		}
	}
}

// Items returns, without reading it through, the most things that an RTCP packet can have its reader
// do: the arrivals in a report, the packets that a NACK asks for, or the bytes of a control message.
func Items(kind Kind, packet []byte) int {
	switch {
	case kind == KindReport && len(packet) >= reportHeader:
		return int(be.Uint16(packet[14:]))
	case kind == KindNACK:
		const perWord = 17
		return max(len(packet)-feedbackHeader, 0) / 4 * perWord
	case kind == KindApp:
		return len(packet)
	}
	return 0
}

// SenderReport ties a stream's timestamps to its sender's wall clock.
type SenderReport struct {
	SSRC            uint32
	NTP             uint64 // seconds, in 32.32 fixed point
	Timestamp       media.Timestamp
	Packets, Octets uint32
}

// Append appends the report to b.
func (r SenderReport) Append(b []byte) []byte {
	start := len(b)
	b = be.AppendUint64(begin(b, KindSenderReport, r.SSRC), r.NTP)
	b = be.AppendUint32(be.AppendUint32(be.AppendUint32(b, uint32(r.Timestamp)), r.Packets), r.Octets)
	return finish(b, start)
}

// ParseSenderReport reads a packet of KindSenderReport.
func ParseSenderReport(packet []byte) (SenderReport, error) {
	if len(packet) < 28 {
		return SenderReport{}, ErrMalformed
	}
	return SenderReport{
		SSRC: be.Uint32(packet[4:]), NTP: be.Uint64(packet[8:]), Timestamp: media.Timestamp(be.Uint32(packet[16:])),
		Packets: be.Uint32(packet[20:]), Octets: be.Uint32(packet[24:]),
	}, nil
}

// ReceiverReport answers a SenderReport, from which the sender learns the round
// trip. It claims no loss or jitter: transport-wide reports tell those exactly.
type ReceiverReport struct {
	SSRC       uint32
	HighestSeq uint32
	// LastSR is the middle 32 bits of the report's NTP time, and SinceLastSR
	// is how long ago it came, in the same unit of 1/65536 s.
	LastSR, SinceLastSR uint32
}

// Append appends the report to b.
func (r ReceiverReport) Append(b []byte) []byte {
	const oneBlock, lost, jitter = 1, 0, 0
	start := len(b)
	b = begin(b, KindReceiverReport|oneBlock, reporter)
	for _, word := range [...]uint32{r.SSRC, lost, r.HighestSeq, jitter, r.LastSR, r.SinceLastSR} {
		b = be.AppendUint32(b, word)
	}
	return finish(b, start)
}

// Reception reads what a packet of KindReceiverReport says of one stream: the highest
// sequence number that has come, and the share that was lost since the last report.
func Reception(packet []byte, ssrc uint32) (highest uint16, loss float64, ok bool) {
	const header, block = 8, 24
	for n, at := 0, header; at+block <= len(packet) && n < int(packet[0]&0x1f); n, at = n+1, at+block {
		if be.Uint32(packet[at:]) == ssrc {
			return be.Uint16(packet[at+10:]), float64(packet[at+4]) / 256, true
		}
	}
	return 0, 0, false
}

func begin(b []byte, kind Kind, sender uint32) []byte {
	return be.AppendUint32(append(b, version2|byte(kind), byte(kind>>8), 0, 0), sender)
}

func beginFeedback(b []byte, kind Kind, ssrc uint32) []byte {
	return be.AppendUint32(begin(b, kind, reporter), ssrc)
}

// finish pads the packet that begins at start to whole words, and writes its length.
func finish(b []byte, start int) []byte {
	if padding := (start - len(b)) & 3; padding != 0 {
		b = append(appendZeros(b, padding-1), byte(padding))
		b[start] |= paddingBit
	}
	be.PutUint16(b[start+2:], uint16((len(b)-start)/4-1))
	return b
}
