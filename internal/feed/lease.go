package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/units"
)

// maxLease bounds how long a viewer can have video sent into silence.
const maxLease = 5 * time.Second

// lease is the relay's right to send to a steered viewer. It runs from a time
// on the relay's own clock that the viewer has shown it heard: when an
// acknowledged packet left, or an echoed Pong. So messages that waited in a
// socket through a pause renew nothing, and a viewer that stops answering knows
// by when this relay must be silent.
type lease struct {
	epoch  control.Epoch
	length time.Duration
	echoed units.Instant
	lapsed bool
}

func (l *lease) ping(now units.Instant, p control.Ping) {
	if p.Epoch > l.epoch {
		l.epoch, l.length = p.Epoch, min(p.Lease, maxLease)
	}
	if echoed, ok := p.Echo.Instant(now); ok && p.Epoch == l.epoch {
		l.echoed = max(l.echoed, echoed)
	}
}

// leased reports whether the feed may send now.
func (f *Feed) leased(now units.Instant) bool {
	f.lease.lapsed = f.Steered && now.Sub(max(f.lease.echoed, f.ledger.Acked())) >= f.lease.length
	return !f.lease.lapsed
}
