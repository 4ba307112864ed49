package outbox

import "github.com/steadycast/steadycast/internal/base/units"

// Writer adds datagrams of one session that were decided together. It finds their lane and train once.
// The session's Route must not change while it is in use.
type Writer struct {
	outbox *Outbox
	stream *Stream
	now    units.Instant
	// Where the last datagram went. The place is good only while the batch holds nothing newer.
	lane   *lane
	serial uint64
	next   int
	run    *run
}

// To returns a Writer for a session.
func (o *Outbox) To(now units.Instant, s *Stream) Writer {
	return Writer{outbox: o, stream: s, now: now}
}

// Add takes a copy of a datagram, in two parts.
func (w *Writer) Add(head, body []byte) {
	s := w.stream
	if !w.placed() {
		w.lane, w.run = w.outbox.laneFor(w.now, s), nil
	}
	b := w.lane.filling
	index, size := int32(len(b.packets)), len(head)+len(body)+s.Sealer.Trailer(head)
	b.keep(head, body, size, false)
	if w.run != nil && w.run.takes(size) {
		b.lengthen(w.run, index, size)
	} else {
		w.run = b.extend(s, index, size)
		w.run.departures, w.run.decided = &s.departures, w.now
	}
	w.serial, w.next = b.serial, len(b.packets)
	if b.full() {
		w.outbox.handOver(w.lane)
	}
}

// placed reports whether the last datagram is still the newest of a batch that is being filled.
func (w *Writer) placed() bool {
	if w.lane == nil || w.lane.filling == nil {
		return false
	}
	return w.lane.filling.serial == w.serial && len(w.lane.filling.packets) == w.next
}
