package source

import (
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/protocol/backlog"
)

// UnseenDelay is allowed for a queue that a connection has had from its start, which its timestamps do not show.
const UnseenDelay = 3 * time.Second

// Filming follows when one connection's units would have come but for a backlog.
type Filming struct {
	clock       backlog.Clock
	began, Last time.Time     // when its first unit came, and its last
	baseline    time.Duration // when it was last on time. The clock puts some of a long backlog down to drift
	late        time.Duration // the last unit
	// When that was filmed, and its times by the source's two clocks.
	filmed, reported time.Time
	stamp            time.Duration
	// The least and the last time from a unit's report to its arrival.
	leastLag, lag time.Duration
	owed          time.Duration // the backlog that it began with, as far as is known
}

// Of takes the next unit.
func (f *Filming) Of(u ingest.Unit) time.Time {
	if f.Last = u.Arrived; f.began.IsZero() {
		f.began = u.Arrived
	}
	late := f.clock.Observe(u.Arrived.Sub(f.began), u.DTS)
	if late <= backlog.Noise {
		f.baseline = f.clock.Baseline()
	}
	f.late = late + max(0, f.clock.Baseline()-f.baseline)
	if !u.Reported.IsZero() {
		if f.lag = u.Arrived.Sub(u.Reported); f.reported.IsZero() || f.lag < f.leastLag {
			f.leastLag = f.lag
		}
	}
	f.filmed, f.stamp, f.reported = u.Arrived.Add(-u.Held-f.late), u.DTS, u.Reported
	return f.filmed
}

// inherit compares the last unit with that of a late connection to the same source. The
// backlog may be upstream of both, which shows if their reports or their timestamps are of one clock.
func (f *Filming) inherit(old Filming) {
	const slack = time.Second
	since := f.stamp - old.stamp
	if !old.reported.IsZero() && old.lag-old.leastLag+old.owed < old.late/2 { // it was not late: its timestamps stood still through a pause
		return
	}
	if !f.reported.IsZero() && !old.reported.IsZero() {
		since = f.reported.Sub(old.reported)
	}
	if owed := f.filmed.Sub(old.filmed.Add(since)); f.owed == 0 && old.late > backlog.Noise && owed > old.late/2 && owed < old.late+slack {
		f.clock.Owe(owed)
		f.owed, f.late, f.baseline, f.filmed = owed, f.late+owed, f.baseline-owed, f.filmed.Add(-owed)
	}
}
