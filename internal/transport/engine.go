package transport

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/stun/v4"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/outbox"
	"github.com/steadycast/steadycast/internal/transport/seal"
	"github.com/steadycast/steadycast/internal/transport/tcp"
)

// engine carries packets between links and the machine. It owns every session, whoever began it:
// its paths, ICE, DTLS, keys and data channel. It opens no socket.
type engine struct {
	config     *Config
	crew       *crew
	index      int // of its loop there
	inbox      *inbox
	intake     tcp.Receiver // of what connections read
	webSockets *tcp.Poller  // those that the loop reads; nil unless listening
	dialler    *dialler     // is told what happens to its sessions
	port       link.Link    // the listener's, which sessions share; nil if there is none
	count      link.Counters
	background sync.WaitGroup // what should finish before Run returns

	// The rest belongs to the loop.
	outbox  outbox.Outbox
	machine session.Machine
	server  session.Server // the machine, if it is one
	onEnd   func(session.ID)
	now     units.Instant // as last told to the machine

	peers  map[session.ID]*peer
	ufrags map[string]*peer
	routes map[link.Route]*path
	checks map[transactionID]*path // unanswered

	ticks, lulls channelTimers

	addressee *peer // of the last datagram, in or out, and most likely of the next Send

	hadVideo  bool // in or out, since the loop last rested
	nextSweep units.Instant
	portJunk  uint64 // datagrams that a sieve could have stopped
	searches  allowance
	seekers   *atomic.Int32 // set while it looks at a datagram that another loop has disowned

	// Scratch.
	message, reply stun.Message
	plain, wrapped []byte
	lone           [1][]byte
	loneTrain      [1]link.Train
}

// OnEnd has f called on its loop whenever a session ends, whoever ended it.
// Call it before Run.
func (e *engine) OnEnd(f func(session.ID)) {
	for _, loop := range e.crew.loops {
		loop.onEnd = f
	}
}

// EndIfIdle is End for a session that has been silent for so long or, if evenConnecting, has yet to open.
func (e *engine) EndIfIdle(ctx context.Context, id session.ID, silence time.Duration, evenConnecting bool, why session.Refusal) (ended bool) {
	e = &e.crew.carrier(id).engine
	err := e.inbox.do(ctx, func(now units.Instant) {
		p := e.peers[id]
		if ended = p != nil && (p.state == open && now.Sub(p.heard) >= silence || p.state == connecting && evenConnecting); ended {
			e.end(p, why)
		}
	})
	return err == nil && ended
}

// End ends a session from outside the machine, which is told through Closed:
// for a DELETE, or a token that has expired. It reports whether there was one.
func (e *engine) End(ctx context.Context, id session.ID, why session.Refusal) (found bool) {
	e = &e.crew.carrier(id).engine
	err := e.inbox.do(ctx, func(units.Instant) {
		var p *peer
		if p, found = e.peers[id]; found {
			e.end(p, why)
		}
	})
	return err == nil && found
}

func (e *engine) close(id session.ID) {
	if p := e.peers[id]; p != nil {
		e.remove(p)
	}
}

// peer returns a session, which may have just closed, or nil.
func (e *engine) peer(id session.ID) *peer {
	if e.addressee == nil || e.addressee.id != id {
		e.addressee = e.peers[id]
	}
	return e.addressee
}

func (e *engine) send(id session.ID, head, body []byte) {
	p := e.peer(id)
	if p == nil || p.state != open {
		return
	}
	if len(head) < minDatagram || link.IsRTCP(head) && len(body) > 0 {
		head, body = slices.Concat(head, body), nil // the head must say what kind it is
	}
	if len(head) < minDatagram || tooLarge(head, body) {
		e.count.Drop(Unsendable, 1)
		return
	}
	isControl := false
	if link.IsRTCP(head) {
		isControl = e.settleBefore(head)
	} else {
		e.hadVideo = true
	}
	switch {
	case p.several != nil:
		p.several.send(head, body)
	case p.tunnelled && p.audio.payloadType == 0, !p.tunnelled && p.wantsChannel && isControl:
		e.sendOnChannel(p, head, body)
	case !p.tunnelled && p.fragments != nil:
		p.fragments.Send(e.now, head, body)
	default:
		to := e.outbox.To(e.now, &p.Stream)
		e.post(p, &to, head, body)
	}
}

func tooLarge(head, body []byte) bool {
	return len(head)+len(body) > link.MaxDatagram-seal.MaxTrailer-tunnelHeader
}

// post gives the outbox a datagram, in the session's audio tunnel if it has one.
func (e *engine) post(p *peer, to *outbox.Writer, head, body []byte) {
	if p.tunnelled {
		e.sendInTunnel(p, to, head, body)
		return
	}
	p.largestSent = max(p.largestSent, len(head)+len(body))
	to.Add(head, body)
}

// settleBefore keeps a Release from overtaking any video. It reports whether the datagram is a control message.
func (e *engine) settleBefore(datagram []byte) bool {
	kind, _, isControl := control.Parse(datagram)
	if isControl && kind == control.KindRelease {
		e.outbox.Settle()
	}
	return isControl
}

// Lateness returns how much later than decided a session's packet left, at the least.
// It belongs to the loop.
func (e *engine) Lateness(id session.ID, decided units.Instant) time.Duration {
	if p := e.peer(id); p != nil {
		return p.Lateness(decided)
	}
	return 0
}
