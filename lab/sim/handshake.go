package sim

import (
	"net/netip"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	relays "github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// exchange is one round trip that the dialler starts.
type exchange struct {
	request, reply units.Bytes // with IP headers
	by             carrier
	patience       time.Duration // before a request that is one packet is repeated
	// serve runs on the relay's end.
	serve func(e *end, client netip.AddrPort) (answers bool, no *session.Refusal)
	work  step
}

type carrier uint8

const (
	syn carrier = iota // repeated ever more rarely, and by spare connections; a frozen relay's kernel answers it
	overTCP
	ice
	dtls
)

var (
	iceCheck = exchange{128, 92, ice, 80 * time.Millisecond, (*end).serveCheck, freeStep}

	// Every session pays for a new HTTPS connection, but for a hop: see idle.
	handshake = []exchange{
		{60, 60, syn, time.Second, (*end).serveTCP, freeStep},
		{1650, 3900, overTCP, 0, (*end).serveTCP, tlsStep},     // TLS 1.3, ML-KEM, two certificates
		{1900, 1500, overTCP, 0, (*end).serveOffer, offerStep}, // POST
		iceCheck,
		{220, 760, dtls, 120 * time.Millisecond, (*end).serveHello, helloStep},
		{620, 110, dtls, 120 * time.Millisecond, (*end).serveFinished, finishedStep},
	}

	httpDelete = exchange{600, 200, overTCP, 0, (*end).serveDelete, requestStep}
)

const (
	httpRefusal units.Bytes = 400
	tcpReset    units.Bytes = 40
	closeNotify units.Bytes = 67
)

// checksForHello is how many checks pay for the answer to a ClientHello, while the address is unproved.
const checksForHello = 2

// connect takes a dialled session through the exchanges that are left.
func (e *end) connect(left []exchange) {
	if len(left) == 0 && e.session != nil {
		e.joinSession()
		return
	} else if len(left) == 0 {
		e.opened()
		return
	}
	if left[0].by == ice || left[0].by == overTCP {
		e.lag.Add(e.host.Now() - e.stepped)
	}
	if e.stepped = e.host.Now(); left[0].by != syn && e.onWebSocket && e.socket == nil {
		e.plug()
	}
	if len(left) == 1 && e.request.FalseStart {
		e.opened() // whatever the machine sends follows the last flight
		e.exchange(left[0], func(*session.Refusal) {})
		return
	}
	if left[0].by == ice { // which comes after the answer, and DTLS does not wait for it
		e.answered = true
		e.leaveOpen()
		e.exchange(left[0], func(*session.Refusal) { e.stepped = e.host.Now() })
		left = left[1:]
	}
	e.exchange(left[0], e.goOn(left[1:]))
}

// goOn returns what follows an exchange of a handshake that begins now.
func (e *end) goOn(left []exchange) func(*session.Refusal) {
	began := e.host.Now()
	return func(no *session.Refusal) {
		if e.shaken = e.host.Now() - began; len(left) == len(handshake[2:]) {
			e.tlsTook = e.shaken
		}
		if no != nil {
			e.fail(*no)
		} else {
			e.connect(left)
		}
	}
}

// exchange calls done with the answer, unless the session's state has changed by then.
func (e *end) exchange(x exchange, done func(no *session.Refusal)) {
	far, during, roundTrip, answered := e.far, e.state, e.roundTrip, false
	send := func(from *end, size units.Bytes, client netip.AddrPort, effect func(netip.AddrPort)) {
		if x.by == overTCP {
			from.write(size, client, roundTrip, effect)
		} else {
			from.emit(size, client, x.by == syn && from.dialled, effect)
		}
	}
	askFrom := func(from netip.AddrPort, life time.Duration) {
		if answered {
			return
		}
		sent := e.host.Now()
		reply := func(client netip.AddrPort) {
			answers, no := x.serve(far, client)
			if !answers {
				return
			}
			size := x.reply
			if no != nil {
				size = min(size, httpRefusal)
			}
			send(far, size, client, func(netip.AddrPort) {
				if x.by == syn && answered {
					e.emit(tcpReset, client, true, func(netip.AddrPort) {})
				}
				if answered || e.state != during || e.host.Now()-sent > life {
					return
				}
				if answered = true; x.by == syn {
					e.roundTrip, e.modem = e.host.Now()-sent, e.host.modemAt(client)
				}
				done(no)
			})
		}
		send(e, x.request, from, func(client netip.AddrPort) { far.afterStep(x.work, func() { reply(client) }) })
	}
	ask := func(life time.Duration) {
		if x.by == overTCP || e.onWebSocket {
			askFrom(e.client(), life)
			return
		}
		for on := range session.Path(1 + len(e.host.modems)) {
			askFrom(e.host.modem(on).address, life)
		}
	}
	e.afterStep(x.work, func() {}) // a relay that dials has as much to do
	lag := e.lag                   // which a SYN has yet to learn
	patience := lag.Spacing(x.patience)
	var try func()
	try = func() {
		if ask(connectLimit); x.by != overTCP && !answered {
			e.after(patience, during, try)
		}
		if x.by == syn || lag.Doubles() {
			patience *= 2
		}
	}
	switch try(); {
	case x.by == syn && e.request.Purpose == session.Join:
		for i := range time.Duration(whip.Spares) {
			e.after(whip.FirstSpare+i*whip.SpareEvery, during, func() { ask(whip.SpareLife) })
		}
	case x.by == ice:
		for range checksForHello - 1 {
			ask(connectLimit)
		}
	}
}

func (e *end) serveTCP(netip.AddrPort) (bool, *session.Refusal) {
	if e.host.machine == nil || e.host.shut {
		return true, &session.Refusal{Reason: session.Unreachable, Detail: "connection refused"}
	}
	return true, nil
}

func (e *end) serveOffer(client netip.AddrPort) (bool, *session.Refusal) {
	h := e.host
	if h.machine == nil || h.shut {
		return e.serveTCP(client)
	}
	if h.sim.noMesh && relays.IsMesh(e.request) {
		return true, &session.Refusal{Reason: session.Busy}
	}
	if e.state == unknown {
		e.enrol()
		if e.refusal = h.machine.(session.Server).Admit(h.now(), e.id, e.request); e.refusal != nil {
			e.forget()
		} else {
			e.await()
		}
		if e.refusal == nil && e.request.Role == session.Publish && !e.request.Steered {
			h.control(func(now units.Instant) { h.sim.relays[h.index].process.AuditCamera(now, e.request.Camera) })
		}
		h.touch()
	}
	return true, e.refusal
}

func (e *end) serveCheck(client netip.AddrPort) (bool, *session.Refusal) {
	if e.state == connecting {
		e.remote = client
		if e.checks++; e.checks == 1 && e.request.FalseStart {
			e.host.machine.(session.Server).Checked(e.host.now(), e.id)
			e.host.touch()
		}
	}
	return e.state == connecting || e.state == open, nil
}

func (e *end) serveHello(netip.AddrPort) (bool, *session.Refusal) {
	paid := e.checks >= checksForHello
	if e.checks > 0 {
		e.checks++ // its own bytes pay for the next
	}
	return paid && (e.state == connecting || e.state == open), nil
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
	if e.socket != nil {
		e.socket.close()
	} else if was == open {
		e.signal(closeNotify, e.client(), func(netip.AddrPort) { e.far.fail(session.Refusal{Reason: session.Ended}) })
	}
	if e.answered {
		e.exchange(httpDelete, func(*session.Refusal) {})
	} else if e.dialled && was == connecting {
		e.abandon()
	}
}
