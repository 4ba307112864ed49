package playout

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// The first packet of a send has met a queue if it took queuedFirst longer than the quickest.
	// The others also wait behind each other, and have met one after queuedRest.
	queuedFirst, queuedRest = 20 * time.Millisecond, 50 * time.Millisecond
	// The quickest way grows longer by one part in delayCreep of the time that passes, since clocks drift and routes change.
	delayCreep = 200
	// A departure that is older than departureMemory may have wrapped.
	departureMemory = 10 * time.Second
)

// delays tells whether packets that state their departure have met a queue.
type delays struct {
	last     wire.Departure
	expected units.Instant // when the last would have come with no queue
}

// queued takes such a packet.
func (d *delays) queued(arrived units.Instant, left wire.Departure) bool {
	since, limit := left.Since(d.last), queuedFirst
	switch {
	case !d.last.Stated || arrived.Sub(d.expected) > departureMemory:
		d.last, d.expected = left, arrived
		return true // nothing is known to compare it with
	case since == 0:
		limit = queuedRest
	}
	d.last, d.expected = left, min(arrived, d.expected.Add(since+max(since, 0)/delayCreep))
	return arrived.Sub(d.expected) > limit
}

// record notes a packet for the next report. That can wait for a Ping only while the relay has said so of every packet in it,
// and none has been lost or has met a queue.
func (f *feedback) record(arrived units.Instant, p *wire.Packet) {
	gap := f.arrivals.Record(p.TransportSeq, arrived)
	if !p.Departure.Stated || f.delays.queued(arrived, p.Departure) || gap {
		f.urgent = true
	}
}

// AppendReport appends a report of what has come since the last, for a Ping to follow. It appends nothing unless the Session is Quiet.
func (s *Session) AppendReport(now units.Instant, b []byte) []byte {
	if !s.Quiet || !s.feedback.arrivals.Pending() {
		return b
	}
	return s.appendReport(now, b)
}

// owesReport reports whether one must be sent without waiting for a Ping.
func (s *Session) owesReport() bool {
	return s.feedback.arrivals.Pending() && (s.feedback.urgent || !s.Quiet)
}
