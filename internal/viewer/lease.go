package viewer

import (
	"time"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// leaseSlack is what a lease allows beyond the round trip and the wait for
	// a report: for queues, lost reports, and a relay that reads them late.
	// journal/lease.md has the trade against the time that a failover takes.
	leaseSlack   = 600 * time.Millisecond
	longestLease = 1500 * time.Millisecond
	// margin covers the two clocks' drift, and a write that was under way.
	margin = 10 * time.Millisecond
)

func leaseFor(rtt time.Duration, reportsPerSecond int) time.Duration {
	const usualReports = 20
	if reportsPerSecond <= 0 {
		reportsPerSecond = usualReports
	}
	return min(leaseSlack+rtt+time.Second/time.Duration(reportsPerSecond), longestLease).Round(time.Millisecond)
}

// lease is the viewer's bound on how long the active relay may go on sending.
// The relay counts from when it sent what the viewer acknowledged. The viewer
// counts from when that arrived, which is later, so it needs no common clock.
type lease struct {
	length time.Duration
	ends   units.Instant
	// revived says that the newest stamp echoed may have restarted a relay
	// that had stopped. Its word that it has stopped may then be out of date.
	revived  bool
	released bool
}

// extend notes something that the viewer will acknowledge.
func (l *lease) extend(now units.Instant) { l.ends = now.Add(l.length + margin) }

// echo notes that the viewer will echo a Pong's stamp.
func (l *lease) echo(now units.Instant, pong control.Pong) {
	l.extend(now)
	l.revived, l.released = pong.Why == control.NoLease || pong.Epoch == control.Standby, false
}

// hear takes a Pong in which the relay may say that it has stopped. After a
// lapse only the echo of a later stamp restarts it, so there is no need to wait.
func (l *lease) hear(pong control.Pong) {
	if pong.Epoch == control.Farewell || pong.Why == control.NoLease && !l.revived {
		l.released = true
	}
}

// over reports whether the relay is sure to have stopped.
func (l *lease) over(now units.Instant) bool { return l.released || now >= l.ends }
