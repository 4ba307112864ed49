package bwe

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
)

const (
	// A relay that was held up within lagMemory is expected to be again.
	lagMemory = 1500 * time.Millisecond
	// longestLag bounds how long questions about a link are put off for that.
	longestLag = time.Minute
	// A report that is still unread shows itself within unreadFor.
	unreadFor = 100 * time.Millisecond
	// A relay that is deaf at least once in deafMemory may spoil every ramp that all take part in.
	deafMemory = 2 * ramp.Period
)

// lag is the relay's own lateness, as it bears on one viewer.
//
// It leaves frames no time to wait behind a probe, and the bursts by which it catches up
// blur what a probe reads. So while a relay lags only congestion takes a layer away, and
// the layer's own edge is not probed.
type lag struct {
	since, last          units.Instant // of a stretch in which it was held up again and again
	deafSince, deafUntil units.Instant // of one in which it kept leaving reports unread
}

func (l *lag) note(now units.Instant) {
	if now.Sub(l.last) > 2*lagMemory {
		l.since = now
	}
	l.last = now
}

func (l *lag) holds(now units.Instant) bool {
	return l.last != 0 && now.Sub(l.last) < lagMemory && now.Sub(l.since) < longestLag
}

func (l *lag) noteDeaf(now units.Instant) {
	if l.deafUntil == 0 || now.Sub(l.deafUntil) > deafMemory {
		l.deafSince = now
	}
	l.deafUntil = now.Add(unreadFor)
}

// deaf reports whether padding must stop, since nothing would tell of the harm that it did.
//
// A lone viewer asks again in a moment. A crowd can climb only by a ramp, which takes seconds,
// and a busy host may never read on time for so long. So a crowd gives up one ramp, and no more.
func (p *Policy) deaf(now units.Instant) bool {
	habitual := now.Sub(p.lag.deafSince) > ramp.Period
	return now < p.lag.deafUntil && !(p.share.Crowded && habitual)
}

// Stalled says that the relay did not run for a span. A cluster goes on afterwards, since a
// relay that stalls often could otherwise never send enough to empty a policer's bucket.
func (p *Policy) Stalled(from, until units.Instant) {
	p.lag.note(until)
	p.member.Stalled(from, until)
}

// Interrupt says that what was sent in a span cannot be timed, or its reports are unread.
func (p *Policy) Interrupt(from, until units.Instant) {
	if p.Estimator.Interrupt(until); from < until {
		p.Stalled(from, until)
		p.lag.noteDeaf(until)
	}
}
