package viewer

import "github.com/steadycast/steadycast/internal/units"

// reset is the lease of a relay whose WebSocket was reset.
//
// The relay may have died or closed it, and has then stopped. But its kernel also resets a connection
// that comes from a new address, and goes on sending to the old one. A new address breaks every
// connection, so an activation that gets through on one that is older than the relay's last answer
// shows that the reset was the relay's own. On any other, the lease is waited out.
type reset struct {
	lease lease
	heard units.Instant // when the relay last answered
}

func (r *reset) add(now units.Instant, l lease, heard units.Instant) {
	if l.pledged = 0; l.over(now) {
		return
	}
	if !r.lease.over(now) { // an earlier one is still in doubt
		l.ends, heard = max(l.ends, r.lease.ends), min(heard, r.heard)
	}
	*r = reset{l, heard}
}

// charge adds to what a line that opened then must wait out.
func (r *reset) charge(now, opened units.Instant, to *remnant) {
	if opened >= r.heard {
		to.add(now, r.lease)
	}
}
