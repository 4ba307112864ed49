package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// repair queues a packet to be sent again. The far end asks again before a repair
// can have arrived, in case it is lost too. That is cheap insurance against random
// loss, but feeds congestion, so it is heeded only where there is room, and no parity.
func (s *Sender) repair(now units.Instant, l *lane, seq uint16) {
	spacing := 12 * time.Millisecond
	if f := &s.flight; s.source != nil {
		video := needsOf(flowing(s.source.ladder(now)))[s.source.Carried()].mean
		tight := f.losses.overflowing || f.gauge.Queue > harmfulDelay/2 || s.room(now, video) <= video.Times(3*f.losses.share())
		if tight || l.parity.share > 0 {
			spacing += f.gauge.RTT + f.gauge.Queue
		}
	}
	l.nack(now, seq, spacing)
}

// sendNext sends a lane's next packet, repairs first, and returns its size on
// the wire, or zero if the lane has nothing to send.
func (s *Sender) sendNext(now units.Instant, l *lane) units.Bytes {
	if r, p := l.nextRepair(now, s.oldestUseful(now)); r != nil {
		h := s.repairHeader(l)
		h.Marker, h.Timestamp = p.Last, p.Timestamp
		head := h.AppendRTX(s.datagram[:0], s.Terms.Extensions, r.seq)
		if r.isSeam {
			return s.send(now, head, nil, cargo{l, r.seq})
		}
		return s.send(now, head, p.Payload, cargo{l, r.seq})
	}
	if l.parity.due {
		return s.sendParity(now, l)
	}
	p := l.peek(s.oldestUseful(now))
	if p == nil {
		return 0
	}
	h := wire.Header{PayloadType: s.Terms.Formats[s.camera.Codec].Media, SSRC: l.SSRC, TransportSeq: s.flight.ledger.NextSeq()}
	if l.seam {
		// A marker with no payload says: what comes next follows this frame.
		h.Seq, h.Marker, h.Timestamp = l.number(record{index: l.next - 1, isSeam: true}), true, l.follows
		l.seam, l.parity = false, guard{}
		return s.send(now, h.AppendPadding(s.datagram[:0], s.Terms.Extensions, 0), nil, cargo{l, h.Seq})
	}
	h.Seq, h.Marker, h.Timestamp = l.number(record{index: l.next}), p.Last, p.Timestamp
	l.next++
	l.parity.sent(p)
	if p.Last && s.source != nil {
		s.source.sent[l.layer], l.finished = p.Timestamp, now
		l.parity.ended(p, s.source.newest.Sub(p.Timestamp) > l.track.Rung(now).Interval*3/2)
	}
	return s.send(now, h.Append(s.datagram[:0], s.Terms.Extensions), p.Payload, cargo{l, h.Seq})
}

func (s *Sender) sendPadding(now units.Instant, size int) units.Bytes {
	h := s.repairHeader(&s.lanes[media.Base])
	return s.send(now, h.AppendPadding(s.datagram[:0], s.Terms.Extensions, size), nil, cargo{})
}

func (s *Sender) repairHeader(l *lane) wire.Header {
	l.rtxSeq++
	return wire.Header{
		PayloadType: s.Terms.Formats[s.camera.Codec].RTX, SSRC: l.RTX, Seq: l.rtxSeq, TransportSeq: s.flight.ledger.NextSeq(),
	}
}

func (s *Sender) send(now units.Instant, head, body []byte, c cargo) units.Bytes {
	s.datagram = head
	s.sent++
	s.Out.Send(s.Session, head, body)
	size := units.Bytes(len(head)+len(body)) + session.Overhead
	if s.source != nil {
		if s.sentAt == now {
			s.paired = now
		}
		s.sentAt = now
		s.flight.add(now, size, c, s.pacer.Train().ID)
	}
	return size
}
