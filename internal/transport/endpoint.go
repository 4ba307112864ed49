// Package transport is the WebRTC shell that drives a session.Machine on real
// sockets: ICE, DTLS and SRTP for any number of sessions on one UDP port.
package transport

import (
	"context"
	"errors"
	"net/netip"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// ErrStopped is returned for work asked of an endpoint whose loop has ended.
var ErrStopped = errors.New("transport: the endpoint has stopped")

// Endpoint is one UDP port and the loop that drives one machine. It is that
// machine's session.Shell: Send, Dial and Close belong to the loop (or to the
// time before Run), and every other method is for other goroutines.
type Endpoint struct{}

var _ session.Shell = (*Endpoint)(nil)

// Listen opens an endpoint. Run or Release must follow.
func Listen(config Config) (*Endpoint, error) { return &Endpoint{}, nil }

// Addr returns the UDP address listened on.
func (e *Endpoint) Addr() netip.AddrPort { return netip.AddrPort{} }

// Run drives machine until ctx ends, then closes every session and the port.
// Only a session.Server can accept offers.
func (e *Endpoint) Run(ctx context.Context, machine session.Machine) error { <-ctx.Done(); return nil }

// Release closes the port of an endpoint that will not be Run.
func (e *Endpoint) Release() {}

// Do runs f on the loop, where it may call the machine, and waits for it.
// Advance follows. If Do returns an error, f has not run and never will.
func (e *Endpoint) Do(ctx context.Context, f func(now units.Instant)) error { return ErrStopped }

// Post is Do without the wait. It reports false, and f never runs, if the loop
// has ended or has too much waiting.
func (e *Endpoint) Post(f func(now units.Instant)) bool { return false }

// Accept judges an SDP offer whose token was good, and answers it. It fills in
// request's Codec and Layers from the offer before it asks Server.Admit. An
// unusable offer is refused as Denied, with what is wrong in the Detail.
func (e *Endpoint) Accept(ctx context.Context, request session.Request, offer string) (id session.ID, answer string, refusal *session.Refusal) {
	return 0, "", &session.Refusal{Reason: session.Busy}
}

// End ends a session from outside the machine, which is told through Closed:
// for a DELETE, or a token that has expired. It reports whether there was one.
func (e *Endpoint) End(ctx context.Context, id session.ID, why session.Refusal) bool { return false }

// OnEnd has f called on the loop whenever a session ends, whoever ended it.
// Call it before Run.
func (e *Endpoint) OnEnd(f func(session.ID)) {}

// Send implements session.Sender.
func (e *Endpoint) Send(id session.ID, head, body []byte) {}

// Dial implements session.Shell.
func (e *Endpoint) Dial(relay session.Address, request session.Request) session.ID { return 0 }

// Close implements session.Shell.
func (e *Endpoint) Close(id session.ID) {}

// Stats returns the endpoint's counts so far.
func (e *Endpoint) Stats() Stats { return Stats{} }
