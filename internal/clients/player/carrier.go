package player

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Carrier is a way of getting datagrams into a page. journal/decisions/clients/carriers-into-the-page.md compares them.
type Carrier uint8

// The carriers, best first.
const (
	Audio     Carrier = iota // UDP, as the packets of an audio stream; no browser promises to pass them
	Channel                  // UDP, as a data channel's messages, which the browser acknowledges at a cost
	WebSocket                // TCP, which gets through wherever the page did
)

func (c Carrier) String() string { return [...]string{"audio", "channel", "websocket"}[c] }

func (c Carrier) terms() session.Terms {
	if c == WebSocket {
		return session.WebSocketTerms()
	}
	return session.TunnelTerms()
}

// Step is how far a connection has got. A WebSocket goes from Offered straight to Ready.
type Step uint8

// The steps.
const (
	Dialled   Step = iota
	Offered        // the browser has what the carrier needs, and has asked the relay
	Answered       // the relay has accepted
	Connected      // UDP gets there and back
	Ready          // the page can send
)

// retryAfter is how long a carrier that has failed is passed over.
const retryAfter = time.Minute

// Network is what a page has learnt of the way to the relays, which outlasts each player.
// The zero Network is ready to use.
type Network struct {
	works    Carrier
	failedAt units.Instant // when a better one last did not
	narrow   bool          // UDP connects, and loses video. A standby is sent none, and could not tell
	// left is the viewer that was closed last, which knows what the link carries.
	left   *viewer.Viewer
	leftAt units.Instant
}

// first returns the carrier that a dial begins with. Networks change, so the best is
// tried again now and then, though never by a viewer whose relays have just failed it.
func (n *Network) first(now units.Instant, request session.Request) Carrier {
	if request.Purpose == session.Failover || request.Purpose == session.Standby && n.narrow || now.Sub(n.failedAt) < retryAfter {
		return n.works
	}
	return Audio
}

// attempt is one connection, by one carrier.
type attempt struct {
	id      session.ID
	carrier Carrier
	name    session.Address // what the relay calls itself
	step    Step
	at      units.Instant // of that step
	answer  time.Duration // how long the relay took to answer, which is at least a round trip
	// early is the last datagram to come before the page could send. A relay greets as soon as it can.
	early   []byte
	earlyAt units.Instant
	// unfedAt is since when the relay has claimed to be sending video, while none has ever come.
	unfedAt units.Instant
	fed     bool
	holes   holes
}

// works reports whether the connection can be given to the viewer. A browser may
// swallow false audio and say nothing, so that must be seen to arrive.
func (a *attempt) works() bool { return a.step == Ready && (a.carrier != Audio || a.early != nil) }

// doubt returns when the carrier falls under suspicion unless it makes a step, and which to
// try beside it then. A relay that does not answer is no carrier's fault, and the viewer's to deal with.
func (a *attempt) doubt() (at units.Instant, instead Carrier) {
	const grace = 250 * time.Millisecond // for a lost packet, or a busy browser
	switch a.step {
	case Answered: // UDP is blocked
		// An answer may hold four round trips, and a long one need not be waited out: ICE
		// takes one and a WebSocket at least two, so UDP that works still comes first.
		return a.at.Add(grace + min(a.answer*3/2, 100*time.Millisecond)), WebSocket
	case Connected: // a firewall lets ICE through, and not DTLS
		return a.at.Add(6*grace + 4*a.answer), WebSocket
	case Ready:
		return a.at.Add(grace), Channel
	default:
		return units.Never, a.carrier
	}
}
