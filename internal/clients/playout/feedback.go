package playout

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/reorder"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// nackSpacing holds NACKs to about 25 kbps, whatever the loss.
	nackSpacing = 20 * time.Millisecond
	// retryMargin is added to the round trip before a NACK is repeated. The
	// relay also repairs what the reports show lost, so there is no hurry.
	retryMargin = 20 * time.Millisecond
	tailWait    = 100 * time.Millisecond
	// sparingReports is the time between reports on a way back that is full.
	sparingReports = 125 * time.Millisecond
	// The wait between PLIs grows by pliStep for as long as they do not help.
	pliStep, maxPLIWait = 250 * time.Millisecond, time.Second
)

// feedback is what a viewer owes its relay.
type feedback struct {
	ssrc        uint32
	arrivals    wire.Recorder
	reportEvery time.Duration
	reportAt    units.Instant
	urgent      bool // some of the arrivals cannot wait for a Ping
	delays      delays
	nackAt      units.Instant
	pliAt       units.Instant
	plis        int  // since the last frame shown
	missed      bool // a frame, since the last PLI
	datagram    []byte
}

// sendFeedback sends all that is due in one datagram, and returns when more will be.
func (s *Session) sendFeedback(now units.Instant) units.Instant {
	f, timing := &s.feedback, reorder.Timing{Retry: s.RTT() + retryMargin, Tail: tailWait}
	b := f.datagram[:0]
	if now >= f.nackAt {
		if b = s.buffer.AppendNACK(b, now, f.ssrc, timing); len(b) > 0 {
			f.nackAt = now.Add(nackSpacing)
		}
	}
	if s.needsKeyframe() && now >= f.pliAt {
		b = wire.AppendPLI(b, f.ssrc)
		f.plis++
		f.missed, f.pliAt = false, now.Add(s.RTT()+min(time.Duration(f.plis)*pliStep, maxPLIWait))
	}
	if s.owesReport() && now >= f.reportAt {
		b = s.appendReport(now, b)
	}
	if f.datagram = b; len(b) > 0 {
		s.Out.Send(s.Session, b, nil)
	}

	next := max(s.buffer.NACKDue(timing), f.nackAt)
	if s.needsKeyframe() {
		next = min(next, f.pliAt)
	}
	if s.owesReport() {
		next = min(next, max(f.reportAt, now+1))
	}
	return next
}

func (s *Session) appendReport(now units.Instant, b []byte) []byte {
	f := &s.feedback
	b = f.arrivals.Append(b, f.ssrc)
	f.urgent = f.arrivals.Pending() // they did not all fit
	if !f.urgent {
		f.reportAt = now.Add(f.reportEvery)
		if s.Sparing {
			f.reportAt = max(f.reportAt, now.Add(sparingReports))
		}
	}
	return b
}

// needsKeyframe is true only while frames keep coming that cannot be used. A
// relay that sends nothing knows that it must start with a keyframe.
func (s *Session) needsKeyframe() bool {
	return !s.following && s.feedback.missed && !s.buffer.HasEntry()
}
