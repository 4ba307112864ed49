package player

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// patience bounds a dial, which a browser would keep up for half a minute.
	patience = 10 * time.Second
	// A carrier that brings control messages, and for this long none of the video that they speak of, is given up.
	unfedFor = 3 * time.Second
	// A relay greets every 100 ms, and an activation may echo a Pong that is up to 160 ms old.
	greetingLasts = 120 * time.Millisecond
	// Of dials that keep failing, one in so many starts from the best carrier, since the one that worked may do so no longer.
	afreshEvery = 6
)

// carriers is the viewer's session.Shell. It makes each session out of the first
// carrier that works: when one is in doubt, the next is tried beside it.
type carriers struct {
	browser Browser
	machine session.Machine
	network *Network
	now     units.Instant
	calls   []*call // no more than the viewer has sessions
	dials   int     // since a session last opened, but for a standby
}

// call is one of the viewer's sessions.
type call struct {
	id       session.ID // that of its first attempt
	relay    session.Address
	request  session.Request
	began    units.Instant
	first    Carrier
	tried    [WebSocket + 1]bool
	attempts []*attempt // once it is open, only the one that won
	open     bool
}

// Dial implements session.Shell.
func (cs *carriers) Dial(relay session.Address, request session.Request) session.ID {
	c := &call{relay: relay, request: request, began: cs.now, first: cs.network.first(cs.now, request)}
	if request.Purpose != session.Standby {
		if cs.dials++; cs.dials%afreshEvery == 0 {
			c.first = Audio
		}
	}
	cs.try(c, c.first)
	c.id, cs.calls = c.attempts[0].id, append(cs.calls, c)
	return c.id
}

func (cs *carriers) try(c *call, carrier Carrier) {
	c.tried[carrier] = true
	c.attempts = append(c.attempts, &attempt{id: cs.browser.Dial(carrier, c.relay, c.request), carrier: carrier, at: cs.now})
}

// Stalled implements session.Shell.
func (cs *carriers) Stalled(id session.ID) time.Duration {
	var latest units.Instant
	if c := cs.call(id); c != nil {
		for _, a := range c.attempts {
			latest = max(latest, a.at)
		}
	}
	return cs.now.Sub(latest)
}

// StepsBlindly implements failover.BlindShell.
func (*carriers) StepsBlindly() {}

// Send implements session.Shell.
func (cs *carriers) Send(id session.ID, head, body []byte) {
	if c := cs.call(id); c != nil && c.open {
		cs.browser.Send(c.attempts[0].id, head, body)
	}
}

// Close implements session.Shell.
func (cs *carriers) Close(id session.ID) {
	if c := cs.call(id); c != nil {
		cs.hangUp(c, func(*attempt) bool { return true })
		cs.calls = slices.DeleteFunc(cs.calls, func(other *call) bool { return other == c })
	}
}

func (cs *carriers) hangUp(c *call, unwanted func(*attempt) bool) {
	c.attempts = slices.DeleteFunc(c.attempts, func(a *attempt) bool {
		if unwanted(a) {
			cs.browser.Close(a.id)
			return true
		}
		return false
	})
}

func (cs *carriers) end(c *call, why session.Refusal) {
	cs.Close(c.id)
	cs.machine.Closed(cs.now, c.id, why)
}

func (cs *carriers) call(id session.ID) *call {
	for _, c := range cs.calls {
		if c.id == id {
			return c
		}
	}
	return nil
}

func (cs *carriers) find(connection session.ID) (*call, *attempt) {
	for _, c := range cs.calls {
		for _, a := range c.attempts {
			if a.id == connection {
				return c, a
			}
		}
	}
	return nil, nil
}

func (cs *carriers) stepped(now units.Instant, connection session.ID, step Step) {
	cs.now = now
	c, a := cs.find(connection)
	if a == nil || step <= a.step {
		return
	}
	if step == Answered {
		a.answer = now.Sub(a.at)
	}
	if a.step, a.at = step, now; step == Connected {
		// UDP was only slow. A WebSocket would win the race, and lose on every lossy link.
		cs.hangUp(c, func(rival *attempt) bool { return rival.carrier == WebSocket })
		c.tried[WebSocket] = false
	}
	cs.openIfWorking(c, a)
}

func (cs *carriers) openIfWorking(c *call, a *attempt) {
	if !a.works() {
		return
	}
	cs.hangUp(c, func(rival *attempt) bool { return rival != a })
	if c.open = true; a.carrier != c.first {
		cs.network.failedAt = cs.now
	}
	cs.network.works, cs.dials = a.carrier, 0
	cs.network.narrow = cs.network.narrow && a.carrier == WebSocket
	terms := a.carrier.terms()
	terms.Name = a.name
	cs.machine.Opened(cs.now, c.id, terms)
	// An answer to a greeting that has just come saves the join a round trip.
	if a.early != nil && cs.now.Sub(a.earlyAt) < greetingLasts {
		cs.machine.Receive(cs.now, a.earlyAt, c.id, a.early)
	}
}

