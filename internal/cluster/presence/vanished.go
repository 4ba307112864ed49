package presence

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A peer that is forgotten, and said no goodbye, may still be serving beyond a cut. So its address is kept for
// clients to try. Not for ever: nothing here can tell it from one that died, whose address will pass to somebody else.
const vanishedFor, mostVanished = 24 * time.Hour, 64

type vanished struct {
	address session.Address
	at      units.Instant
}

func (ps *peers) noteVanished(now units.Instant, p *peer) {
	if !p.Draining {
		ps.vanished = append(ps.vanished[max(len(ps.vanished)+1-mostVanished, 0):], vanished{p.Address, now})
	}
}

// reappears takes a peer off the vanished, and reports whether it was among them.
func (ps *peers) reappears(address session.Address) bool {
	before := len(ps.vanished)
	ps.vanished = slices.DeleteFunc(ps.vanished, func(v vanished) bool { return v.address == address })
	return len(ps.vanished) < before
}

// Vanished returns those peers, the latest first.
func (ps *peers) Vanished(now units.Instant) (relays []session.Address) {
	for _, v := range slices.Backward(ps.vanished) {
		if now.Sub(v.at) < vanishedFor {
			relays = append(relays, v.address)
		}
	}
	return relays
}
