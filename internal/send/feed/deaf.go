package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

const (
	// Late is the least lateness that a relay takes for its own fault, and tells its feeds of.
	Late = 20 * time.Millisecond
	// A report that waited this long to be read is in doubt.
	unread = 50 * time.Millisecond
	// When all have been Late for so long, that is the relay's habit and no stall.
	habitAfter = time.Second
	// A viewer has found its layer this long after its session opened.
	foundAfter = 20 * time.Second
)

// deafness is a run of reports that were read late.
//
// At first it cannot be told from a stall, which spoils the timing of what was sent.
// If it lasts, it is only a longer way back, and the reports are as good as any.
type deafness struct{ first, last units.Instant }

// read takes a report, and returns whether its timing is in doubt.
func (d *deafness) read(now, arrived units.Instant) (doubtful bool) {
	waited := now.Sub(arrived)
	if waited < Late {
		*d = deafness{}
		return false
	}
	if d.last = now; d.first == 0 {
		d.first = now
	}
	return waited >= unread && !d.habitual()
}

func (d *deafness) habitual() bool { return d.last.Sub(d.first) >= habitAfter }

// Deaf is Delayed for a relay that went on sending, and was late only in reading.
// The link has then had no idle time to make up.
func (f *Feed) Deaf(from, until units.Instant) {
	f.duty.awake = 1
	if !f.deafness.habitual() {
		f.ledger.Doubt(from, until)
	}
	if !f.deafness.habitual() || !f.seeking() {
		f.policy.Interrupt(from, until)
	}
	f.heldUp(from, until)
}

// seeking reports whether the viewer has yet to find its layer. Only that is worth
// a probe on a deaf relay, which would stop it late and repair its losses later.
func (f *Feed) seeking() bool {
	switch f.decision.Why {
	case control.Starting:
		return true
	case control.Link, control.Shared, control.Unsteady:
		return f.deafness.first.Sub(f.Opened) < foundAfter
	}
	return false
}
