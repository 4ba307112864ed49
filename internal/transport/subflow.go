package transport

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/tcp"
)

var (
	_ session.SubflowSender = (*Endpoint)(nil)
	_ session.SubflowDialer = (*Endpoint)(nil)
)

// A NAT may drop a subflow and tell nobody. So reports go only on one that has brought something within
// heardLately, and one that has been silent for replaceAfter is replaced when the relay asks for more.
const heardLately, replaceAfter = 500 * time.Millisecond, 5 * time.Second

// subflows is the further connections of a session on a WebSocket. They are no paths: what they
// read counts as the first connection's, against the same limits.
type subflows struct {
	links [session.MaxSubflows]*tcp.Link
	open  session.SubflowSet
	heard [session.MaxSubflows]atomic.Int64 // the Instant at which each was opened, or last read

	bytes *rate.Limiter // of reading, at a relay

	// These are a dialler's.
	dial     func(context.Context) (WebSocket, error)
	wanted   int
	dialling bool
	turn     session.Subflow
	renewals int
	outdated session.SubflowSet // opened before the last of those
}

// connections yields a session's TCP connections: none, or its first and its subflows.
func (p *peer) connections(yield func(*tcp.Link) bool) {
	if p == nil {
		return
	}
	if first, ok := p.Route.Link.(*tcp.Link); !ok || !yield(first) || p.subflows == nil {
		return
	}
	for _, l := range p.subflows.links {
		if l != nil && !yield(l) {
			return
		}
	}
}

// trim closes all but so many.
func (s *subflows) trim(count int) {
	for s != nil && s.open.Len() > count {
		s.drop(s.links[s.open.After(0)])
	}
}

// heardSince returns those that are open, and have been heard since then.
func (s *subflows) heardSince(then units.Instant) (set session.SubflowSet) {
	for f, l := range s.links {
		if l != nil && s.heard[f].Load() >= int64(then) {
			set = set.With(session.Subflow(f))
		}
	}
	return set
}

func (s *subflows) drop(l *tcp.Link) {
	if f := slices.Index(s.links[:], l); f >= 0 {
		s.links[f], s.open, s.outdated = nil, s.open&^(1<<f), s.outdated&^(1<<f)
		l.Close()
	}
}

// AddSubflow gives an accepted session on a WebSocket one more. The caller has made sure that it
// is the session's. If that has ended, or has all that it may, the connection is closed.
func (e *engine) AddSubflow(id session.ID, socket WebSocket) {
	e = &e.crew.carrier(id).engine
	if !e.inbox.put(func(units.Instant) { e.addSubflow(e.peers[id], socket) }) {
		socket.end()
	}
}

func (e *engine) addSubflow(p *peer, socket WebSocket) {
	if p == nil || p.state != open || p.subflows == nil || p.subflows.open.Len() == session.MaxSubflows {
		socket.end()
		return
	}
	s := p.subflows
	l, free := e.linkOn(socket, s.bytes), slices.Index(s.links[:], nil)
	s.links[free], s.open = l, s.open.With(session.Subflow(free))
	l.PaceWith(p.Route.Link.(*tcp.Link))
	s.heard[free].Store(int64(link.Now()))
	l.Claim()
	p.applyLease()
	l.Serve(subflowIntake{e.intake, e, s, p.Route, socket, &s.heard[free]})
}

// subflowIntake is how a subflow reaches the loop.
type subflowIntake struct {
	tcp.Receiver
	engine *engine
	of     *subflows
	first  link.Route
	socket WebSocket
	heard  *atomic.Int64
}

func (in subflowIntake) Arrive(_ link.Route, data []byte) {
	in.heard.Store(int64(link.Now()))
	in.Receiver.Arrive(in.first, data)
}

func (in subflowIntake) Broke(r link.Route) {
	if in.socket.Hangup != nil {
		in.socket.Hangup()
	}
	in.engine.inbox.put(func(units.Instant) { in.of.drop(r.Link.(*tcp.Link)) })
}

// Subflows implements session.SubflowSender.
func (e *engine) Subflows(id session.ID) session.SubflowSet {
	if p := e.peer(id); p != nil && p.subflows != nil {
		return p.subflows.open
	}
	return 0
}

// Ready implements session.SubflowSender.
func (e *engine) Ready(id session.ID, on session.Subflow) bool {
	return e.Subflows(id).Has(on) && e.peer(id).subflows.links[on].Ready()
}

// SendOn implements session.SubflowSender. There is nothing to seal, so no worker has a part in it.
func (e *engine) SendOn(id session.ID, on session.Subflow, head, body []byte) {
	if e.Subflows(id).Has(on) {
		train := link.Train{Datagrams: [][]byte{slices.Concat(head, body)}}
		e.peer(id).subflows.links[on].Write([]link.Train{train}, e.now.Add(session.StaleAfter))
	}
}

// ResetSubflows implements session.SubflowSender.
func (e *engine) ResetSubflows(id session.ID) {
	for e.Subflows(id) != 0 {
		s := e.peer(id).subflows
		l := s.links[s.open.After(0)]
		l.Reset()
		s.drop(l)
	}
}

// Spread implements session.SubflowDialer.
func (e *engine) Spread(id session.ID, datagram []byte) {
	var alive session.SubflowSet
	if e.Subflows(id) != 0 {
		alive = e.peer(id).subflows.heardSince(link.Now().Add(-heardLately))
	}
	if alive == 0 {
		e.send(id, datagram, nil)
		return
	}
	s := e.peer(id).subflows
	s.turn = alive.After(s.turn)
	e.SendOn(id, s.turn, datagram, nil)
}

// KeepSubflows implements session.SubflowDialer.
func (e *engine) KeepSubflows(id session.ID, count int) {
	if p := e.peers[id]; p != nil && p.subflows != nil && p.subflows.dial != nil {
		s := p.subflows
		alive := s.heardSince(link.Now().Add(-replaceAfter))
		for f, l := range s.links {
			if l != nil && !alive.Has(session.Subflow(f)) {
				s.drop(l)
			}
		}
		s.wanted = count
		e.tendSubflows(p)
	}
}

// ReplaceSubflows has a dialler replace all that it has, since each ends with the token that opened it. They go
// one at a time, so that the others carry the video and repair what was in it. Any goroutine may call it.
func (e *engine) ReplaceSubflows() {
	e.inbox.put(func(units.Instant) {
		for _, p := range e.peers {
			if s := p.subflows; s != nil && s.dial != nil {
				s.renewals, s.outdated = s.renewals+1, s.open
				e.tendSubflows(p)
			}
		}
	})
}

// tendSubflows closes those that are not wanted, or dials the next that is.
func (e *engine) tendSubflows(p *peer) {
	s := p.subflows
	if s.trim(s.wanted); p.state != open || s.dialling {
		return
	}
	if s.open.Len() >= min(s.wanted, session.MaxSubflows) {
		if s.outdated == 0 {
			return
		}
		s.drop(s.links[s.outdated.After(0)])
	}
	s.dialling = true
	renewals := s.renewals
	e.background.Go(func() {
		socket, err := s.dial(p.ctx)
		queued := e.inbox.put(func(units.Instant) {
			if s.dialling = false; err == nil {
				before := s.open
				if e.addSubflow(p, socket); s.renewals != renewals {
					s.outdated |= s.open &^ before
				}
				e.tendSubflows(p)
			}
		})
		if !queued && err == nil {
			socket.Close()
		}
	})
}
