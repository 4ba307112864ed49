package share

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
)

const (
	// A relay that is held up for leastStall leaves a gap in a ramp and then a burst, and misleads every member's reading.
	leastStall = 40 * time.Millisecond
	// Members whose share is settled sit out the ramps meanwhile, but not for ever.
	longestLag = time.Minute
)

// lag is a stretch of time in which a relay has stalled at least once in each Period.
type lag struct {
	since, last units.Instant
	calm        units.Instant // when the link last kept up
}

func (l *lag) note(now units.Instant) {
	if now.Sub(l.last) > ramp.Period {
		l.since = now
	}
	l.last = now
}

func (l *lag) holds(now units.Instant) bool {
	return l.last != 0 && now.Sub(l.last) < ramp.Period/2 && now.Sub(l.since) < longestLag
}

// Stalled says that the member's relay was held up for a span.
func (m *Member) Stalled(from, until units.Instant) {
	if until.Sub(from) >= leastStall {
		m.lag.note(until)
		m.delays = delayHistory{} // the backlog delays all of the relay's viewers alike
	}
}

// sitsOut reports whether ramps could now only unsettle the member.
func (m *Member) sitsOut(now units.Instant) bool {
	return m.verified && m.proven() && m.level.N > 0 && (m.lag.holds(now) || m.group.total.Lagging)
}

// excuses reports whether congestion may still be a relay's backlog. All its viewers
// catch up at once, which fills their link for a moment.
func (m *Member) excuses(now units.Instant, in *Input) bool {
	if !in.Congested || in.Gauge.Busy.Rate() >= m.needs[m.layer].Wire { // a link that serves the layer's rate has not fallen
		m.lag.calm = now
	}
	return m.allotted() && (m.lag.holds(now) || m.group.total.Lagging) && now.Sub(m.lag.calm) < drainTime
}

// misled reports whether queues of the sender's own making could pass for neighbours: the bursts of
// a relay that lags, or the wait for TCP's window. A newcomer must look for neighbours all the same.
func (m *Member) misled(now units.Instant, g *path.Gauge) bool {
	return m.lag.holds(now) && (m.ramps >= newcomer || m.sharing.resumed) || g.Withheld != 0
}
