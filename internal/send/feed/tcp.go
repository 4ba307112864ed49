package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// resetSlack is how long a shell may take to end a connection.
const resetSlack = 5 * time.Millisecond

// TCP is a shell that may carry a session over TCP, where the kernel goes on
// sending what it was given however long ago. One that takes subflows is a session.SubflowSender too,
// and Unsent, Expire and Perish then cover all of a session's connections.
type TCP interface {
	// OverTCP reports whether a session is carried so just now.
	OverTCP(id session.ID) bool
	// Unsent reports whether some of what a session was sent has yet to leave for the first time.
	// On a first connection that has lost packets, so does what may have to leave again. To wait
	// for that on all would add a round trip to each handover, and make a freeze of it.
	Unsent(id session.ID) bool
	// Backlog returns how long a packet that was sent now would wait for the congestion window.
	Backlog(id session.ID) time.Duration
	// Connection describes a session's connection just now.
	Connection(id session.ID) session.Connection
	// Expire says when a session's lease ends unless it is renewed, and how long it
	// is. None of its RTP may leave after that, even if the session must break.
	// The round trip is the viewer's, which a connection that ends at a proxy does not know.
	Expire(id session.ID, at units.Instant, lease, roundTrip time.Duration)
	// Perish says when a frame that is about to be sent must have left, and so when those
	// around it must. None may leave for the first time after that, even if the session must break.
	Perish(id session.ID, frame media.Timestamp, due units.Instant)
}

// tellExpiry passes each renewal of the lease on to the shell. A feed that gives its lease up, or
// hands over, is taken at its word, so from then on its kernel may send nothing again either.
func (tr *track) tellExpiry() {
	ends := tr.link.leaseEnds()
	if tr.link.lease.lapsed {
		ends = min(ends, tr.link.lease.lapsedAt)
	}
	if tr.seam.flushed != 0 {
		ends = min(ends, tr.seam.flushed)
	}
	if tr.link.TCP != nil && tr.link.Steered && ends != tr.link.lease.told {
		tr.link.lease.told = ends
		tr.link.TCP.Expire(tr.link.Session, ends, tr.link.lease.length, tr.link.Gauge.RTT)
	}
}

// tellDeadline tells the shell when a frame will be too old to leave. That matters most to a
// plain player, which would show it.
func (tr *track) tellDeadline(p *media.Packet) {
	if p.First && tr.link.TCP != nil {
		tr.link.TCP.Perish(tr.link.Session, p.Timestamp+tr.timeline.offset, p.Captured.Add(tr.link.deadline()-resetSlack))
	}
}
