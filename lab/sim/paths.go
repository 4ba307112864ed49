package sim

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"github.com/pion/transport/v5/replaydetector"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/session/multipath"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/transport/seal"
)

// paths is one end's side of an open session whose dialler has several modems. It implements session.Paths.
type paths struct {
	multipath.Table
	end    *end
	client [session.MaxPaths]netip.AddrPort // at the relay: where each last proved to be
	index  uint32                           // of the last RTCP packet sent
	// SRTP drops second copies, and what is far behind the newest. Nothing else does.
	rtcp replaydetector.ReplayDetector
	rtp  map[uint32]replaydetector.ReplayDetector
}

// modem returns what has the address and the routes of one of a client's paths.
func (h *host) modem(on session.Path) *host {
	if on == 0 {
		return h
	}
	return h.modems[on-1]
}

// modemAt returns the one with an address, or else the first.
func (h *host) modemAt(address netip.AddrPort) *host { return h.modem(h.pathAt(address)) }

func (h *host) pathAt(address netip.AddrPort) session.Path {
	for i, modem := range h.modems {
		if modem.address == address {
			return session.Path(i + 1)
		}
	}
	return 0
}

func (e *end) dialler() *host {
	if e.dialled {
		return e.host
	}
	return e.peer
}

// openPaths starts with the path of the handshake alone. Real checks have opened the others by then.
func (e *end) openPaths() {
	if len(e.dialler().modems) == 0 || e.socket != nil {
		return
	}
	e.paths = &paths{end: e, rtcp: replaydetector.New(seal.RTCPReplayWindow, math.MaxUint32), rtp: map[uint32]replaydetector.ReplayDetector{}}
	e.paths.prove(e.client())
}

func (p *paths) prove(client netip.AddrPort) {
	h := p.end.dialler()
	on := h.pathAt(client)
	p.client[on], p.end.heard = client, p.end.host.Now()
	p.Proved(on, h.metered.Has(on))
}

func (p *paths) address(on session.Path) netip.AddrPort {
	if p.end.dialled {
		return p.end.host.modem(on).address
	}
	return p.client[on]
}

// SendOn implements session.Paths.
func (p *paths) SendOn(on session.Path, head, body []byte) {
	if e := p.end; e.state == open {
		p.Carried(e.host.now(), on)
		e.host.sendVia(e, p.address(on), 0, head, body)
	}
}

// send sends RTCP on every path that is in use.
func (p *paths) send(head, body []byte) {
	e := p.end
	p.index++
	set := p.Message(e.host.now())
	for on := range session.Path(session.MaxPaths) {
		if set.Has(on) {
			e.host.sendVia(e, p.address(on), p.index, head, body)
		}
	}
	if e.nextCheck() < e.booked {
		e.book()
	}
}

// takes notes a datagram, and reports whether SRTP would let it through.
func (p *paths) takes(packet *packet) bool {
	on := p.end.dialler().pathAt(packet.client)
	p.Heard(on)
	window, index := p.rtcp, uint64(packet.index)
	if d := packet.datagram; !wire.IsRTCP(d) {
		ssrc := binary.BigEndian.Uint32(d[8:])
		if p.Carried(p.end.host.now(), on); p.rtp[ssrc] == nil {
			p.rtp[ssrc] = replaydetector.WithWrap(seal.ReplayWindow, math.MaxUint16)
		}
		window, index = p.rtp[ssrc], uint64(binary.BigEndian.Uint16(d[2:]))
	}
	accept, fresh := window.Check(index)
	if fresh {
		accept()
	}
	return fresh
}

func (p *paths) nextCheck() time.Duration {
	h, due := p.end.host, units.Never
	for on := range session.Path(1 + len(h.modems)) {
		due = min(due, p.CheckDue(on))
	}
	return max(h.clock.When(max(due, h.now()).Sub(boot)), h.Now()) + turn
}

// check sends the dialler's checks that are due. The relay challenges an address that is new to it.
func (p *paths) check() {
	e, now := p.end, p.end.host.now()
	for on := range session.Path(1 + len(e.host.modems)) {
		if now >= p.CheckDue(on) {
			p.Checked(now, on)
			p.ask(on, p.address(on))
		}
	}
}

func (p *paths) ask(on session.Path, client netip.AddrPort) {
	e := p.end
	e.signal(iceCheck.request, client, func(netip.AddrPort) {
		far := e.far
		if far.state != open || far.paths == nil {
			return
		}
		far.heard = far.host.Now()
		far.paths.Heard(on)
		far.signal(iceCheck.reply, client, p.prove)
		if !far.dialled && far.paths.client[on] != client {
			far.paths.ask(on, client)
		}
	})
}
