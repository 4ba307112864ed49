package sim

import (
	"net/netip"
	"time"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/lab/netem"
)

// exchange is one round trip that the dialler starts, and repeats until it is answered.
type exchange struct {
	request, reply units.Bytes // with IP headers
	// patience is the wait before a repeat.
	patience time.Duration
	tcp      bool // the wait grows with the round trip, and doubles with each repeat
	kernel   bool // a frozen relay's kernel answers for it
	// serve runs on the relay's end.
	serve func(e *end, client netip.AddrPort) (answers bool, no *session.Refusal)
}

const leastTCPTimeout = 200 * time.Millisecond

var (
	iceCheck = exchange{request: 128, reply: 92, patience: 80 * time.Millisecond, serve: (*end).serveUDP}

	// Every session pays for a new HTTPS connection: one to a standby or after
	// a failure always does.
	handshake = []exchange{
		{request: 60, reply: 60, patience: time.Second, tcp: true, kernel: true, serve: (*end).serveTCP}, // SYN
		{request: 1650, reply: 3900, patience: leastTCPTimeout, tcp: true, serve: (*end).serveTCP},       // TLS 1.3, ML-KEM, two certificates
		{request: 1900, reply: 1500, patience: leastTCPTimeout, tcp: true, serve: (*end).serveOffer},     // POST
		iceCheck,
		{request: 220, reply: 760, patience: 120 * time.Millisecond, serve: (*end).serveUDP},      // DTLS hellos
		{request: 620, reply: 110, patience: 120 * time.Millisecond, serve: (*end).serveFinished}, // DTLS keys
	}

	httpDelete = exchange{request: 600, reply: 200, patience: 2 * leastTCPTimeout, tcp: true, serve: (*end).serveDelete}
)

const (
	httpRefusal units.Bytes = 400
	closeNotify units.Bytes = 67
)

// connect takes a dialled session through the exchanges that are left.
func (e *end) connect(left []exchange, roundTrip time.Duration) {
	if len(left) == 0 {
		e.opened()
		return
	}
	x := left[0]
	e.stepped = e.host.Now()
	e.answered = e.answered || !x.tcp // what is not TCP comes after the answer
	if x.tcp && !x.kernel {
		x.patience += 2 * roundTrip
	}
	e.exchange(x, func(no *session.Refusal, took time.Duration) {
		if no != nil {
			e.fail(*no)
		} else {
			e.connect(left[1:], took)
		}
	})
}

// exchange calls done with the answer, and the time since the request was last
// sent. It gives up if the session's state changes, or after connectLimit.
func (e *end) exchange(x exchange, done func(no *session.Refusal, took time.Duration)) {
	var (
		far, during    = e.far, e.state
		request, reply flight // the first is the relay's to touch, the second the dialler's
		began, sent    = e.host.Now(), e.host.Now()
		replied        bool // this and the next are the relay's too
		repeatsAt      time.Duration
		answered       bool
		try            func()
	)
	serve := func(client netip.AddrPort) {
		answers, no := x.serve(far, client)
		if !answers || replied && far.host.Now() < repeatsAt {
			return
		}
		if x.tcp && !x.kernel {
			// TCP drops copies of a request, and repeats a reply only once that seems lost.
			replied, repeatsAt = true, far.host.Now()+leastTCPTimeout
		}
		size := x.reply
		if no != nil {
			size = min(size, httpRefusal)
		}
		far.sendFlight(size, client, false, &reply, func(netip.AddrPort) {
			if !answered && e.state == during {
				answered = true
				done(no, e.host.Now()-sent)
			}
		})
	}
	patience := x.patience
	try = func() {
		if sent = e.host.Now(); answered || sent-began > connectLimit {
			return
		}
		e.sendFlight(x.request, e.host.address, x.kernel, &request, serve)
		e.after(patience, during, try)
		if x.tcp {
			patience *= 2
		}
	}
	try()
}

// flight is which packets of a message have arrived, a bit for each.
type flight uint8

// sendFlight sends a message in as many packets as it takes. Copies fill in for
// lost ones, and whole runs on the far host each time that the set is complete.
func (e *end) sendFlight(size units.Bytes, client netip.AddrPort, kernel bool, got *flight, whole func(client netip.AddrPort)) {
	count := (size + netem.MTU - 1) / netem.MTU
	for i := range count {
		p := newPacket(nil, nil)
		p.size, p.kernel, p.flow, p.client = min(netem.MTU, size-i*netem.MTU), kernel, e.flow, client
		p.effect = func(client netip.AddrPort) {
			if *got |= 1 << i; *got == 1<<count-1 {
				*got = 0
				whole(client)
			}
		}
		e.host.transmit(p, e.peer)
	}
}

func (e *end) serveTCP(netip.AddrPort) (bool, *session.Refusal) {
	if e.host.machine == nil {
		return true, &session.Refusal{Reason: session.Unreachable, Detail: "connection refused"}
	}
	return true, nil
}

func (e *end) serveOffer(client netip.AddrPort) (bool, *session.Refusal) {
	h := e.host
	if h.machine == nil {
		return e.serveTCP(client)
	}
	if e.state == unknown {
		e.enrol()
		if e.refusal = h.machine.(session.Server).Admit(h.now(), e.id, e.request); e.refusal != nil {
			e.forget()
		} else {
			e.await()
		}
		h.touch()
	}
	return true, e.refusal
}

func (e *end) serveUDP(client netip.AddrPort) (bool, *session.Refusal) {
	if e.state == connecting {
		e.remote = client
	}
	return e.state == connecting || e.state == open, nil
}

func (e *end) serveFinished(netip.AddrPort) (bool, *session.Refusal) {
	if e.state == connecting {
		e.opened()
	}
	return e.state == open, nil
}

func (e *end) serveDelete(netip.AddrPort) (bool, *session.Refusal) {
	e.fail(session.Refusal{Reason: session.Ended})
	return true, nil
}

// hangUp ends a session and tells the far end: by DTLS, which may be lost, and
// from the dialler also by HTTP, if it has had an answer to delete.
func (e *end) hangUp() {
	was := e.state
	e.forget()
	if was == open {
		e.signal(closeNotify, e.client(), func(netip.AddrPort) { e.far.fail(session.Refusal{Reason: session.Ended}) })
	}
	if e.answered {
		e.exchange(httpDelete, func(*session.Refusal, time.Duration) {})
	}
}
