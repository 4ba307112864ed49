package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// MaxLease bounds how long a viewer can have video sent into silence.
	MaxLease = 3 * time.Second
	// A lapse is announced a few times, since the viewer's Pings may not be arriving.
	notices, noticeEvery = 4, 60 * time.Millisecond
)

// lease is the relay's right to send to a steered viewer. It runs from a time
// on the relay's own clock that the viewer has shown it heard: when an
// acknowledged packet left, or an echoed Pong. So messages that waited in a
// socket through a pause renew nothing, and a viewer that stops answering knows
// by when this relay must be silent.
//
// Once it has lapsed, only the echo of a later Pong renews it. Those Pongs say
// NoLease, so a viewer that hears one and keeps it to itself need not wait.
type lease struct {
	epoch    control.Epoch
	length   time.Duration
	echoed   units.Instant
	told     units.Instant // the end that the shell knows of
	lapsed   bool
	lapsedAt units.Instant
	noticed  int
}

func (l *lease) ping(now units.Instant, p control.Ping) {
	if p.Epoch > l.epoch {
		l.epoch, l.length = p.Epoch, min(p.Lease, MaxLease)
	}
	if echoed, ok := p.Echo.Instant(now); ok && p.Epoch == l.epoch {
		l.echoed = max(l.echoed, echoed)
	}
}

func (ln *link) leaseBegins() units.Instant { return max(ln.lease.echoed, ln.Ledger.Acked()) }

// leaseEnds returns when the feed must stop deciding to send, so that a shell
// that is short of CPU has started its last write by the time that the viewer counts on.
func (ln *link) leaseEnds() units.Instant {
	return ln.leaseBegins().Add(ln.lease.length - session.StaleAfter)
}

// leased reports whether the feed may send now.
func (ln *link) leased(now units.Instant) bool {
	switch l := &ln.lease; {
	case !ln.Steered:
	case l.lapsed:
		l.lapsed = l.echoed <= l.lapsedAt || now >= ln.leaseEnds()
	case now >= ln.leaseEnds():
		ln.surrender(now)
	}
	return !ln.lease.lapsed
}

// Heeded reports whether the viewer has lately shown that it takes its video from here.
func (f *Feed) Heeded(now units.Instant) bool {
	if f.link.Steered {
		return !f.link.lease.lapsed && now < f.link.leaseEnds()
	}
	return now.Sub(f.link.Gauge.Reported) < MaxLease/2
}

// Surrender ends the lease now, as if it had lapsed. Call Advance after it.
func (f *Feed) Surrender(now units.Instant) { f.link.surrender(now) }

func (ln *link) surrender(now units.Instant) {
	ln.lease.lapsed, ln.lease.lapsedAt, ln.lease.noticed = true, now, 0
}
