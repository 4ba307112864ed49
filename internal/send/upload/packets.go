package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/parity"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send"
)

// repair queues a packet to be sent again. The far end asks again before a repair
// can have arrived, in case it is lost too. That is cheap insurance against random
// loss, but feeds congestion, so it is heeded only where there is room, and no parity.
func (s *Sender) repair(now units.Instant, l *lane, seq uint16) {
	spacing := 12 * time.Millisecond
	f := &s.flight
	if s.publishing() && f.Overtaken(&l.Stream, seq) {
		return
	}
	tight := f.losses.overflowing || f.Gauge.Queue > harmfulDelay/2
	if !tight && s.governed() {
		_, load := s.load(now)
		video := load.sent[s.governor.carried()].mean
		tight = s.room(now, video) <= video.Times(3*f.losses.share())
	}
	if tight || l.parity.share > 0 {
		spacing += f.Gauge.RTT + f.Gauge.Queue
	}
	l.nack(now, seq, spacing)
}

// sendNext sends a lane's next packet, repairs first, and returns its size on
// the wire, or zero if the lane has nothing to send.
func (s *Sender) sendNext(now units.Instant, l *lane) units.Bytes {
	f, oldest := &s.flight, s.oldestUseful(now)
	if l.hasRepair(now, oldest) {
		return f.SendRepair(now, &l.Stream)
	}
	if l.parity.due {
		l.parity.owed--
		l.parity.due = l.parity.owed >= 1
		return f.SendParity(now, &l.Stream, min(max(parity.Window, l.parity.frame), parity.MaxWindow), oldest)
	}
	p := l.peek(oldest)
	if p == nil {
		return 0
	}
	if l.seam {
		l.seam, l.parity = false, guard{}
		return f.SendSeam(now, &l.Stream, l.layer, l.next-1, l.follows)
	}
	l.next++
	l.parity.sent(p)
	if p.Last {
		newest := l.track.At(l.track.Head() - 1).Timestamp
		if l.finished = now; s.source != nil {
			s.source.sent[l.layer], newest = p.Timestamp, s.source.newest
		} else if s.pull.forwards != nil {
			s.pull.forwards.sent[l.layer] = p.Timestamp
		}
		l.parity.ended(p, s.governed() && newest.Sub(p.Timestamp) > l.track.Rung(now).Interval*3/2)
	}
	return f.SendVideo(now, &l.Stream, l.layer, l.next-1, 1)
}

func (s *Sender) sendPadding(now units.Instant, size units.Bytes) units.Bytes {
	if s.source != nil && s.source.splitter.Short > 0 {
		size = min(size, send.Header+wire.MaxPayload-units.Bytes(s.source.splitter.Short))
	}
	return s.flight.SendPadding(now, &s.lanes[media.Base].Stream, size, 0, false)
}

// Carry implements send.Carrier.
func (s *Sender) Carry(head, body []byte) {
	s.sent++
	s.Out.Send(s.Session, head, body)
}
