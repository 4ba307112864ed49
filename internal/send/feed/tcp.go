package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// unsentRetry is how often a feed that waits for the kernel looks again.
	unsentRetry = 2 * time.Millisecond
	// maxBacklog is how much a feed lets wait for TCP's congestion window. That much shows
	// in the reports as a queue, as on any full link, and keeps the window in use, so
	// that it grows. The rest waits in the feed, where late frames are dropped.
	maxBacklog = 50 * time.Millisecond
	// Any burst leaves up to burstBacklog waiting. More means that the window is too small.
	burstBacklog = 20 * time.Millisecond
	// paddingBacklog outlasts unsentRetry, so padding that waits for the window keeps it full.
	paddingBacklog = 3 * time.Millisecond
	// resetSlack is how long a shell may take to end a connection.
	resetSlack = 5 * time.Millisecond
)

// TCP is a shell that may carry a session over TCP, where the kernel goes on
// sending what it was given however long ago.
type TCP interface {
	// OverTCP reports whether a session is carried so just now.
	OverTCP(id session.ID) bool
	// Unsent reports whether some of what a session was sent has yet to leave for the first time.
	// On a connection that has lost packets, so does what may have to leave again. To wait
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

// overTCP is a reason to pledge nothing. A pledge is to stop within a quarter of a
// second, which on TCP would break the connection at every retransmission timeout.
func (f *Feed) overTCP() bool { return f.TCP != nil && f.TCP.OverTCP(f.Session) }

// noteCarrier tells the gauge how to read the report in hand.
func (f *Feed) noteCarrier(now units.Instant) {
	const drains = 3 * time.Second // what a higher layer has left in a fallen link and in the kernel
	if l := max(f.stream.layer, f.decision.Layer); l > media.Base {
		f.aloft, f.aloftRate = now, f.view.Ladder[l].Rate
	}
	f.gauge.Ordered, f.gauge.Sheddable = f.overTCP(), f.aloft != 0 && now.Sub(f.aloft) < drains
	if f.gauge.Ordered {
		f.readConnection(now)
		f.gauge.Resent = f.connection.Resent
	}
}

// growth returns how much queue the feed may add. On a link that has fallen under the layer, CoDel answers a standing
// queue by dropping TCP's repairs too. Nothing is then delivered until the connection has to be reset.
func (f *Feed) growth() time.Duration {
	const fallen = 30 * time.Millisecond
	if g := &f.gauge; g.Ordered && g.Sheddable && !g.ByChance() && g.Busy.Rate() < f.aloftRate {
		return fallen
	}
	return maxGrowth
}

func (f *Feed) unsent() bool { return f.TCP != nil && f.TCP.Unsent(f.Session) }

// windowOpens returns when TCP will take more, if it will not now. Reports would tell of a
// shrunken window a round trip later, and by then the queue would outlast the deadline.
func (f *Feed) windowOpens(now units.Instant) units.Instant {
	if f.TCP == nil {
		return now
	}
	allowed := f.allowedBacklog(now)
	if excess := f.TCP.Backlog(f.Session) - allowed; excess > 0 {
		if allowed < burstBacklog { // no packet will be sent behind enough to say so
			f.gauge.Withheld = now
		}
		return now.Add(max(excess/2, unsentRetry))
	}
	return now
}

// windowIsFull reports whether a probe's padding must wait for TCP.
func (f *Feed) windowIsFull() bool {
	return f.TCP != nil && f.pacer.Train().Clocked && f.TCP.Backlog(f.Session) > paddingBacklog
}

// excuseWindow keeps a packet's wait for TCP's window from being held against the link.
// A probe that is clocked by the window never waits for long, so there any wait counts.
func (f *Feed) excuseWindow(now units.Instant) {
	usual := burstBacklog
	if f.pacer.Train().Clocked {
		usual = 0
	}
	if f.TCP != nil && f.TCP.Backlog(f.Session) > usual {
		f.gauge.Withheld = now
	}
}

// tellExpiry passes each renewal of the lease on to the shell. A feed that gives its lease up, or
// hands over, is taken at its word, so from then on its kernel may send nothing again either.
func (f *Feed) tellExpiry() {
	ends := f.leaseEnds()
	if f.lease.lapsed {
		ends = min(ends, f.lease.lapsedAt)
	}
	if f.seam.flushed != 0 {
		ends = min(ends, f.seam.flushed)
	}
	if f.TCP != nil && f.Steered && ends != f.lease.told {
		f.lease.told = ends
		f.TCP.Expire(f.Session, ends, f.lease.length, f.gauge.RTT)
	}
}

// tellDeadline tells the shell when a frame will be too old to leave. That matters most to a
// plain player, which would show it.
func (f *Feed) tellDeadline(p *media.Packet) {
	if p.First && f.TCP != nil {
		f.TCP.Perish(f.Session, p.Timestamp+f.timeline.offset, p.Captured.Add(media.Deadline-resetSlack))
	}
}
