package transport

import (
	"cmp"
	"fmt"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A machine in a hurry gives up each dial before that times out, and so is never told why none opens.
// The dialler can say how far they get.

const (
	// obstacleAfter is how long dials must have come to nothing. A far relay takes a good part of it.
	obstacleAfter = 2 * time.Second
	// mediaSilence is how long a relay that has taken an offer is given to be heard on its media port.
	mediaSilence = time.Second
)

// Obstacle is where the furthest of some dials stands.
type Obstacle struct {
	// Cause is for a person, and empty if there is nothing to say yet.
	Cause string
	// Accepted says that a relay has taken the offer.
	Accepted bool
}

// Obstacle returns what keeps the dials under way from opening. Only the loop may call it.
func (d *dialler) Obstacle() Obstacle {
	now := d.engine.now
	if d.tryingSince == 0 || now.Sub(d.tryingSince) < obstacleAfter {
		return Obstacle{}
	}
	var furthest *peer
	for _, p := range d.engine.peers {
		if p.caller != nil && p.state == connecting && (furthest == nil || p.isAhead(furthest, now)) {
			furthest = p
		}
	}
	if furthest == nil {
		return Obstacle{}
	}
	obstacle := Obstacle{Cause: furthest.obstacle(now), Accepted: furthest.stage(now) >= awaitingChecks}
	if obstacle.Accepted && d.noWebSocket != "" {
		obstacle.Cause += " A WebSocket fails too; does a proxy refuse it, or is the relay older than this client? It says: " + d.noWebSocket
	}
	return obstacle
}

// noteWebSocketRefusal runs off the loop. It keeps the first, which a log then says once.
func (d *dialler) noteWebSocketRefusal(p *peer, refusal *session.Refusal) {
	d.engine.inbox.put(func(units.Instant) {
		if p.state == connecting { // and was not given up
			d.noWebSocket = cmp.Or(d.noWebSocket, refusal.Detail)
		}
	})
}

// stage is what a dial is waiting for.
type stage uint8

const (
	awaitingConnection stage = iota
	awaitingAnswer
	awaitingChecks
	awaitingDTLS
)

// stage leaves out a step that has only just been made, since the next may well follow.
func (p *peer) stage(now units.Instant) stage {
	c := p.caller
	switch {
	case c.answered == 0 && !c.connected.Load():
		return awaitingConnection
	case c.answered == 0, now.Sub(c.answered) < mediaSilence:
		return awaitingAnswer
	case p.path == nil, now.Sub(c.chosen) < mediaSilence:
		return awaitingChecks
	default:
		return awaitingDTLS
	}
}

// isAhead breaks a tie by the relays' names, so that a log does not go back and forth between them.
func (p *peer) isAhead(other *peer, now units.Instant) bool {
	if ours, theirs := p.stage(now), other.stage(now); ours != theirs {
		return ours > theirs
	}
	return p.caller.relay < other.caller.relay
}

func (p *peer) obstacle(now units.Instant) string {
	relay := p.caller.relay
	switch p.stage(now) {
	case awaitingConnection:
		return fmt.Sprintf("no connection to %s has been made; is the network up, is the address right, and does a firewall or a proxy stand in the way?", relay)
	case awaitingAnswer:
		return fmt.Sprintf("%s takes a connection, and is slow to answer; is the relay paused or overloaded, or the link very slow?", relay)
	case awaitingChecks:
		return fmt.Sprintf("%s takes the offer, but nothing comes from its media port, %s; does a firewall block UDP, or is the relay's --advertise wrong?",
			relay, p.Remote.Candidates[0].Addr)
	default:
		return fmt.Sprintf("%s answers on its media port, but the DTLS handshake does not finish; does the path lose large packets, or a firewall block DTLS?", relay)
	}
}
