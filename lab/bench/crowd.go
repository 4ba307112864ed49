package bench

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// crowd is a machine made of many clients, each with sockets of its own.
//
// A goroutine for each client would be woken by each packet, and on loopback
// the sender pays for the waking, which a relay with remote viewers does not.
// A crowd's loop looks at its sockets by the clock instead.
type crowd struct {
	shell   session.Shell
	members []*member
	owners  map[session.ID]*member
}

// member is one client, and the shell as that client sees it.
type member struct {
	session.Shell
	crowd   *crowd
	begin   func(*member) session.Machine
	machine session.Machine // nil until it is first due
	due     units.Instant
	dialled map[session.ID]session.Address
}

func (c *crowd) add(at units.Instant, begin func(*member) session.Machine) {
	c.members = append(c.members, &member{crowd: c, begin: begin, due: at, dialled: map[session.ID]session.Address{}})
}

func (m *member) Dial(relay session.Address, request session.Request) session.ID {
	id := m.Shell.Dial(relay, request)
	m.crowd.owners[id], m.dialled[id] = m, relay
	return id
}

// owner returns the machine that a session belongs to, and has it advanced.
func (c *crowd) owner(id session.ID) session.Machine {
	m := c.owners[id]
	m.due = 0
	return m.machine
}

func (c *crowd) Opened(now units.Instant, id session.ID, terms session.Terms) {
	c.owner(id).Opened(now, id, terms)
}

func (c *crowd) Closed(now units.Instant, id session.ID, why session.Refusal) {
	c.owner(id).Closed(now, id, why)
}

func (c *crowd) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {
	c.owner(id).Receive(now, arrived, id, datagram)
}

func (c *crowd) Advance(now units.Instant) units.Instant {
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
