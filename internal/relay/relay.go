// Package relay is one relay of the cluster, without its I/O: cameras come in,
// feeds go out, and other relays are told what they need to know.
package relay

import (
	"math/rand/v2"
	"net/netip"

	"github.com/steadycast/steadycast/internal/feed"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// DefaultCapacity is the most viewers that a relay carries unless told otherwise.
const DefaultCapacity = 600

// Config is what a Relay is made from.
type Config struct {
	// Address is where clients and peers reach this relay, and so its name.
	Address session.Address
	// Peers are other relays known at the start. The Bus brings the rest. The
	// list may include Address.
	Peers []session.Address
	// Capacity is the most viewers to carry, failovers included. Zero means DefaultCapacity.
	Capacity int
	Policy   feed.NewPolicy // nil, except for the lab's baselines
	Rand     *rand.Rand
}

// Relay is a session.Server.
type Relay struct{}

// New returns a relay that has just started, and knows nothing.
func New(now units.Instant, c Config, shell session.Shell, bus session.Bus) *Relay { return &Relay{} }

// Ready reports whether the relay has caught up with the cluster, and is not draining.
func (r *Relay) Ready() bool { return true }

// Drain starts handing cameras and viewers to other relays. Call Advance after it.
func (r *Relay) Drain(now units.Instant) {}

// Drained reports whether a drain is over, so that the process may exit. It is
// within ten seconds of Drain, even if some clients will not move.
func (r *Relay) Drained() bool { return true }

// Admit implements session.Server.
func (r *Relay) Admit(now units.Instant, id session.ID, request session.Request) *session.Refusal {
	return nil
}

// Opened implements session.Machine.
func (r *Relay) Opened(now units.Instant, id session.ID, terms session.Terms) {}

// Closed implements session.Machine.
func (r *Relay) Closed(now units.Instant, id session.ID, why session.Refusal) {}

// Receive implements session.Machine.
func (r *Relay) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {}

// Advance implements session.Machine.
func (r *Relay) Advance(now units.Instant) units.Instant { return units.Never }

// Moved implements session.Server.
func (r *Relay) Moved(now units.Instant, id session.ID, remote netip.AddrPort) {}

// Delayed implements session.Server.
func (r *Relay) Delayed(from, until units.Instant) {}

// Heard implements session.Server.
func (r *Relay) Heard(now units.Instant, subject string, message []byte) {}
