package sim

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/tcp"
	"github.com/steadycast/steadycast/lab/vtime"
)

const (
	// boot is what a true clock reads at time zero: far enough above zero for
	// any offset that a scenario may give.
	boot = units.Instant(1000 * time.Hour)
	// turn is the least time from one Advance to the next that it asks for.
	turn = 5 * time.Microsecond
)

// host is a computer that runs one machine. It is that machine's session.Shell.
type host struct {
	*vtime.Island
	sim     *sim
	kind    scenario.Peers // Cluster, for a relay
	index   int            // among its kind
	clock   scenario.Clock
	address netip.AddrPort
	place   scenario.Place
	token   session.Holder // a client's, if it has one

	machine session.Machine // nil while no process runs
	timer   *vtime.Timer
	ends    []*end    // by ID; nil once closed
	sockets []*socket // a relay's

	bestTrip  time.Duration  // see session.Lag
	idle      map[*host]idle // a viewer's, by relay
	hopped    bool
	startedAt time.Duration // a relay's process

	up, down route     // a client's way to the relays of its area, and back
	far      []*farWay // by relay, its ways to the others
	modems   []*host   // a client's paths after the first; each has only an address and routes
	metered  session.PathSet
	backbone []route           // a relay's way to each other one
	cuts     []*scenario.Fault // the isolations in force
	degraded *degradation      // nil unless a relay has that fault
	side     int               // of a split of the cluster, which nothing between relays crosses
	confined bool              // it is a client that reaches only the relays of its side
	audible  bool              // it is confined one way only: the others still hear it
	shut     bool              // it is a relay whose HTTP side is dead
	onlyUDP  bool              // all TCP to and from it is lost
	core     *core             // a relay's process has one if the scenario charges for its work
	backlog
}

var _ session.Shell = (*host)(nil)

func (m *sim) newHost(island *vtime.Island, kind scenario.Peers, index int, clock scenario.Clock) *host {
	h := &host{Island: island, sim: m, kind: kind, index: index, clock: clock, ends: []*end{nil}}
	h.timer = island.Timer(h.advance)
	return h
}

// instant returns what the host's clock reads at a true time.
func (h *host) instant(at time.Duration) units.Instant { return boot.Add(h.clock.Read(at)) }

func (h *host) now() units.Instant { return h.instant(h.Now()) }

func (h *host) stock() *stock { return &h.sim.stocks[h.Worker()] }

// touch has Advance called, after whatever else happens at this instant.
func (h *host) touch() {
	if h.core != nil {
		h.core.loop.due = h.Now()
		h.core.wake()
	} else {
		h.timer.Set(h.Now())
	}
}

func (h *host) advance() {
	if h.machine == nil || h.freezes > 0 {
		return
	}
	h.timer.Set(h.nextAdvance(h.machine.Advance(h.now())))
}

// nextAdvance returns the true time for an Advance that the machine has asked for.
func (h *host) nextAdvance(asked units.Instant) time.Duration {
	if asked == units.Never {
		return vtime.Never
	}
	return max(h.clock.When(max(asked, 0).Sub(boot)), h.Now()+turn)
}

// arrive takes a packet from the network.
func (h *host) arrive(p *packet) {
	switch {
	case h.kind != scenario.Cluster && p.client != h.modemAt(p.client).address: // one that it had before
		h.stock().release(p)
	case h.cuts != nil && h.isCut(p.from.kind, scenario.Inbound), h.degraded.loses(p.from.kind, scenario.Inbound):
		h.stock().release(p)
	case h.freezes > 0 && !p.kernel, h.lag > 0 && p.isFeedback():
		h.hold(p)
	default:
		h.take(p)
	}
}

// take hands a packet to the process, which reads it at once unless it pays for its work.
func (h *host) take(p *packet) {
	if h.core != nil && !p.kernel {
		h.core.loop.receive(p)
		h.core.wake()
	} else {
		h.handle(p)
	}
}

