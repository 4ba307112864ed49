package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// A link is calm once it has lost nothing, and had no queue of calmQueue, for calmAfter.
	calmQueue, calmAfter = 60 * time.Millisecond, time.Second
	// A far viewer's frames have little time to spare, and its reports are late as it is.
	farthestQuiet = 150 * time.Millisecond
	// The viewer is asked to be quiet until its link has not been calm for askFor. Each change costs an epoch.
	askFor = 10 * time.Second
	// longestQuiet bounds what a viewer's word can add to the feed's patience.
	longestQuiet = 250 * time.Millisecond
)

// quiet is how a busy relay has a calm viewer report less often.
//
// Its Pongs ask, and the viewer's Pings grant that with a longer lease. The feed then chooses frame by frame. A packet
// that states its departure may be reported with the next Ping. Any other is reported as soon as ever, and so is one that
// shows the viewer a loss or a queue. So the two ends need agree on no state. See journal/decisions/speed/quiet-viewers.md.
type quiet struct {
	granted  time.Duration // by the epoch in force
	troubled units.Instant // when a report last told of a loss or a queue
	calmAt   units.Instant // when a frame last left on a calm link
	putOff   units.Instant // when the newest packet left whose report may wait; zero if none may
}

// reported takes a report's samples, once the gauge has.
func (q *quiet) reported(now units.Instant, samples []path.Sample) {
	for i := range samples {
		if s := &samples[i]; !s.Doubtful && s.Train == 0 && (s.Lost || s.Queue > calmQueue) {
			q.troubled = now
		}
	}
}

// pingedQuietly takes a Ping. A quiet viewer sends with each a report of all that it has, so what is
// still unreported a round trip after it left has not come, or that report was lost. It is waited for as usual.
func (ln *link) pingedQuietly(arrived units.Instant, ping control.Ping) {
	q := &ln.quiet
	if ping.Epoch == ln.lease.epoch {
		q.granted = min(ping.Quiet, longestQuiet)
	}
	_, since := ln.Ledger.InFlight()
	if q.putOff != 0 && since != units.Never && arrived.Sub(since) > ln.Gauge.RTT+calmQueue+Late && !ln.lag.recent(arrived) {
		q.putOff, q.troubled = 0, arrived
	}
}

// withheld returns how much later than usual the next report may be.
func (ln *link) withheld() time.Duration {
	if ln.quiet.putOff == 0 {
		return 0
	}
	_, since := ln.Ledger.InFlight()
	return min(max(ln.quiet.putOff.Sub(min(since, ln.quiet.putOff+1)), 0), ln.quiet.granted)
}

// asksForQuiet returns a Pong's Quiet.
func (ln *link) asksForQuiet(now units.Instant) bool {
	return ln.quiet.calmAt != 0 && now.Sub(ln.quiet.calmAt) < askFor
}

// departure returns what a frame that leaves now is to state.
func (tr *track) departure(now units.Instant) wire.Departure {
	q := &tr.link.quiet
	if !tr.link.Trains.Quiet() || !tr.calm(now) {
		return wire.Departure{}
	}
	q.calmAt = now
	if q.granted == 0 {
		return wire.Departure{}
	}
	q.putOff = now
	return wire.DepartureAt(now)
}

// calm reports whether the feed waits for no news of the link. The relay's own lateness has no
// part in that: a relay that falls behind must not draw more reports.
func (tr *track) calm(now units.Instant) bool {
	ln := tr.link
	switch {
	case !ln.Steered, !ln.hasRTX(): // without a repair stream, a packet must be repeated byte for byte
	case ln.carrier.lingers(), ln.Several():
	case ln.Gauge.RTT > farthestQuiet, ln.Grace != 0, ln.wayBack != nil:
	case now.Sub(ln.quiet.troubled) < calmAfter, tr.protection.share != 0, tr.outlook.inDoubt(now):
	case ln.Pacer.Train().ID != 0, !tr.plan.decision.Steady, tr.stream.switching(), !tr.opening.over():
	default:
		return true
	}
	return false
}
