package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/wire"
)

// repair queues a packet to be sent again. The far end asks again before a repair
// can have arrived, in case it is lost too, and where frames are so sparse that
// even that would be a freeze, each is sent twice. Both are cheap insurance
// against random loss, but feed congestion.
func (s *Sender) repair(now units.Instant, l *lane, seq uint16) {
	const spacing = 12 * time.Millisecond
	dropping := s.source != nil && s.source.uplink.loss.share() > harmfulLoss
	switch queued := s.flight.queue > harmfulDelay/2 && !s.contested; {
	case queued, dropping && l.layer != media.Base:
		l.nack(now, seq, spacing+s.flight.roundTrip()+s.flight.queue, false)
	default:
		// Where a policer is dropping, the base must win its tokens from the rest.
		l.nack(now, seq, spacing, dropping || l.track.Rung(now).Interval > sparse)
	}
}

// sendNext sends a lane's next packet, repairs first, and returns its size on
// the wire, or zero if the lane has nothing to send.
func (s *Sender) sendNext(now units.Instant, l *lane) units.Bytes {
	if r, p := l.nextRepair(now); r != nil {
		h := s.repairHeader(l)
		h.Marker, h.Timestamp = p.Last, p.Timestamp
		head := h.AppendRTX(s.datagram[:0], s.Terms.Extensions, r.seq)
		if r.isSeam {
			return s.send(now, head, nil, cargo{l, r.seq})
		}
		return s.send(now, head, p.Payload, cargo{l, r.seq})
	}
	p := l.peek(now)
	if p == nil {
		return 0
	}
	h := wire.Header{PayloadType: s.Terms.Formats[s.camera.Codec].Media, SSRC: l.SSRC, TransportSeq: s.flight.seq()}
	if l.seam {
		// A marker with no payload says: what comes next follows this frame.
		h.Seq, h.Marker, h.Timestamp = l.number(record{index: l.next - 1, isSeam: true}), true, l.follows
		l.seam = false
		return s.send(now, h.AppendPadding(s.datagram[:0], s.Terms.Extensions, 0), nil, cargo{l, h.Seq})
	}
	h.Seq, h.Marker, h.Timestamp = l.number(record{index: l.next}), p.Last, p.Timestamp
	l.next++
	if p.Last && s.source != nil {
		s.source.sent[l.layer], l.finished = p.Timestamp, now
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
		PayloadType: s.Terms.Formats[s.camera.Codec].RTX, SSRC: l.RTX, Seq: l.rtxSeq, TransportSeq: s.flight.seq(),
	}
}

func (s *Sender) send(now units.Instant, head, body []byte, c cargo) units.Bytes {
	s.datagram = head
	s.Out.Send(s.Session, head, body)
	size := units.Bytes(len(head)+len(body)) + session.Overhead
	if s.source != nil {
		s.flight.add(now, size, c)
	}
	return size
}
