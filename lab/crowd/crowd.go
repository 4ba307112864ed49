// Package crowd runs many real clients on one loop, which is far cheaper than a goroutine for each.
package crowd

import (
	"context"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
)

// Crowd is a machine made of many clients, each with sockets of its own.
//
// A goroutine for each client would be woken by each packet, and on loopback
// the sender pays for the waking, which a relay with remote viewers does not.
// A crowd's loop looks at its sockets by the clock instead.
type Crowd struct {
	shell   session.Shell
	members []*Member
	owners  map[session.ID]*Member
}

// Member is one client, and the shell as that client sees it.
type Member struct {
	session.Shell
	crowd   *Crowd
	begin   func(*Member) session.Machine
	machine session.Machine // nil until it is first due
	due     units.Instant
	dialled map[session.ID]session.Address
}

// Add has begin make a client's machine, at a time. All are added before Run.
func (c *Crowd) Add(at units.Instant, begin func(*Member) session.Machine) {
	c.members = append(c.members, &Member{crowd: c, begin: begin, due: at, dialled: map[session.ID]session.Address{}})
}

// Run runs the clients on an endpoint of their own, until ctx ends.
func (c *Crowd) Run(ctx context.Context, way transport.Config) error {
	endpoint, err := transport.Listen(way)
	if err != nil {
		return err
	}
	c.shell, c.owners = endpoint, map[session.ID]*Member{}
	return endpoint.Run(ctx, c)
}

// Dialled returns the relay that one of the client's sessions was offered to.
func (m *Member) Dialled(id session.ID) session.Address { return m.dialled[id] }

// Dial implements session.Shell.
func (m *Member) Dial(relay session.Address, request session.Request) session.ID {
	id := m.Shell.Dial(relay, request)
	m.crowd.owners[id], m.dialled[id] = m, relay
	return id
}

// owner returns the machine that a session belongs to, and has it advanced.
func (c *Crowd) owner(id session.ID) session.Machine {
	m := c.owners[id]
	m.due = 0
	return m.machine
}

// Opened implements session.Machine.
func (c *Crowd) Opened(now units.Instant, id session.ID, terms session.Terms) {
	c.owner(id).Opened(now, id, terms)
}

// Closed implements session.Machine.
func (c *Crowd) Closed(now units.Instant, id session.ID, why session.Refusal) {
	c.owner(id).Closed(now, id, why)
}

// Receive implements session.Machine.
func (c *Crowd) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {
	c.owner(id).Receive(now, arrived, id, datagram)
}

// Advance implements session.Machine.
func (c *Crowd) Advance(now units.Instant) units.Instant {
	next := units.Never
	for _, m := range c.members {
		if m.due <= now {
			if m.machine == nil {
				m.Shell = c.shell
				m.machine = m.begin(m)
			}
			m.due = m.machine.Advance(now)
		}
		next = min(next, m.due)
	}
	return next
}
