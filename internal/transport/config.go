package transport

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
	"github.com/steadycast/steadycast/internal/transport/modem"
	"github.com/steadycast/steadycast/internal/transport/throttle"
)

// Config says where an Endpoint takes sessions, and how it dials them.
type Config struct {
	// Listen is the UDP address of accepted sessions, such as ":8189". An
	// endpoint that only dials leaves it empty.
	Listen string
	// TCP also takes ICE-TCP on the UDP port's number, for viewers whose
	// network blocks UDP.
	// That gain was not measured apart. It is off because an endpoint that only dials has no port; a relay turns it
	// on. See journal/decisions/tcp/one-feed-over-tcp.md.
	TCP bool
	// Advertise lists the addresses that answers name, best first: the public
	// ones, behind a NAT. A zero port stands for the port listened on. Empty
	// means the address listened on, or all of this machine's if that is unspecified.
	// The address that a client called is added, or put first: see [Call].
	Advertise []netip.AddrPort
	// Crowded suits an endpoint with many sessions. Its loop gets a thread to
	// itself, and lets work gather for a millisecond where it would otherwise be
	// woken for each datagram.
	// A packet then cost 6.2 to 7.6 us, for 9.2 to 9.8, though the load generator grew lighter in the same change. It
	// is off because a client would only lose the millisecond; relays and the bench turn it on. See
	// journal/decisions/speed/forwarding-cost.md.
	Crowded bool
	// Workers is how many goroutines share encrypting and sending when there is
	// too much for the loop alone. Zero leaves it all to the loop.
	Workers int
	// Loops is how many may share the port. Zero means one.
	Loops int
	// IDs, if set, is the count of sessions from which their IDs are made.
	IDs *atomic.Uint64
	// Guard is told of a panic in reading a datagram or tending a data channel, which
	// then ends only that session. If it is nil, the panic goes on.
	Guard contain.Guard
	// Handshakes, if set, bounds the CPU that accepted sessions' DTLS handshakes take.
	Handshakes *throttle.Slots

	// Signal carries the offers of Dial.
	Signal Signal
	// Upgrade, if set, gives Dial a way where UDP is blocked. Without Signal, it is the only way.
	Upgrade Upgrade
	// Modems, if there are any, carry each dialled session side by side.
	Modems modem.Set
	// AsPage has viewers dial as the page does, for a tunnel: video comes inside
	// audio, and reports go up a data channel. It is for measuring what pages cost a relay.
	// It is off because it gains a Go viewer nothing, and costs a relay about 7% of the viewers on a core; only the
	// bench turns it on. See journal/decisions/speed/what-a-page-costs.md.
	AsPage bool

	// socket stands in for the UDP socket of each dialled session, in tests.
	socket    func() (net.PacketConn, error)
	socketFor func(session.Request) (net.PacketConn, error)
}

// Signal takes an offer to a relay, as WHIP and WHEP do, and returns its answer
// or its refusal. It is called off the loop, and must return when ctx ends.
type Signal func(ctx context.Context, relay session.Address, request session.Request, offer string) (Answer, *session.Refusal)

// Answer is a relay's yes to an offer.
type Answer struct {
	SDP string
	// Hangup, if set, tells the relay that the session is over: WHIP's DELETE.
	// It is called once, off the loop, however the session ended.
	Hangup func(ctx context.Context)
	// Name is what the relay calls itself, if it said.
	Name session.Address
	// Reached is the address at which the relay took the offer. It is zero if that is not known, as through a proxy.
	Reached netip.Addr
}
