package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/modem"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// connection is the shell that a Viewer and a Publisher have in common.
type connection struct {
	publishes bool
	relays    []session.Address
	clock     skew
	dialer    *bearer
	modems    modem.Set
	endpoint  *transport.Endpoint

	life   context.Context
	stop   context.CancelCauseFunc
	done   chan struct{}
	asking sync.WaitGroup // requests that are no session's
}

// open opens the socket. start must follow.
func open(relays []string, camera, first string, network Network, carrier Carrier) (*connection, error) {
	if len(relays) == 0 {
		return nil, errors.New("no relay to connect to; give the URL of one")
	}
	addresses, err := whip.ParseAddresses(relays)
	if err := cmp.Or(err, token.CheckCamera(camera), carrier.check()); err != nil {
		return nil, err
	}
	if no := checkToken(first); no != nil {
		return nil, errorOf(no)
	}
	c := &connection{relays: addresses, clock: network.skew(), modems: modemsOf(network.Paths), done: make(chan struct{})}
	guarded, err := network.guarded(c.modems, addresses...)
	if err != nil {
		return nil, err
	}
	c.dialer = newBearer(guarded, first)
	ways := carrier.ways(c.dialer)
	ways.Modems = c.modems
	if c.endpoint, err = transport.Listen(ways); err != nil {
		return nil, err
	}
	c.life, c.stop = context.WithCancelCause(context.Background())
	return c, nil
}

// start drives machine until the client is closed, or refusal says that it gave up.
func (c *connection) start(machine rostered, refusal func() *session.Refusal) {
	go func() {
		c.asking.Go(func() { c.keepRoster(machine) })
		c.stop(c.guard(func() error { return c.endpoint.Run(c.life, driven{machine, c, refusal}) }))
		c.asking.Wait()
		c.dialer.Close()
		close(c.done)
	}()
}

// guard calls the loop. A gateway has many publishers, so a panic stops only its own. A viewer's loop runs OnFrame, whose panics are its caller's.
func (c *connection) guard(loop func() error) error {
	if c.publishes {
		return contain.Call(loop)
	}
	return loop()
}

// do runs f on the loop, with the machine's own time.
func (c *connection) do(f func(now units.Instant)) error {
	if c.endpoint.Do(c.life, func(now units.Instant) { f(c.clock.local(now)) }) != nil {
		return cmp.Or(c.Err(), ErrClosed)
	}
	return nil
}

// Renew replaces the token without a break in the video. A relay ends a
// session when its token expires. If one refuses the new token, the error wraps
// [ErrRefused], and the client carries on with the old, and tries the new again
// if the old is ever denied. Renew may be called again with the same token, since
// its key may not have reached every relay yet, and should be after any other error.
func (c *connection) Renew(ctx context.Context, token string) error {
	before := c.dialer.token()
	refusal := c.dialer.renew(ctx, token)
	if c.dialer.token() != before {
		c.endpoint.ReplaceSubflows()
	}
	if refusal != nil {
		return errorOf(refusal)
	}
	return nil
}

// Done returns a channel that is closed once the client has stopped for good.
func (c *connection) Done() <-chan struct{} { return c.done }

// Err returns why the client stopped, or nil while it has not.
func (c *connection) Err() error { return context.Cause(c.life) }

// Close stops the client, and tells its relays. No callback runs after it
// returns, so it must not be called from one.
func (c *connection) Close() {
	c.stop(ErrClosed)
	<-c.done
}

// driven is a machine on the client's clock, watched for giving up.
type driven struct {
	machine session.Machine
	*connection
	refusal func() *session.Refusal
}

func (d driven) Opened(now units.Instant, id session.ID, terms session.Terms) {
	d.machine.Opened(d.clock.local(now), id, terms)
}

func (d driven) Closed(now units.Instant, id session.ID, why session.Refusal) {
	d.machine.Closed(d.clock.local(now), id, why)
	if last := d.refusal(); last != nil && last.Reason == session.Denied {
		d.stop(errorOf(last))
	}
}

func (d driven) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {
	d.machine.Receive(d.clock.local(now), d.clock.local(arrived), id, datagram)
}

func (d driven) Advance(now units.Instant) units.Instant {
	return d.clock.actual(d.machine.Advance(d.clock.local(now)))
}

func newRand() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

func detail(refusal *session.Refusal) string {
	if refusal == nil {
		return ""
	}
	return cmp.Or(refusal.Detail, "no relay answers")
}
