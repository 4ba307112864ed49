// Package mesh is a session.Bus on direct sessions between relays, each to each.
//
// A message goes to every peer that subscribes to its subject, and also to a
// broker (NATS), which reaches the relays that have no session with this one:
// those that it does not know yet, above all. A receiver takes whichever copy
// comes first. So either way can fail at any moment, and nothing has to notice.
//
//	mesh.go    publishing and subscribing
//	stamp.go   telling a copy, or a message that was overtaken, from news
//	retain.go  what crosses a subscription on its way
//	dial.go    keeping one session with each peer
//	link.go    what two relays say on it
//	stream.go  repairing what it loses
//	large.go   doing so more gently among many peers
package mesh

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A change of subscriptions waits for others, and for a message to go with, by
// gatherPerLink for each session. Every viewer at an address of its own makes one.
const gatherPerLink = 4 * time.Millisecond

// Shell is the part of a session.Shell that a Mesh uses.
type Shell interface {
	session.Sender
	Dial(relay session.Address) session.ID
	Close(id session.ID)
}

// Config is what a Mesh is made from.
type Config struct {
	Self   session.Address
	Shell  Shell
	Broker session.Bus
	// Heard is given each new message that comes by a session, valid until it returns.
	Heard func(now units.Instant, subject string, message []byte)
	// Told, if set, is given what a peer has sent by Tell, valid until it returns.
	Told func(peer session.Address, message []byte)
	// Crowded, if set, reports whether the relay has little time for handshakes. Its peers are then likely to have as little.
	Crowded func(now units.Instant) bool
	// Local, if set, reports whether a subject is only for near peers once the mesh is large, and Far whether a peer is not.
	Local func(subject string) bool
	Far   func(peer session.Address) bool
	// Joined is told that what is published now reaches a peer, which may have missed what was before.
	Joined func(now units.Instant, peer session.Address)
}

// Stats is a Mesh's state, and what it has done.
type Stats struct {
	Peers             int   // that it has a session with
	Datagrams, Resent int64 // sent, and those of them that were repeats
	Bytes             int64 // sent, on the wire
	Malformed         int64 // sessions closed for what came on them
}

// Mesh is one relay's end of all its sessions. Messages must be JSON objects. Advance must follow any other call.
type Mesh struct {
	config        Config
	last          stamp // that it gave
	subscriptions map[string]*subscription
	retained      retained
	links         []*link
	byID          map[session.ID]*link
	targets       []*target
	now           units.Instant // of the last Advance, for the calls that are told no time
	started       units.Instant
	due, dialAt   units.Instant // when any link next has work, and any target
	stats         Stats
	record, frame []byte // scratch
}

type subscription struct {
	subject string
	newest  map[origin]seen
}

// New returns a Mesh that has no peers.
func New(now units.Instant, c Config) *Mesh {
	return &Mesh{
		config: c, last: stamp{origin: newOrigin(now, c.Self)}, now: now, started: now, due: units.Never, dialAt: units.Never,
		subscriptions: map[string]*subscription{}, byID: map[session.ID]*link{},
	}
}

// Subscribe implements session.Bus.
func (m *Mesh) Subscribe(subject string) {
	m.config.Broker.Subscribe(subject)
	if m.subscriptions[subject] == nil {
		m.subscriptions[subject] = &subscription{subject: subject}
		m.tellAll(subscribes, subject)
	}
}

// Unsubscribe implements session.Bus.
func (m *Mesh) Unsubscribe(subject string) {
	m.config.Broker.Unsubscribe(subject)
	if m.subscriptions[subject] != nil {
		delete(m.subscriptions, subject)
		m.tellAll(unsubscribes, subject)
	}
}

func (m *Mesh) tellAll(change recordKind, subject string) {
	m.record = appendInterest(m.record[:0], change, subject)
	by := m.now.Add(m.gather())
	for _, l := range m.links {
		l.write(by, m.record)
	}
}

// Publish implements session.Bus. A message that could not be encoded is empty, and is lost as any may be.
func (m *Mesh) Publish(subject string, message []byte) {
	if len(message) == 0 {
		return
	}
	m.last.number++
	stamped := m.last.put(message)
	m.config.Broker.Publish(subject, stamped)
	m.Forward(subject, stamped)
}

// Forward sends the peers a message as some Mesh gave it to its broker. They take it once, however many forward it.
func (m *Mesh) Forward(subject string, stamped []byte) {
	record, key := appendMessage(nil, subject, stamped), digestOf(subject)
	local := m.large() && m.config.Local != nil && m.config.Local(subject)
	for _, l := range m.links {
		if _, wants := l.interest[key]; wants && !(local && m.config.Far(l.peer)) {
			l.write(m.now, record)
		}
	}
	m.retained.keep(key, record)
}

// Tell sends a message to one peer, and not to the broker. It reports whether there is a session with that peer.
func (m *Mesh) Tell(now units.Instant, peer session.Address, message []byte) bool {
	l := m.linkTo(peer)
	if l != nil {
		l.write(now, append(appendHead(nil, tells, len(message)), message...))
	}
	return l != nil
}

func (m *Mesh) gather() time.Duration { return time.Duration(len(m.links)) * gatherPerLink }

// Advance does what is due, and returns when to call it again.
func (m *Mesh) Advance(now units.Instant) units.Instant {
	m.retained.date(now, m.gather()+patience)
	if m.now = now; now >= m.due {
		m.due = units.Never
		for _, l := range slices.Backward(m.links) { // one may close
			if now >= l.due {
				l.due = l.advance(now)
			}
			m.due = min(m.due, l.due)
		}
	}
	if now >= m.dialAt {
		m.dialAt = m.dial(now)
	}
	return min(m.due, m.dialAt)
}

// Stats returns the Mesh's state, and what it has done.
func (m *Mesh) Stats() Stats {
	s := m.stats
	for _, l := range m.links {
		if l.peer != "" && m.linkTo(l.peer) == l {
			s.Peers++
		}
	}
	return s
}
