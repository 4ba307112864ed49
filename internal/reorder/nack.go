package reorder

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/wire"
)

const (
	// maxAsked bounds one NACK. After an outage the newest holes are the ones
	// that can still be of use.
	maxAsked = 256
	// Silence in mid-frame is as likely a stall as a loss, and repairs make a
	// stall worse. So few packets are asked for, few times.
	tailPackets, tailTries = 3, 2
)

// Timing says how eagerly to ask for repairs.
type Timing struct {
	Retry time.Duration // between requests for one packet
	Tail  time.Duration // of silence in mid-frame, before its end is taken for lost
}

// tail watches for a loss that no later packet has revealed.
type tail struct {
	since units.Instant
	tries int // left
}

func (t *tail) note(newest Packet) {
	if newest.Marker {
		t.tries = 0
	} else if len(newest.Payload) > 0 {
		t.since, t.tries = newest.Arrived, tailTries
	}
}

func (t *tail) due(timing Timing) units.Instant {
	switch t.tries {
	case 0:
		return units.Never
	case tailTries:
		return t.since.Add(timing.Tail)
	}
	return t.since.Add(max(timing.Tail, timing.Retry))
}

// NACKDue returns when AppendNACK will next have something to ask, or Never.
func (b *Buffer) NACKDue(timing Timing) units.Instant {
	due := b.tail.due(timing)
	for _, s := range b.wanted() {
		if s.packet == nil {
			due = min(due, s.asked.Add(timing.Retry))
		}
	}
	return due
}

// AppendNACK appends a NACK to datagram, if one is due.
func (b *Buffer) AppendNACK(datagram []byte, now units.Instant, ssrc uint32, timing Timing) []byte {
	if now < b.NACKDue(timing) {
		return datagram
	}
	var room [maxAsked + tailPackets]uint16
	seqs, wanted, end := room[:0], b.wanted(), b.next+int64(len(b.held()))
	for i := range wanted {
		// Those that are nearly due ride along, which keeps NACKs few.
		if s := &wanted[i]; s.packet == nil && now.Sub(s.asked) >= timing.Retry*3/4 {
			s.asked = now
			seqs = append(seqs, uint16(end-int64(len(wanted)-i)))
		}
	}
	if now >= b.tail.due(timing) {
		b.tail = tail{since: now, tries: b.tail.tries - 1}
		for i := range int64(tailPackets) {
			seqs = append(seqs, uint16(end+i))
		}
	}
	return wire.AppendNACK(datagram, ssrc, seqs)
}

// wanted returns the slots whose holes are worth asking for.
func (b *Buffer) wanted() []slot {
	if b.holes == 0 {
		return nil
	}
	return b.held()[max(0, len(b.held())-maxAsked):]
}
