package relay

import (
	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// courier is a session to another relay that carries only Releases. The Bus
// would do, but a drain must not depend on it.
type courier struct {
	task
	r     *Relay
	id    session.ID
	relay session.Address
	open  bool
	heard units.Instant
}

// courierTo returns the courier to a peer, which it dials if need be. It
// returns nil for any other address: the viewer named it, and the offer would
// carry the cluster's credentials.
func (r *Relay) courierTo(now units.Instant, relay session.Address, camera string) *courier {
	c := r.drain.couriers[relay]
	if c == nil && r.cluster.Knows(relay) {
		c = &courier{r: r, relay: relay}
		c.run = c.advance
		c.id = r.shell.Dial(relay, session.Request{Role: session.Pull, Camera: camera, Steered: true, Insist: true})
		r.parties[c.id], r.drain.couriers[relay] = c, c
		r.agenda.set(&c.task, now.Add(dialTimeout))
	}
	return c
}

func (c *courier) opened(now units.Instant, _ session.Terms) {
	c.open, c.heard = true, now
	c.r.agenda.set(&c.task, now)
}

func (c *courier) receive(now, _ units.Instant, _ []byte) { c.heard = now }

func (c *courier) advance(now units.Instant) units.Instant {
	if !c.open || now.Sub(c.heard) > pullTimeout {
		c.r.close(now, c.id)
		return units.Never
	}
	c.r.buffer = control.Ping{Sent: control.StampAt(now)}.Append(c.r.buffer[:0])
	c.r.shell.Send(c.id, c.r.buffer, nil)
	return now.Add(courierPing)
}

func (c *courier) ended(units.Instant) {
	c.open = false
	c.r.agenda.end(&c.task)
	delete(c.r.drain.couriers, c.relay)
}
