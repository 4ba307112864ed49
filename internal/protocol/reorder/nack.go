package reorder

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// maxAsked bounds one NACK. After an outage the newest holes are the ones
	// that can still be of use.
	maxAsked = 256
	// Silence in mid-frame is as likely a stall as a loss, and repairs make a
	// stall worse. So few packets are asked for, few times.
	tailPackets, tailTries = 3, 2
	// widestWindow bounds what the wait for an overtaken packet takes from the time for its repair.
	widestWindow = 60 * time.Millisecond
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

// window is how long a hole is left to fill by itself, on a path that reorders. As in
// RACK (RFC 8985 §3.3.2) it is zero until one has, and it closes again by 1 ms a second.
type window struct {
	width time.Duration
	at    units.Instant
	retry time.Duration
}

// filled takes a hole whose packet came after all. Where there is no repair stream, one
// that comes a round trip after it was asked for is a repair, and was not overtaken.
func (w *window) filled(hole *slot, arrived units.Instant) {
	if hole.asked == 0 || arrived.Sub(hole.asked) < w.retry/3 {
		w.width, w.at = min(max(w.widthAt(arrived), arrived.Sub(hole.noticed)*5/4), widestWindow), arrived
	}
}

func (w *window) widthAt(t units.Instant) time.Duration {
	return max(0, w.width-max(0, t.Sub(w.at))/1000)
}

// closes returns when a hole may first be asked for.
func (w *window) closes(hole *slot) units.Instant { return hole.noticed.Add(w.widthAt(hole.noticed)) }

// NACKDue returns when AppendNACK will next have something to ask, or Never.
func (b *Buffer) NACKDue(timing Timing) units.Instant {
	due := b.tail.due(timing)
	for _, s := range b.wanted() {
		if s.packet == nil {
			due = min(due, max(s.asked.Add(timing.Retry), b.window.closes(&s)))
		}
	}
	return due
}

// AppendNACK appends a NACK to datagram, if one is due.
func (b *Buffer) AppendNACK(datagram []byte, now units.Instant, ssrc uint32, timing Timing) []byte {
	if now < b.NACKDue(timing) {
		return datagram
	}
	b.window.retry = timing.Retry
	var room [maxAsked + tailPackets]uint16
	seqs, wanted, end := room[:0], b.wanted(), b.next+int64(len(b.held()))
	for i := range wanted {
		// Those that are nearly due ride along, which keeps NACKs few.
		if s := &wanted[i]; s.packet == nil && now.Sub(s.asked) >= timing.Retry*3/4 && now >= b.window.closes(s) {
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
