package viewer

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/failover"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

const (
	// leaseSlack is what a lease allows beyond the round trip and the wait for
	// a report: for queues, lost reports, and a relay that reads them late.
	// journal/decisions/failover/lease.md has the trade against the time that a failover takes.
	leaseSlack   = 750 * time.Millisecond
	longestLease = 1500 * time.Millisecond
	// A pledge lasts for a round trip and betweenPongs, and so reaches the next.
	betweenPongs = 330 * time.Millisecond
	// A lease is lengthened when round trips have come within tight of it for tightFor.
	// The answers of a relay that wakes from a pause are as late, but come all at once.
	tight, tightFor = 250 * time.Millisecond, 250 * time.Millisecond
	// margin covers the two clocks' drift, and a write that was under way.
	margin = 10 * time.Millisecond
)

func leaseFor(rtt time.Duration, reportsPerSecond int) time.Duration {
	return min(leaseSlack+rtt+reportInterval(reportsPerSecond), longestLease).Round(time.Millisecond)
}

func reportInterval(reportsPerSecond int) time.Duration {
	const usualReports = 20
	if reportsPerSecond <= 0 {
		reportsPerSecond = usualReports
	}
	return time.Second / time.Duration(reportsPerSecond)
}

// mayLease reports whether enough is known of a line. A delayed picture may come from far away, so it waits for a Ping to be answered.
func (v *Viewer) mayLease(l *failover.Line) bool { return v.lines.Grace == 0 || l.Pong.Echo != 0 }

// leaseOn returns the lease to grant on a line. A delayed picture may come from so far that the longest would lapse before any report renewed it.
func (v *Viewer) leaseOn(l *failover.Line) time.Duration {
	const usuallyFurthest = longestLease - leaseSlack - 50*time.Millisecond
	further := max(l.RTT()-usuallyFurthest, 0)
	if l.Terms.WebSocket {
		further += 2 * l.RTT() // reports stop while TCP mends a loss, which this viewer has time for
	}
	return leaseFor(l.RTT(), v.config.ReportsPerSecond) + min(further, v.lines.Grace, longestLease).Round(time.Millisecond)
}

// refitLease follows a change of grace. As with a stretch, the viewer counts on a shorter lease only when the relay has it.
func (v *Viewer) refitLease(l *failover.Line) {
	length := v.leaseOn(l)
	if v.lease.stretch.usual != 0 {
		v.lease.stretch.usual, length = length, max(length, l.Grant.Lease)
	}
	if length != l.Grant.Lease && v.handover == nil {
		v.lease.resize(max(length, v.lease.length))
		v.regrant(l, length)
	}
}

// lease is the viewer's bound on how long the active relay may go on sending.
// The relay counts from when it sent what the viewer acknowledged. The viewer
// counts from when that arrived, which is later, so it needs no common clock.
type lease struct {
	length  time.Duration
	ends    units.Instant
	tightAt units.Instant // since when round trips have nearly outlasted it, or zero
	// revived says that the newest stamp echoed may have restarted a relay
	// that had stopped. Its word that it has stopped may then be out of date.
	revived  bool
	released bool
	// The relay is asked for pledge, and has given bond for leases that end by pledged.
	pledge  time.Duration
	bond    control.Bond
	pledged units.Instant
	stretch stretch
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
func (l *lease) hear(now units.Instant, pong control.Pong) {
	if asked, ok := pong.Echo.Instant(now); ok && pong.Bond != 0 {
		l.bond, l.pledged = pong.Bond, asked.Add(l.pledge+l.length)
	}
	if pong.Epoch == control.Farewell || pong.Why == control.NoLease && !l.revived {
		l.released = true
	}
}

// lengthen takes a round trip, and reports whether the lease has grown. If the way back has
// filled with other traffic, each renewal comes too late, and only a longer lease will do.
// The bounds move before the relay can hear of it, so they hold whether or not it does.
func (l *lease) lengthen(now units.Instant, rtt time.Duration) bool {
	switch {
	case rtt < l.length-tight:
		l.tightAt = 0
	case l.tightAt == 0:
		l.tightAt = now
	case now.Sub(l.tightAt) >= tightFor && l.length < longestLease:
		l.resize(longestLease)
		return true
	}
	return false
}

// tooShortToRevive takes a round trip. A lease that begins at an echoed Pong must last for two, until the first video is acknowledged.
func (l *lease) tooShortToRevive(rtt time.Duration) bool { return l.length < min(2*rtt, longestLease) }

// resize changes the length. The end is never brought forward: the next renewal does that.
func (l *lease) resize(length time.Duration) {
	more := length - l.length
	l.length, l.ends, l.pledged = length, l.ends.Add(max(more, 0)), l.pledged.Add(more)
}

// over reports whether the relay is sure to have stopped.
func (l *lease) over(now units.Instant) bool { return l.released || now >= l.ends }

// due returns when the relay has been silent for long enough to be left. Under
// a pledge, what is then left of its lease is for the standby to call in.
func (l *lease) due() units.Instant {
	switch {
	case l.released:
		return 0
	case l.ends <= l.pledged:
		return l.ends.Add(-control.Credit)
	}
	return l.ends
}

// remnant is what is left of the leases of relays that the viewer has left.
// The next relay is told, and waits it out.
type remnant struct {
	ends units.Instant
	bond control.Bond // covers the last control.Credit of it
}

func (r *remnant) add(now units.Instant, l lease) {
	switch {
	case l.over(now):
	case now >= r.ends && l.ends <= l.pledged:
		*r = remnant{l.ends, l.bond}
	default:
		*r = remnant{ends: max(r.ends, l.ends)}
	}
}

// tell writes it into an activation.
func (r *remnant) tell(now units.Instant, ping *control.Ping) {
	if ping.Wait, ping.Bond = 0, 0; now < r.ends {
		ping.Wait, ping.Bond = r.ends.Sub(now)+time.Millisecond, r.bond // rounded up
	}
}
