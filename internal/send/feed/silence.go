package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// silence is how long reports may be missing before that says anything of the way there.
//
// Where the way back loses them, a few in a row are lost sooner or later. To hold video
// back for that would freeze a picture whose link is empty.
type silence struct {
	gap time.Duration // that a lost report last left
	at  units.Instant
	// queued is how long the last report waited on the way back, if that was long. The next will wait as long.
	queued time.Duration
	grown  int // how often that has grown, since it was last short. After an outage it only shrinks
}

// reported takes a report that came so long after the last. A gap that is overdue
// may be an outage, in which both ways lose everything, and teaches no patience.
func (s *silence) reported(now units.Instant, gap time.Duration, samples []path.Sample) {
	if len(samples) > 0 && samples[0].Skipped > 0 && gap < overdue {
		s.gap, s.at = gap, now
	}
}

func (s *silence) patience(now units.Instant) time.Duration {
	if now.Sub(s.at) > lossMemory {
		return overdue
	}
	return overdue + s.gap
}

// returned takes how much longer than a round trip the newest packet took to be reported, the queue on the way there aside.
func (s *silence) returned(excess time.Duration) {
	if excess <= overdue {
		s.grown = 0
	} else if excess > s.queued {
		s.grown++
	}
	if s.queued = 0; excess > overdue {
		s.queued = min(excess, longestReturn)
	}
}

// filling returns how late the next report may be, if a queue has been growing on the way back. What is unreported has then arrived.
// The viewer must have seen that queue too, and stretched the lease for it.
func (ln *link) filling() time.Duration {
	const leastGrown, unstretched = 3, 1500 * time.Millisecond
	if ln.silence.grown < leastGrown || ln.lease.length <= unstretched || ln.Grace != 0 || ln.lag.habitual() || ln.carrier.ordered() {
		return 0
	}
	return ln.silence.queued + overdue
}

// longestReturn bounds what is sent into a link that stalls just when its way back is full.
const longestReturn = time.Second

// returnWait is that wait, while a keyframe is being sent. To stop halfway through would waste the half that has gone.
func (pc *pacing) returnWait() time.Duration {
	if p := pc.stream.pending(); p != nil && p.Keyframe || pc.stream.keyframeSent > pc.link.Ledger.Acked() {
		return pc.link.silence.queued
	}
	return 0
}
