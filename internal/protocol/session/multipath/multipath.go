// Package multipath is what a shell decides for a session with several paths: which are open, which carry
// its feedback and control messages, and when each needs an ICE check. Real sockets and the lab share it.
// Where video goes is for package send to say.
package multipath

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// A metered path carries messages once the others have gone unanswered for meteredAfter,
	// and for meteredFor after it has carried video.
	meteredAfter, meteredFor = 150 * time.Millisecond, time.Second
	// consentEvery keeps consent fresh, and a NAT's binding alive.
	consentEvery = 2500 * time.Millisecond
	// A path that is unanswered for silentAfter is checked that often. Its address may have changed, which only a check can tell the relay.
	silentAfter = 300 * time.Millisecond
	// DeadAfter is how long a path goes unanswered before it is said to be dead. It is then checked that often.
	DeadAfter = time.Second
)

// Table is one end's record of a session's paths. The zero Table has none open.
type Table struct {
	open, metered session.PathSet
	silent        session.PathSet                 // as of the last message
	unanswered    [session.MaxPaths]units.Instant // the first sending since anything was heard; zero if there was none
	checked       [session.MaxPaths]units.Instant
	rescued       units.Instant // when a metered path last carried video
}

// Proved opens a path, on which a check has been answered.
func (t *Table) Proved(p session.Path, metered bool) {
	if t.open = t.open.With(p); metered {
		t.metered = t.metered.With(p)
	}
	t.Heard(p)
}

// Open is that of session.Paths.
func (t *Table) Open() (open, metered, silent session.PathSet) { return t.open, t.metered, t.silent }

// Heard notes any datagram from the far end, even a second copy.
func (t *Table) Heard(p session.Path) {
	t.unanswered[p], t.silent = 0, t.silent&^session.PathSet(0).With(p)
}

// Carried notes RTP that was sent or received.
func (t *Table) Carried(now units.Instant, p session.Path) {
	if t.metered.Has(p) {
		t.rescued = now
	}
}

// Message returns the paths on which to send one now.
func (t *Table) Message(now units.Instant) session.PathSet {
	for p := range session.Path(session.MaxPaths) {
		if t.Silence(now, p) >= meteredAfter {
			t.silent = t.silent.With(p)
		}
	}
	on := t.open &^ t.metered
	if on&^t.silent == 0 || t.rescued != 0 && now.Sub(t.rescued) < meteredFor {
		on = t.open
	}
	for p := range session.Path(session.MaxPaths) {
		if on.Has(p) {
			t.sent(now, p)
		}
	}
	return on
}

// Silence returns for how long a path has gone unanswered.
func (t *Table) Silence(now units.Instant, p session.Path) time.Duration {
	if t.unanswered[p] == 0 {
		return 0
	}
	return now.Sub(t.unanswered[p])
}

// CheckDue returns when the end that dialled should next check a path, open or not.
func (t *Table) CheckDue(p session.Path) units.Instant {
	switch since, checked := t.unanswered[p], t.checked[p]; {
	case checked == 0:
		return 0
	case since == 0 && t.open.Has(p):
		return checked.Add(consentEvery)
	case since != 0 && checked.Sub(since) > DeadAfter:
		return checked.Add(DeadAfter)
	default:
		return max(since, checked).Add(silentAfter)
	}
}

// Checked notes that it has.
func (t *Table) Checked(now units.Instant, p session.Path) {
	t.checked[p] = now
	t.sent(now, p)
}

func (t *Table) sent(now units.Instant, p session.Path) {
	if t.unanswered[p] == 0 {
		t.unanswered[p] = now
	}
}
