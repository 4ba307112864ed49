// Package fragment gets a session's datagrams across a path between two relays that silently loses large ones.
// A relay passes packets on as their camera cut them, so it cannot make them smaller. It does no I/O.
//
// The sender asks what the largest datagram was that has lately come. If it had sent a larger one, it splits
// all that are over that size, and the far end joins them. A wrong verdict costs only headers, until the next probe.
// A far end that never answers is sent everything whole.
package fragment

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/transport/link"
)

const (
	// SafeSize, once sealed, fits the 576 bytes that any IPv4 host must take. All sizes here are before sealing.
	SafeSize = 528
	// rtcpIndex is by how much sealing makes a Fragment longer than it does RTP.
	rtcpIndex = 4
	// While large datagrams are sent, a query follows one every askEvery. While they are split, one also goes whole every probeEvery.
	askEvery, probeEvery = 200 * time.Millisecond, time.Second
)

// Path is one end of a session.
type Path struct {
	// Write sends a datagram, and keeps neither part.
	Write func(head, body []byte)

	limit          int // the largest to send whole; zero until one has been lost
	sent, received int // the largest since the last query that way, probes aside
	askAt, probeAt units.Instant
	id             uint16
	joiner
	whole, message []byte // scratch
}

// Send sends a datagram.
func (p *Path) Send(now units.Instant, head, body []byte) {
	size := len(head) + len(body)
	if p.limit == 0 || size <= p.limit {
		p.sent = max(p.sent, size)
		p.Write(head, body)
	} else if p.split(head, body); now >= p.probeAt {
		p.probeAt = now.Add(probeEvery)
		p.Write(head, body) // if it passes, the far end has it twice, as after a needless repair
	} else {
		p.showSequence(p.whole)
	}
	if size > SafeSize && now >= p.askAt {
		p.tell(control.KindSizeQuery, control.Sizes{Sent: p.sent})
		p.sent, p.askAt = 0, now.Add(askEvery)
	}
}

// split sends a datagram in equal fragments.
func (p *Path) split(head, body []byte) {
	p.whole = append(append(p.whole[:0], head...), body...)
	size, room := len(p.whole), (p.limit-rtcpIndex-control.FragmentOverhead)&^3
	count := (size + room - 1) / room
	each := ((size+count-1)/count + 3) &^ 3
	p.id++
	for offset := 0; offset < size; offset += each {
		p.message = control.Fragment{ID: p.id, Size: size, Offset: offset, Data: p.whole[offset:min(offset+each, size)]}.Append(p.message[:0])
		p.Write(p.message, nil)
	}
}

// showSequence sends, for some of the RTP packets that go only in fragments, a bare header of payload type 0, which is no video.
// SRTP counts the rollovers of a stream's sequence numbers by those that it sees, at both ends.
func (p *Path) showSequence(packet []byte) {
	const rtpHeader, version2, oneIn = 12, 0x80, 64
	if link.IsRTPOrRTCP(packet) && !link.IsRTCP(packet) && packet[3]%oneIn == 0 {
		p.message = append(append(p.message[:0], version2, 0), packet[2:rtpHeader]...)
		p.Write(p.message, nil)
	}
}

func (p *Path) tell(kind control.Kind, sizes control.Sizes) {
	p.message = sizes.Append(p.message[:0], kind)
	p.Write(p.message, nil)
}

// Receive takes a datagram that is authentic and no replay. It returns one for the session's owner, valid until the next call, or nil.
func (p *Path) Receive(datagram []byte) []byte {
	p.received = max(p.received, len(datagram))
	switch kind, body, _ := control.Parse(datagram); kind {
	case control.KindFragment:
		return p.join(body)
	case control.KindSizeQuery:
		if sizes, err := control.ParseSizes(body); err == nil {
			sizes.Received, p.received = p.received, 0
			p.tell(control.KindSizeAnswer, sizes)
		}
	case control.KindSizeAnswer:
		if sizes, _ := control.ParseSizes(body); sizes.Sent > max(sizes.Received, SafeSize) {
			p.limit = max(sizes.Received, SafeSize)
		} else if p.limit != 0 {
			p.limit = max(sizes.Received, p.limit)
		}
	default:
		return datagram
	}
	return nil
}
