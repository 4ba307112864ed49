package age

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/backlog"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// DatedWithin is how soon a server must answer for the time that it gives to be of use.
const DatedWithin = 250 * time.Millisecond

const (
	// No camera starts up within restart, so its wall clock ran on across a shorter gap.
	restart = 20 * time.Second
	// stall is the least that a source has fallen behind if that alone ended its connection.
	stall = 2500 * time.Millisecond
	// sloppy is how far two connections' reports may differ for no reason.
	sloppy = 2 * backlog.Noise
	// coarse is how far two of a server's answers may differ on its clock, which they give in whole seconds.
	coarse = time.Second + DatedWithin
	// Two crystals drift apart by at most one part in quartz.
	quartz = 5000
)

// wall compares connections whose timestamps each start anew, by the wall clock in
// their reports. That clock need not be right. It need only run on.
type wall struct {
	known, useless bool
	// How long after its wall clock's time a picture with no backlog comes: by
	// the last report, and by the last one from a source that was not behind.
	lag, lagOnTime time.Duration
	// How slow the clock of the source's server is: by its last answer, and as of the last report.
	server, serverThen serverClock
	// hearsay is the part of the backlog that only a clock that may have been restarted has shown.
	hearsay time.Duration

	// Until a new connection's first report: the backlog before it, and the gap.
	awaited   bool
	owed, gap time.Duration
}

type serverClock struct {
	known bool
	slow  time.Duration
}

// Dated takes how slow the clock of the source's server is, by an answer on this connection. It comes before Compare.
func (m *Meter) Dated(slow time.Duration) { m.clock.wall.server = serverClock{true, slow} }

// byServer returns how much older pictures have become by their server's own clock, which
// tells a backlog from a clock that was set back. It returns false unless the reports go by that clock.
func (w *wall) byServer(lag time.Duration) (grown time.Duration, ok bool) {
	was, is := w.lag-w.serverThen.slow, lag-w.server.slow
	// A date by which pictures come before they are taken is from a cache, or another clock.
	ahead := was < -coarse && was > -absurd && is >= was-coarse // unless the reports ran as far ahead of it before
	return is - was, w.server.known && w.serverThen.known && (was.Abs() <= coarse && is >= -coarse || ahead)
}

// keptRight reports whether the source's clock agreed with ours, and so would not be set wrong by a restart.
func (w *wall) keptRight() bool { return w.lagOnTime.Abs() <= media.Deadline }

// putRight reports whether a clock by which pictures came before they were taken now agrees with ours, as it does once NTP has set it.
func (w *wall) putRight(lag time.Duration) bool {
	return w.lagOnTime < -media.Deadline && lag >= -sloppy && lag-w.owed <= media.Deadline/2
}

func (w *wall) compares() bool { return w.known && !w.useless }

func (w *wall) startAnew(standing, gap time.Duration) {
	if w.compares() {
		w.awaited, w.gap = true, w.gap+gap
		if standing > backlog.Noise {
			w.owed += standing
		}
	}
}

// carryOn leaves the comparison to the timestamps.
func (w *wall) carryOn() { w.awaited, w.owed, w.gap = false, 0, 0 }

// behind returns the backlog with which a new connection began, given its lag.
func (w *wall) behind(lag time.Duration) time.Duration {
	grown := lag - w.lag
	if w.gap >= restart { // a server that stamps its reports as it forwards would otherwise owe for ever
		grown = lag - w.lagOnTime
	}
	older, dated := w.byServer(lag)
	switch wasSet := grown > w.owed+w.gap+time.Second || grown < -stall; {
	case wasSet && w.gap < restart: // it starts anew with the connection, and so proves nothing
		w.useless = true
		return w.owed
	case wasSet, grown <= sloppy:
		return 0
	case dated && older <= w.owed+coarse: // whatever more it has grown by, the server's clock was set back by
	case !dated && w.putRight(lag):
	case grown >= stall && w.gap < restart:
		return grown
	case grown >= stall+w.gap/quartz && (dated || w.keptRight()):
		w.hearsay += max(0, grown-w.owed)
		return grown
	}
	return min(grown, w.owed)
}

// Compare takes what the source's wall clock, right or wrong, read when the last picture
// was taken. It is of use once the source is Steady, and comes before Report.
func (m *Meter) Compare(taken time.Time) {
	c, w := &m.clock, &m.clock.wall
	if m.Synchronised { // each connection's reports then say all
		return
	}
	lag := c.arrived.Sub(taken) - c.backlog
	if w.awaited {
		behind := w.behind(lag)
		c.Owe(behind)
		m.taken = m.taken.Add(w.owed - behind)
		c.backlog, lag = c.backlog+behind, lag-behind
		w.carryOn()
	} else if ahead := w.lag - lag; ahead > time.Second && w.hearsay > 0 { // it had started up with an old time, and NTP has put it right
		repaid := min(ahead, w.hearsay)
		c.Owe(-repaid)
		m.taken = m.taken.Add(repaid)
		c.backlog, lag, w.hearsay = max(0, c.backlog-repaid), lag+repaid, w.hearsay-repaid
	}
	w.hearsay, w.serverThen = min(w.hearsay, c.backlog), w.server
	if w.lag = lag; !w.known || max(c.Standing(), c.backlog) <= backlog.Noise { // a new backlog takes a second to stand
		w.known, w.lagOnTime = true, lag
	}
}
