package sim

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/scenario"
)

// connectLimit runs from the offer to the end of DTLS.
const connectLimit = 10 * time.Second

type state uint8

const (
	unknown state = iota // to its host: a relay that has not had the offer
	connecting
	open
	closed
)

// end is one host's half of a session. Both are made at Dial. Of the far one a
// host reads only what never changes.
type end struct {
	state   state
	dialled bool
	id      session.ID
	host    *host
	peer    *host
	far     *end
	flow    uint32
	camera  int // its number in the scenario
	request session.Request

	onWebSocket bool
	socket      *socket   // nil until it is connected
	subflows    *subflows // nil until it has asked for one, or been offered one
	session     *end      // whose subflow it is; nil if it is a session's first connection
	connection  int       // its number in the record
	paths       *paths    // nil unless it has several
	modem       *host     // at the dialler: the one that its handshake is on, if not the first
	consent
	account   account
	roundTrip time.Duration    // at the dialler: as its SYN found
	refusal   *session.Refusal // at the relay: what it said to the offer
	checks    int              // at the relay: how many came during the handshake
	stepped   time.Duration    // at the dialler: when the exchange under way began
	shaken    time.Duration    // at the dialler: how long its ClientHello took to be answered
	tlsTook   time.Duration    // and its TLS handshake, if it made one
	answered  bool             // at the dialler: the relay said yes
}

// newEnd returns the dialler's end of a new pair.
func (h *host) newEnd(address session.Address, request session.Request) *end {
	r := h.sim.byAddress[address]
	request.Holder = h.token
	near := &end{dialled: true, host: h, peer: r.host, camera: h.sim.cameras[request.Camera], request: request}
	near.enrol()
	near.lag.Best = &h.bestTrip
	near.flow = uint32(h.index)<<16 ^ uint32(len(h.kind))<<12 ^ uint32(near.id)
	near.far = &end{host: r.host, peer: h, far: near, flow: near.flow, camera: near.camera, request: request}
	return near
}

// Dial implements session.Shell.
func (h *host) Dial(address session.Address, request session.Request) session.ID {
	overTCP := h.kind == scenario.Viewers && h.sim.scenario.Viewers[h.index].OverTCP()
	request.FalseStart = request.Joins() && !overTCP
	near := h.newEnd(address, request)
	near.await()
	if !h.sim.scenario.CanDial(h.place, near.peer.place) {
		near.stepped = h.Now() // the edge's firewall drops every SYN
		return near.id
	}
	if near.onWebSocket = overTCP; overTCP {
		near.connect(upgrade)
	} else if request.Joins() && h.hopped {
		near.reuse(handshake[2], near.goOn(handshake[3:]), func() { near.connect(handshake) })
	} else {
		near.connect(handshake)
	}
	return near.id
}

// Stalled implements session.Shell.
func (h *host) Stalled(id session.ID) time.Duration {
	if e := h.ends[id]; e != nil {
		return h.Now() - e.stepped
	}
	return 0
}

// Close implements session.Shell.
func (h *host) Close(id session.ID) {
	if e := h.ends[id]; e != nil {
		e.hangUp()
	}
}

func (e *end) enrol() {
	e.id = session.ID(len(e.host.ends))
	e.host.ends = append(e.host.ends, e)
}

// await gives a session its time to connect.
func (e *end) await() {
	e.state = connecting
	e.after(connectLimit, connecting, func() {
		e.fail(session.Refusal{Reason: session.Unreachable, Detail: "the handshake timed out"})
	})
}

// forget ends the session on this host, and tells nobody.
func (e *end) forget() {
	if e.state = closed; e.session != nil {
		return
	}
	e.host.ends[e.id] = nil
	for _, sub := range e.subflows.ends() {
		if sub != nil && sub.state == open {
			sub.state = closed
			sub.socket.close()
		}
	}
}

// fail ends the session and tells the machine, unless it has ended already.
func (e *end) fail(why session.Refusal) {
	if e.state == connecting || e.state == open {
		e.forget()
		if e.socket != nil {
			e.socket.reset()
		}
		if e.session == nil {
			e.host.machine.Closed(e.host.now(), e.id, why)
			e.host.touch()
		}
	}
}

// client returns the dialler's address, as this end knows it.
func (e *end) client() netip.AddrPort {
	if e.dialled {
		return cmp.Or(e.modem, e.host).address
	}
	return e.remote
}

// after has f called when d has passed, if the session is still in that state.
// A frozen process notices when it wakes.
func (e *end) after(d time.Duration, still state, f func()) {
	e.host.After(d, func() {
		e.host.whenAwake(func() {
			if e.state == still {
				f()
			}
		})
	})
}

// opened tells the machine of the session.
func (e *end) opened() {
	now := e.host.Now()
	e.state, e.heard, e.checked, e.video = open, now, now, relaysStart
	e.openPaths()
	e.book()
	e.host.machine.Opened(e.host.now(), e.id, e.terms())
	e.host.touch()
	if e.socket != nil {
		e.socket.read() // what overtook the greeting
	}
}

var vp8 = session.Format{Media: 96, RTX: 97, Parity: 98}

// terms returns what an offer and its answer would agree.
func (e *end) terms() session.Terms {
	t := session.Terms{Remote: e.remote, Extensions: session.Extensions{TransportSeq: 1, Orientation: 2}}
	if e.dialled {
		t.Remote = e.peer.address
	}
	if e.dialled && e.request.FalseStart {
		t.FalseStart, t.RoundTrip, t.Roomy = true, e.shaken, session.Roomy(e.tlsTook, e.shaken)
	}
	if e.paths != nil {
		t.Paths = e.paths
	}
	t.Formats[media.VP8] = vp8
	if e.socket != nil {
		t.WebSocket, t.Framing = true, session.WebSocketTerms().Framing
	}
	streams := map[session.Role]int{session.Watch: 1, session.Publish: e.request.Layers, session.Pull: media.MaxLayers}
	for i := range uint32(streams[e.request.Role]) {
		ssrc := e.flow<<4 + 2*i + 1
		t.Streams = append(t.Streams, session.Stream{SSRC: ssrc, RTX: ssrc + 1})
	}
	return t
}
