package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
)

// A storm comes from so many loops, which usually have so many offers open between them.
const stormLoops, usuallyAtOnce = 2, 32

// eachAtOnce returns how many each loop has open.
func (o Options) eachAtOnce() int { return max(cmp.Or(o.AtOnce, usuallyAtOnce)/stormLoops, 1) }

// offer is one kind of offer, and the answer that it must get.
type offer struct {
	name    string
	request session.Request // its camera's name gets a number
	refusal *session.Reason // nil if it must be let in
	forged  bool            // its token is signed with another key
}

var (
	standby  = offer{name: "standby", request: session.Request{Camera: "standby", Steered: true, Insist: true, Purpose: session.Standby}}
	noCamera = offer{name: "no_camera", request: session.Request{Camera: "missing"}, refusal: new(session.NoCamera)}
	badToken = offer{name: "bad_token", request: standby.request, refusal: new(session.Denied), forged: true}
	noSeat   = offer{name: "full", request: standby.request, refusal: new(session.Busy)}
)

// storm makes n offers as fast as the first relay answers, each on a new connection, and
// returns how long each took. Those that were let in stand by until ctx ends.
func (b *bench) storm(ctx context.Context, clients *sync.WaitGroup, kind offer, n int) ([]time.Duration, error) {
	answers := make(chan time.Duration, n)
	way := b.viewersWay(b.server.dialer(b.Foreign, kind.forged, b.apartFrom()))
	way.AsPage = way.AsPage && kind.request.Steered
	for i := range stormLoops {
		endpoint, err := transport.Listen(way)
		if err != nil {
			return nil, err
		}
		c := &caller{bench: b, shell: endpoint, kind: kind, left: (n + i) / stormLoops, waiting: map[session.ID]units.Instant{}, answers: answers}
		clients.Go(func() {
			if err := endpoint.Run(ctx, c); err != nil {
				b.fail(err)
			}
		})
	}
	took := make([]time.Duration, n)
	for i := range took {
		select {
		case took[i] = <-answers:
		case <-ctx.Done():
			return nil, fmt.Errorf("only %d of %d offers were answered: %w", i, n, context.Cause(ctx))
		}
	}
	slices.Sort(took)
	return took, nil
}

// caller is a machine that makes one loop's share of a storm.
type caller struct {
	*bench
	shell   session.Shell
	kind    offer
	left    int
	waiting map[session.ID]units.Instant
	answers chan<- time.Duration

	open     []session.ID
	pinged   int
	nextPing units.Instant
}

func (c *caller) Opened(now units.Instant, id session.ID, _ session.Terms) {
	if c.kind.refusal != nil {
		c.fail(fmt.Errorf("an offer was let in that was to be refused (%s)", c.kind.name))
		return
	}
	c.open = append(c.open, id)
	c.answered(now, id)
}

func (c *caller) Closed(now units.Instant, id session.ID, why session.Refusal) {
	if c.kind.refusal == nil || why.Reason != *c.kind.refusal {
		c.fail(fmt.Errorf("an offer (%s) was wrongly refused or cut off: %s", c.kind.name, why.Detail))
		return
	}
	c.answered(now, id)
}

func (c *caller) answered(now units.Instant, id session.ID) {
	c.answers <- now.Sub(c.waiting[id])
	delete(c.waiting, id)
}

func (c *caller) Receive(_, _ units.Instant, _ session.ID, _ []byte) {}

func (c *caller) Advance(now units.Instant) units.Instant {
	for ; c.left > 0 && len(c.waiting) < c.eachAtOnce(); c.left-- {
		request := c.kind.request
		request.Role, request.Camera = session.Watch, fmt.Sprint(request.Camera, "-", c.left%100)
		c.waiting[c.shell.Dial(c.relays[0], request)] = now
	}
	if len(c.open) == 0 {
		return units.Never
	}
	// Real standbys' pings are spread over the second, which costs a relay more than a burst would.
	for c.nextPing = max(c.nextPing, now.Add(-50*time.Millisecond)); c.nextPing <= now; c.pinged++ {
		c.shell.Send(c.open[c.pinged%len(c.open)], control.Ping{Sent: control.StampAt(now)}.Append(nil), nil)
		c.nextPing = c.nextPing.Add(standbyPing / time.Duration(len(c.open)+len(c.waiting)+c.left))
	}
	return c.nextPing
}