func (cs *carriers) receive(now, arrived units.Instant, connection session.ID, datagram []byte) {
	cs.now = now
	switch c, a := cs.find(connection); {
	case a == nil:
	case c.open:
		a.watchForVideo(now, datagram)
		cs.machine.Receive(now, arrived, c.id, datagram)
		if a.holes.narrow(now, datagram) && a.carrier < WebSocket {
			*cs.network = Network{works: WebSocket, failedAt: now, narrow: true}
			cs.leaveUDP(c)
		} else if !a.fed && a.unfedAt != 0 && now.Sub(a.unfedAt) >= unfedFor && a.carrier < WebSocket {
			*cs.network = Network{works: a.carrier + 1, failedAt: now, narrow: a.carrier == Channel}
			cs.end(c, session.Refusal{Reason: session.Unreachable})
		}
	default:
		a.early, a.earlyAt = append(a.early[:0], datagram...), arrived
		cs.openIfWorking(c, a)
	}
}

// leaveUDP ends a call, and first all others that began by UDP, or the viewer would fail over to one of them.
func (cs *carriers) leaveUDP(active *call) {
	for _, c := range slices.Clone(cs.calls) {
		if c != active && len(c.attempts) > 0 && c.attempts[0].carrier < WebSocket {
			cs.end(c, session.Refusal{Reason: session.Unreachable})
		}
	}
	if len(active.attempts) > 0 { // the viewer may have closed it
		cs.end(active, session.Refusal{Reason: session.Unreachable})
	}
}

// watchForVideo notices a carrier that passes only small packets, as a path with too small an MTU does.
func (a *attempt) watchForVideo(now units.Instant, datagram []byte) {
	const small = 400 // bytes
	if a.fed = a.fed || len(datagram) > small; a.fed {
		return
	}
	if isVideo(datagram) {
		a.unfedAt = 0
	} else if kind, body, ok := control.Parse(datagram); ok && kind == control.KindPong && a.unfedAt == 0 {
		if pong, err := control.ParsePong(body); err == nil && pong.Epoch != control.Standby && pong.Layer != media.NoLayer {
			a.unfedAt = now
		}
	}
}

// ended takes a connection's end. unknown says that the relay may not know its carrier.
func (cs *carriers) ended(now units.Instant, connection session.ID, why session.Refusal, unknown bool) {
	cs.now = now
	c, a := cs.find(connection)
	if a == nil {
		return
	}
	if cs.hangUp(c, func(other *attempt) bool { return other == a }); len(c.attempts) > 0 {
		return
	}
	// What fails between the offer and the answer is the relay. At any other step it is the carrier.
	if !c.open && (a.step != Offered || unknown) {
		for next := a.carrier + 1; next <= WebSocket; next++ {
			if !c.tried[next] {
				cs.try(c, next)
				return
			}
		}
	}
	// A browser does not say whether it was the relay that ended a WebRTC connection.
	if why.Reason == session.Ended && (!c.open || a.carrier != WebSocket) {
		why.Reason = session.Unreachable
	}
	cs.end(c, why)
}

// advance tries further carriers where it is time to, and gives up dials that have taken too long.
func (cs *carriers) advance(now units.Instant) {
	cs.now = now
	for _, c := range slices.Backward(cs.calls) {
		if at, instead := c.doubt(); now >= at {
			cs.try(c, instead)
		} else if !c.open && now.Sub(c.began) >= patience {
			cs.end(c, session.Refusal{Reason: session.Unreachable})
			return // the viewer may have closed others
		}
	}
}

// due returns when advance has more to do, but for giving up, which is in no hurry.
func (cs *carriers) due() units.Instant {
	next := units.Never
	for _, c := range cs.calls {
		at, _ := c.doubt()
		next = min(next, at)
	}
	return next
}

// doubt returns when to try which further carrier.
func (c *call) doubt() (at units.Instant, instead Carrier) {
	at = units.Never
	for _, a := range c.attempts {
		if due, carrier := a.doubt(); !c.open && !c.tried[carrier] && due < at {
			at, instead = due, carrier
		}
	}
	return at, instead
}

// Keep implements session.Keeper, if the browser does.
func (cs *carriers) Keep(relay session.Address) {
	if browser, can := cs.browser.(session.Keeper); can {
		browser.Keep(relay)
	}
}