func (h *host) handle(p *packet) {
	switch e := p.end; {
	case p.effect != nil:
		p.effect(p.client)
	case e.state == open && e.paths != nil && !e.paths.takes(p):
	case e.state == open:
		e.hears(p.client, !wire.IsRTCP(p.datagram))
		h.machine.Receive(h.now(), h.instant(p.arrived), e.id, p.datagram)
		h.touch()
	}
	h.stock().release(p)
}

// transmit sends a packet whose size and content are set.
func (h *host) transmit(p *packet, to *host) {
	p.from, p.to = h, to
	if h.degraded != nil {
		h.transmitDegraded(p)
	} else {
		h.emit(p)
	}
}

// emit puts a packet on the network, unless a cut loses it.
func (h *host) emit(p *packet) {
	switch to := p.to; {
	case h.isCut(to.kind, scenario.Outbound), (h.confined && !h.audible || to.confined) && h.side != to.side:
		h.stock().release(p)
	case p.kernel && (h.onlyUDP || to.onlyUDP), h.isSplitFrom(to):
		h.stock().release(p)
	case h.kind != scenario.Cluster:
		p.launch(h.Island, h.modemAt(p.client).wayTo(to).up)
	case to.kind != scenario.Cluster:
		p.launch(h.Island, to.modemAt(p.client).wayTo(h).down)
	case h.side != to.side && h != h.sim.bus.host:
		h.stock().release(p)
	default:
		p.launch(h.Island, &h.backbone[to.index])
	}
}

func (h *host) isCut(from scenario.Peers, direction scenario.Direction) bool {
	for _, cut := range h.cuts {
		if cut.Cuts(from, direction) {
			return true
		}
	}
	return false
}

// srtcpIndex is what SRTP adds to RTCP beyond session.Overhead.
const srtcpIndex units.Bytes = 4

// Send implements session.Sender.
func (h *host) Send(id session.ID, head, body []byte) {
	e := h.ends[id]
	if e == nil || e.state != open {
		return
	}
	h.tapAsk(e, head)
	if e.socket != nil {
		e.sendOnSocket(head, body)
		return
	}
	if e.paths != nil {
		e.paths.send(head, body)
		return
	}
	h.sendVia(e, e.client(), 0, head, body)
}

// sendVia sends a datagram from or to the dialler at an address.
func (h *host) sendVia(e *end, client netip.AddrPort, index uint32, head, body []byte) {
	size := units.Bytes(len(head)+len(body)) + session.Overhead
	if wire.IsRTCP(head) {
		size += srtcpIndex
	} else {
		h.tap(e, head, size)
	}
	p := h.stock().packet(head, body)
	p.end, p.size = e.far, size
	p.flow, p.client, p.index = e.flow, client, index
	h.transmit(p, e.peer)
}

func (e *end) sendOnSocket(head, body []byte) {
	if video := !wire.IsRTCP(head); e.socket.write(head, body, video) && video {
		e.host.tap(e, head, units.Bytes(len(head)+len(body))+messageOverhead+tcp.Headers)
	}
}

// tap records an RTP packet, as someone with the keys would see it on the wire.
func (h *host) tap(e *end, header []byte, size units.Bytes) {
	const padded, payloadType = 0x20, 0x7f // RFC 3550 §5.1
	kind, stamp := record.Video, binary.BigEndian.Uint32(header[4:])
	if header[0]&padded != 0 {
		kind = record.Padding
	} else if header[1]&payloadType != vp8.Media {
		kind = record.Repair
	}
	switch to := e.peer; {
	case h.Now() < 0:
	case to.kind == scenario.Viewers:
		e.record(record.Send{At: h.Now(), Kind: kind, Stamp: stamp, Size: size})
	default:
		from := h.index
		if h.kind == scenario.Cameras {
			from = record.NoRelay
		}
		h.sim.sink.Carry(record.Carry{At: h.Now(), Camera: e.camera, From: from, To: to.index, Kind: kind, Stamp: stamp, Size: size})
	}
}

// record completes a Send from a relay's end to its viewer.
func (e *end) record(sent record.Send) {
	sent.Viewer, sent.Relay, sent.Session, sent.Camera = e.peer.index, e.host.index, uint64(e.far.id), e.camera
	sent.Connection = e.connection
	e.host.sim.sink.Send(sent)
}
