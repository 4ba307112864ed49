package feed

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send"
)

const (
	// For stallMemory after the relay was held up, it is expected to be again, and
	// what is unreported may only be unread.
	stallMemory = time.Second
	// Late is the least lateness that a relay takes for its own fault, and tells its feeds of.
	Late = 20 * time.Millisecond
	// Unread is the wait to be read from which a report is in doubt.
	Unread = 50 * time.Millisecond
	// When all have been Late for so long, that is the relay's habit and no stall.
	habitAfter = time.Second
	// A viewer has found its layer this long after its session opened.
	foundAfter = 20 * time.Second
)

// lag is the record of the relay's own lateness, for which neither the link nor a layer is to be blamed.
type lag struct {
	woke  units.Instant // when it was last held up, in sending or in reading
	awake float64       // the share of the time that it ran, up to its last stall
	slept time.Duration // in that stall

	// A run of reports that were read late cannot at first be told from a stall, which spoils the timing
	// of what was sent. If it lasts, it is only a longer way back, and the reports are as good as any.
	firstLate, lastLate units.Instant
}

// recent reports whether the relay was held up so lately that what goes wrong now may be its doing.
func (l *lag) recent(now units.Instant) bool { return now.Sub(l.woke) < stallMemory }

// stalled notes that the relay did not run between from and until.
func (l *lag) stalled(from, until units.Instant) {
	if from > l.woke {
		l.awake = max(0.5, float64(from.Sub(l.woke))/float64(until.Sub(l.woke)))
	}
	l.slept = until.Sub(from)
}

// duty returns the share of the time that the relay runs. It must send that much faster while it does, so that
// the link has work for the rest. If the stalls have ended, what made up for them would overflow a short queue.
func (l *lag) duty(now units.Instant) float64 {
	ran := now.Sub(l.woke)
	return max(l.awake, float64(ran)/float64(max(ran+l.slept, 1)))
}

// read takes a report, and returns whether its timing is in doubt.
func (l *lag) read(now, arrived units.Instant) (doubtful bool) {
	waited := now.Sub(arrived)
	if waited < Late {
		l.firstLate, l.lastLate = 0, 0
		return false
	}
	l.firstLate, l.lastLate = cmp.Or(l.firstLate, now), now
	return waited >= Unread && !l.habitual()
}

// habitual reports whether reports have been read late for too long for a stall to explain.
func (l *lag) habitual() bool { return l.lastLate.Sub(l.firstLate) >= habitAfter }

// Lateness is a shell's account of its own delay.
type Lateness = send.Lateness

// discountLateness takes the relay's own share out of the delays. A probe fails on a
// rise of two milliseconds, and at six the pacer gives up its clumps, which adds to the load.
func (ln *link) discountLateness(samples []path.Sample) {
	ln.Lateness.Discount(ln.Session, samples)
}

// Doubt says that what was sent between from and until may have left a little late.
// That happens all the time on a busy machine, and costs a probe only a few of its samples.
func (f *Feed) Doubt(from, until units.Instant) { f.link.Ledger.Doubt(from, until) }

// Delayed says that the relay was held up between from and until: the timing
// of that span is not the link's doing, and probes can wait.
func (f *Feed) Delayed(from, until units.Instant) {
	f.link.lag.stalled(from, until)
	f.link.Ledger.Doubt(from, until)
	f.link.policy.Stalled(from, until)
	f.heldUp(from, until)
}

func (f *Feed) heldUp(from, until units.Instant) {
	f.link.Gauge.Tide.Ignore(until.Add(stallMemory))
	if from > f.link.Gauge.Reported && f.link.LastSent > from { // it goes on sending, but has stopped reading
		f.track.protection.waits(media.Deadline)
	}
	f.link.lag.woke, f.plan.decision.Next = until, 0
}

// Deaf is Delayed for a relay that went on sending, and was late only in reading.
// The link has then had no idle time to make up.
func (f *Feed) Deaf(from, until units.Instant) {
	f.link.lag.awake = 1
	if !f.link.lag.habitual() {
		f.link.Ledger.Doubt(from, until)
	}
	if !f.link.lag.habitual() || !f.chooser.seeking() {
		f.link.policy.Interrupt(from, until)
	}
	f.heldUp(from, until)
}

// seeking reports whether the viewer has yet to find its layer. Only that is worth
// a probe on a deaf relay, which would stop it late and repair its losses later.
func (ch *chooser) seeking() bool {
	switch ch.plan.decision.Why {
	case control.Starting, control.Link, control.Shared, control.MaybeShared, control.Unsteady:
		return ch.plan.decision.Climbing || ch.link.lag.firstLate.Sub(ch.link.Opened) < foundAfter
	}
	return false
}
