package relay

import (
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A peer's address may have passed to some other web server, which only the shell can find out.
// Clients are not sent there, since some would take their tokens. The relay still dials it, in case the peer is back, and the shell challenges it first.

// NoteStrangers says at which addresses some other web server answers now.
func (r *Relay) NoteStrangers(addresses []session.Address) { r.strangers = addresses }

// stranger reports whether an address is one of those, and no relay has been heard from there lately.
func (r *Relay) stranger(now units.Instant, address session.Address) bool {
	return slices.Contains(r.strangers, address) && !r.cluster.Current(now, address) && !r.answers(now, address)
}

// butStrangers returns the relays that clients may be sent to, and leaves its argument as it is.
func (r *Relay) butStrangers(now units.Instant, relays []session.Address) []session.Address {
	if len(r.strangers) == 0 {
		return relays
	}
	return slices.DeleteFunc(slices.Clone(relays), func(relay session.Address) bool { return r.stranger(now, relay) })
}
