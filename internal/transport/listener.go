package transport

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/jsep"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/tcp"
	"github.com/steadycast/steadycast/internal/transport/udp"
)

// listener takes the sessions that others ask for. It owns the ports, the addresses that answers
// name, and the defence of the ports against floods. What the machine admits, it gives to the engine.
type listener struct {
	config *Config
	engine *engine
	poller *udp.Poller

	addr   netip.AddrPort
	udp    link.Link // nil unless listening
	tcp    *tcp.Port // nil unless listening with Config.TCP
	lookup lookup
	flood  flood // belongs to the loop
}

// Addr returns the UDP address listened on.
func (l *listener) Addr() netip.AddrPort { return l.addr }

// Accept judges an SDP offer whose token was good, and answers it. It fills in
// request's Codec and Layers from the offer before it asks Server.Admit. An
// unusable offer is refused as Denied, with what is wrong in the Detail. See also [WithCall].
func (l *listener) Accept(ctx context.Context, request session.Request, sdp string) (id session.ID, answer string, refusal *session.Refusal) {
	offer, err := jsep.ParseOffer(sdp, request.Role)
	if err != nil {
		return 0, "", &session.Refusal{Reason: session.Denied, Detail: err.Error()}
	}
	if offer.Tunnel.Agreed && !request.Steered {
		return 0, "", &session.Refusal{Reason: session.Denied, Detail: "a tunnel is for a viewer that steers; add steered=1 to the address"}
	}
	if request.Role == session.Publish {
		request.Codec, request.Layers = offer.Codec, len(offer.Terms.Streams)
	}
	local, agreed := newParty(), offer.Agreement
	local.Candidates = l.candidates(ctx)
	agreed.Terms.Streams = slices.Clone(agreed.Terms.Streams) // the machine may change them
	if id, refusal = l.admitOnLoop(ctx, request, agreed, &local); refusal != nil {
		return 0, "", refusal
	}
	return id, offer.Answer(local), nil
}

// admitOnLoop marks local with the session's loop, and returns once that has the session.
func (l *listener) admitOnLoop(ctx context.Context, request session.Request, agreed jsep.Agreement, local *jsep.Party) (id session.ID, refusal *session.Refusal) {
	for on := l.engine.crew.loops[0]; ; {
		next := on
		place := func() (ok bool) {
			next, ok = on.place(request)
			return ok
		}
		err := on.doOnce(ctx, place, func(units.Instant) {
			if next == on {
				id, refusal = l.admit(on, request, agreed, local)
			}
		})
		if err != nil {
			return 0, &session.Refusal{Reason: session.Busy, Detail: "the relay is stopping, or too far behind to answer"}
		} else if next == on {
			return id, refusal
		}
		on = next
	}
}

// place is session.Loop.Place, and starts the loop that it names.
func (e *Endpoint) place(request session.Request) (to *Endpoint, ok bool) {
	if e.loop == nil {
		return e, true
	}
	index, ok := e.loop.Place(request)
	return e.crew.employ(index), ok
}

func (l *listener) admit(to *Endpoint, request session.Request, agreed jsep.Agreement, local *jsep.Party) (session.ID, *session.Refusal) {
	if l.engine.server == nil || l.udp == nil {
		return 0, &session.Refusal{Reason: session.Denied, Detail: "this endpoint takes no offers"}
	}
	c, handshakes := l.engine.crew, int64(0)
	for _, e := range c.atWork() {
		handshakes += e.count.Handshaking.Load()
	}
	if handshakes >= session.MaxHandshakes {
		return 0, &session.Refusal{Reason: session.Busy, Detail: "too many handshakes are under way; try again in a moment"}
	}
	id := to.newID()
	if refusal := to.server.Admit(to.now, id, request); refusal != nil {
		return 0, refusal
	}
	local.Ufrag = string(to.mark()) + local.Ufrag[1:]
	p := to.add(id, *local)
	p.Agreement, p.role, p.wantsChannel = agreed, request.Role, agreed.DataChannel && request.Steered
	to.ufrags[local.Ufrag] = p
	to.suit(p, request)
	return id, nil
}

// Expect says that an offer from addr was accepted, so that a TCP connection from
// there need not compete with those that anybody can open.
func (l *listener) Expect(addr netip.Addr) {
	if l.tcp != nil {
		l.tcp.Expect(addr, handshakeTimeout)
	}
}

// listen opens the port.
func (l *listener) listen() error {
	conn, err := l.bind()
	if err != nil {
		return fmt.Errorf("cannot open the media port: %w", err)
	}
	l.addr = link.AddrPort(conn.LocalAddr())
	if l.udp, err = l.poller.Adopt(conn, udp.PortBuffer); err != nil {
		return fmt.Errorf("cannot use the media port: %w", err)
	}
	if _, err = l.lookup.ownAddresses(); err != nil && l.mediaPort().listsOwn() {
		return fmt.Errorf("cannot list this machine's addresses: %w; say which to advertise", err)
	}
	if l.tcp != nil {
		go l.tcp.Serve()
	}
	return nil
}

func (l *listener) closePorts() {
	if l.tcp != nil {
		l.tcp.Close()
	}
	if l.udp != nil {
		l.udp.Close()
	}
}

// bind opens the UDP port, and the TCP port of the same number if that is wanted.
func (l *listener) bind() (net.PacketConn, error) {
	for tries := 1; ; tries++ {
		conn, err := net.ListenPacket("udp", l.config.Listen)
		if err != nil || !l.config.TCP {
			return conn, err
		}
		if l.tcp, err = tcp.Listen(conn.LocalAddr().String(), l.engine.intake, &l.engine.count); err == nil {
			return conn, nil
		}
		conn.Close()
		if tries == 200 { // only a port that the system picks can do better next time, and on a busy host most are taken
			return nil, err
		}
	}
}

// Admit judges a request for a session on a WebSocket, whose token was good.
// Unless it is refused, Carry or End must follow.
func (l *listener) Admit(ctx context.Context, request session.Request, terms session.Terms) (session.ID, *session.Refusal) {
	return l.admitOnLoop(ctx, request, jsep.Agreement{Terms: terms}, new(newParty()))
}

// Carry opens an admitted session on a WebSocket, which the endpoint now owns.
func (l *listener) Carry(id session.ID, socket WebSocket) {
	e := l.engine.crew.carrier(id)
	if !e.inbox.put(func(units.Instant) { e.openOn(e.peers[id], socket) }) {
		socket.Close()
	}
}
