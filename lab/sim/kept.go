package sim

import (
	"net/netip"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// idle is an HTTPS connection that a viewer has left open. Only those of a viewer that keeps them are
// modelled, and only for its hops. A real one's other dials may find one too, and are then quicker than here.
type idle struct {
	from      netip.AddrPort
	usedAt    time.Duration
	roundTrip time.Duration
}

var httpHead = exchange{700, 400, overTCP, 0, (*end).serveTCP, requestStep}

// reset is a kernel's answer on a connection that it does not know.
var reset = &session.Refusal{Reason: session.Unreachable, Detail: "connection reset"}

// leaveOpen notes that the relay has answered on the session's connection.
func (e *end) leaveOpen() {
	if e.host.idle != nil {
		e.host.idle[e.peer] = idle{e.client(), e.host.Now(), e.roundTrip}
	}
}

// reuse makes a request on the connection that is open, if there is one. If the relay has
// restarted since, or the viewer's address has changed, it takes a round trip to find that there is none.
func (e *end) reuse(x exchange, done func(*session.Refusal), afresh func()) {
	c, found := e.host.idle[e.peer]
	if delete(e.host.idle, e.peer); !found || e.host.Now()-c.usedAt > whip.IdleFor {
		afresh()
		return
	}
	serve := x.serve
	x.serve = func(far *end, client netip.AddrPort) (bool, *session.Refusal) {
		if client != c.from || far.host.startedAt > c.usedAt {
			return true, reset
		}
		return serve(far, client)
	}
	e.roundTrip, e.stepped, e.modem = c.roundTrip, e.host.Now(), e.host.modemAt(c.from)
	e.exchange(x, func(no *session.Refusal) {
		if no == reset {
			afresh()
		} else {
			done(no)
		}
	})
}

// Keep implements session.Keeper.
func (h *host) Keep(relay session.Address) {
	e := h.newEnd(relay, session.Request{})
	h.ends[e.id], e.state = nil, connecting // it is no session
	e.after(connectLimit, connecting, func() { e.state = closed })
	var step func(left ...exchange)
	answered := func(no *session.Refusal) {
		if no == nil {
			e.leaveOpen()
		}
	}
	step = func(left ...exchange) {
		e.exchange(left[0], func(no *session.Refusal) {
			if len(left) == 1 {
				answered(no)
			} else if no == nil {
				step(left[1:]...)
			}
		})
	}
	e.reuse(httpHead, answered, func() { step(handshake[0], handshake[1], httpHead) })
}
