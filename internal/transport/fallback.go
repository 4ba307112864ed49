package transport

import (
	"context"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// checksFirst is how long UDP has to itself, beyond a round trip: three checks.
	checksFirst = 5 * checkInterval / 2
	// retryUDP is how long a client that found UDP blocked takes that as known.
	retryUDP = time.Minute
	// stuckAfter is some twenty repeats of a DTLS flight.
	stuckAfter = 2500 * time.Millisecond
)

// Upgrade asks a relay for a session on a WebSocket. It is called off the loop,
// and must return when ctx ends.
type Upgrade func(ctx context.Context, relay session.Address, request session.Request) (WebSocket, *session.Refusal)

// fallback is what a client has learnt of its network. It races its carriers as
// Happy Eyeballs (RFC 8305) races addresses: UDP has a head start, and the
// outcome is remembered, so that a failover does not wait to learn it again.
type fallback struct {
	udpWorked bool          // at the last try
	blocked   units.Instant // when a WebSocket last won, or UDP passed only checks; zero if it has answered since
}

// skipsUDP reports whether to dial a WebSocket first. Only a standby has the time to look for UDP again.
func (f *fallback) skipsUDP(now units.Instant, request session.Request) bool {
	return f.blocked != 0 && (request.Purpose != session.Standby || now.Sub(f.blocked) < retryUDP)
}

// headStart returns how long after an answer to wait for UDP. Signalling takes
// at least a round trip, and mostly two or three. Where UDP has worked, a
// silence is more likely to be an outage, which a WebSocket would share.
func (f *fallback) headStart(signalling time.Duration) time.Duration {
	if f.udpWorked {
		return udpHeadStart / 2
	}
	return min(checksFirst+signalling/2, udpHeadStart/2)
}

// passesOnlyChecks reports whether a dial's DTLS stands, though its checks are answered at
// once. The path then loses large packets, or all but STUN, and would do the same to the next dial.
func (p *peer) passesOnlyChecks(now units.Instant) bool {
	c := p.caller
	return c != nil && p.state == connecting && p.path != nil &&
		now.Sub(c.answered) >= stuckAfter && now.Sub(p.heard) < udpHeadStart/2 && c.lag.Spacing(0) == 0
}

// learnThatUDPWorks follows a dial's first answer, if that came by UDP.
func (d *dialler) learnThatUDPWorks() { d.fallback = fallback{udpWorked: true} }

// learnFromEnd takes what a session that is about to be removed says of UDP.
func (d *dialler) learnFromEnd(p *peer) {
	if p.passesOnlyChecks(d.engine.now) && !d.hearsByUDP() {
		d.fallback = fallback{blocked: d.engine.now}
	}
}

// hearsByUDP reports whether an open session is doing well on UDP. A handshake that stands is then its relay's fault.
func (d *dialler) hearsByUDP() bool {
	for _, p := range d.dialled {
		if p.state == open && p.path != nil && p.caller.byUDP(p.path) && d.engine.now.Sub(p.heard) < udpHeadStart {
			return true
		}
	}
	return false
}

// aged returns a publisher's request with its Age as it is now, some while into the dial.
func (p *peer) aged(request session.Request) session.Request {
	if request.Run != 0 {
		request.Age += Now().Sub(p.began)
	}
	return request
}

// dialWebSocket runs off the loop. The WebSocket is taken unless UDP has answered first.
func (d *dialler) dialWebSocket(p *peer, request session.Request) *session.Refusal {
	socket, refusal := d.config.Upgrade(p.caller.traced(p.ctx), p.caller.relay, p.aged(request))
	if refusal != nil {
		d.noteWebSocketRefusal(p, refusal)
		return refusal
	}
	if socket.Hangup != nil {
		context.AfterFunc(p.ctx, socket.Hangup)
	}
	queued := d.engine.inbox.put(func(now units.Instant) {
		if p.path != nil {
			socket.Close()
			return
		}
		if p.caller.answered != 0 {
			d.fallback = fallback{blocked: now}
		}
		p.caller.withdraw()
		p.Terms = session.WebSocketTerms()
		if request.Role == session.Publish {
			p.Terms = session.PublishTerms(request.Codec, request.Layers)
		}
		p.Terms.Name = socket.Name
		d.engine.openOn(p, socket)
	})
	if !queued {
		socket.Close()
	}
	return nil
}

// raceWebSocket dials one beside a session's ICE checks, once they have had
// their head start. It returns when to call it again.
func (d *dialler) raceWebSocket(p *peer, now units.Instant) units.Instant {
	c := p.caller
	if c.triedWebSocket || p.path != nil || d.config.Upgrade == nil {
		return units.Never
	}
	wait := d.fallback.headStart(c.answered.Sub(p.began))
	if d.fallback.udpWorked {
		wait = c.lag.Spacing(wait/2) * 2 // its answer may be in a queue, which a second handshake would lengthen
	}
	publishes := c.request.Role == session.Publish
	if publishes { // it keeps its carrier for hours, and every viewer pays for a poor one
		wait = max(wait, udpHeadStart)
	}
	if due := c.answered.Add(wait); now < due {
		return due
	}
	if publishes && d.hearsByUDP() { // the fault is this relay's, and another may take UDP
		return now.Add(checkInterval)
	}
	c.triedWebSocket = true
	request := c.request
	request.Insist = true // this relay has said yes once
	// If it is refused, ICE goes on, and may yet find a way over TCP.
	d.engine.background.Go(func() { d.dialWebSocket(p, request) })
	return units.Never
}
