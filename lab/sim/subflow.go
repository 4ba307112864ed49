package sim

import (
	"net/netip"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

var (
	_ session.SubflowSender = (*host)(nil)
	_ session.SubflowDialer = (*host)(nil)

	subflowUpgrade = []exchange{handshake[0], handshake[1], {900, 450, overTCP, 0, (*end).serveSubflow, offerStep}}
)

// subflows is an end's further connections. Each is an end too, of which no machine is told.
type subflows struct {
	all      [session.MaxSubflows]*end // by number; nil or closed where there is none
	turn     session.Subflow
	wanted   int
	dialling *end
	dials    uint32
}

func (s *subflows) open() (set session.SubflowSet) {
	for f, e := range s.ends() {
		if e != nil && e.state == open {
			set = set.With(session.Subflow(f))
		}
	}
	return set
}

func (s *subflows) ends() []*end {
	if s == nil {
		return nil
	}
	return s.all[:]
}

// take gives a connection a number, and reports whether one was free.
func (s *subflows) take(e *end) bool {
	free := slices.IndexFunc(s.all[:], func(e *end) bool { return e == nil || e.state != open })
	if free >= 0 {
		s.all[free], e.state, e.connection = e, open, free+1
	}
	return free >= 0
}

// sockets yields those of a session: its first connection's, and its subflows'.
func (e *end) sockets(yield func(*socket) bool) {
	if e == nil || e.socket == nil || !yield(e.socket) {
		return
	}
	for _, sub := range e.subflows.ends() {
		if sub != nil && sub.state == open && !yield(sub.socket) {
			return
		}
	}
}

// KeepSubflows implements session.SubflowDialer.
func (h *host) KeepSubflows(id session.ID, count int) {
	e := h.ends[id]
	if e == nil || e.state != open || e.socket == nil || h.sim.scenario.Viewers[h.index].OneConnection {
		return
	}
	if e.subflows == nil {
		e.subflows = new(subflows)
	}
	s := e.subflows
	for s.wanted = count; s.open().Len() > count; {
		s.all[s.open().After(0)].hangUp()
	}
	e.dialSubflow()
}

func (e *end) dialSubflow() {
	s := e.subflows
	if s.dialling != nil && s.dialling.state == connecting || s.open().Len() >= s.wanted {
		return
	}
	s.dials++
	near := &end{dialled: true, onWebSocket: true, session: e, id: e.id, host: e.host, peer: e.peer, camera: e.camera}
	near.flow, near.request.Purpose = e.flow+s.dials*0x9e3779b1, session.Standby // a port of its own, and no spare SYNs
	near.lag.Best = &e.host.bestTrip
	near.far = &end{session: e.far, host: e.peer, peer: e.host, far: near, flow: near.flow, camera: e.camera}
	s.dialling = near
	near.await()
	near.connect(subflowUpgrade)
}

func (e *end) serveSubflow(client netip.AddrPort) (bool, *session.Refusal) {
	first := e.session
	if first.subflows == nil {
		first.subflows = new(subflows)
	}
	if _, no := e.serveTCP(client); no != nil || first.state != open || !first.subflows.take(e) {
		return true, &session.Refusal{Reason: session.Ended}
	}
	e.remote, e.roundTrip = client, e.far.roundTrip
	e.plug()
	e.socket.inheritLease(first.socket)
	return true, nil
}

// joinSession follows the handshake of a subflow that was dialled.
func (e *end) joinSession() {
	first := e.session
	if s := first.subflows; first.state != open || s.open().Len() >= s.wanted || !s.take(e) {
		e.hangUp()
		return
	}
	e.socket.read() // what overtook the greeting
	e.host.After(0, func() { e.host.KeepSubflows(first.id, first.subflows.wanted) })
}

// Spread implements session.SubflowDialer.
func (h *host) Spread(id session.ID, datagram []byte) {
	if open := h.Subflows(id); open == 0 {
		h.Send(id, datagram, nil)
	} else {
		s := h.ends[id].subflows
		s.turn = open.After(s.turn)
		h.SendOn(id, s.turn, datagram, nil)
	}
}

// Subflows implements session.SubflowSender.
func (h *host) Subflows(id session.ID) session.SubflowSet {
	if e := h.ends[id]; e != nil {
		return e.subflows.open()
	}
	return 0
}

// Ready implements session.SubflowSender.
func (h *host) Ready(id session.ID, on session.Subflow) bool {
	return h.Subflows(id).Has(on) && h.ends[id].subflows.all[on].socket.Ready()
}

// SendOn implements session.SubflowSender.
func (h *host) SendOn(id session.ID, on session.Subflow, head, body []byte) {
	if h.Subflows(id).Has(on) {
		h.ends[id].subflows.all[on].sendOnSocket(head, body)
	}
}

// ResetSubflows implements session.SubflowSender.
func (h *host) ResetSubflows(id session.ID) {
	for s := range h.ends[id].sockets {
		if s.end.session != nil {
			s.end.fail(session.Refusal{})
		}
	}
}
