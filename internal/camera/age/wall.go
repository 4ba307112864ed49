package age

import (
	"time"

	"github.com/steadycast/steadycast/internal/backlog"
)

const (
	// No camera starts up within restart, so its wall clock ran on across a shorter gap.
	restart = 20 * time.Second
	// stall is the least that a source has fallen behind if that alone ended its connection.
	stall = 2500 * time.Millisecond
	// sloppy is how far two connections' reports may differ for no reason.
	sloppy = 2 * backlog.Noise
)

// wall compares connections whose timestamps each start anew, by the wall clock in
// their reports. That clock need not be right. It need only run on.
type wall struct {
	known, useless bool
	// How long after its wall clock's time a picture with no backlog comes: by
	// the last report, and by the last one from a source that was not behind.
	lag, lagOnTime time.Duration

	// Until a new connection's first report: the backlog before it, and the gap.
	awaited   bool
	owed, gap time.Duration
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
	switch wasSet := grown > w.owed+w.gap+time.Second || grown < -stall; {
	case wasSet && w.gap < restart: // it starts anew with the connection, and so proves nothing
		w.useless = true
		return w.owed
	case wasSet, grown <= sloppy:
		return 0
	case grown >= stall && w.gap < restart:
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
	}
	if w.lag = lag; !w.known || max(c.Standing(), c.backlog) <= backlog.Noise { // a new backlog takes a second to stand
		w.known, w.lagOnTime = true, lag
	}
}
