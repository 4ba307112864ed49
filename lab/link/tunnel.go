package link

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// tunnelIdle outlasts ICE's 30 s of consent, so a relay that sends on after
	// its client has gone is still seen doing so.
	tunnelIdle = 45 * time.Second
	// mostMappings bounds the sockets of one tunnel. A browser uses one for each interface.
	mostMappings = 16
)

// Heading is a direction between a client and a server.
type Heading uint8

// The headings.
const (
	Up   Heading = iota // toward the server
	Down                // toward the client
)

// Tap sees each of a session's datagrams as its sender sent it, before any link
// or cut. Calls for one heading never overlap. It must not keep the datagram.
type Tap func(at units.Instant, heading Heading, datagram []byte)

// tunnel carries one session's UDP across a path, as a NAT would: the client
// sends to its inner socket, and the server hears from an outer one.
type tunnel struct {
	gateway  *Gateway
	host     string // by which cuts know the server
	server   netip.AddrPort
	up, down *way
	inner    *net.UDPConn

	tapping sync.Mutex
	tap     Tap

	mu       sync.Mutex
	mappings map[netip.AddrPort]*mapping
	outers   []*net.UDPConn // all that ever were; those left by a rebinding are still tapped
}

// mapping is one of the client's addresses, and the socket that stands for it.
type mapping struct {
	flow               uint32
	outer              atomic.Pointer[net.UDPConn]
	toServer, toClient func([]byte)
}

// run forwards the client's datagrams until it falls silent or the network closes.
func (t *tunnel) run() {
	defer context.AfterFunc(t.up.network.ctx, func() { t.inner.Close() })()
	var renewed units.Instant
	_ = t.inner.SetReadDeadline(time.Now().Add(tunnelIdle))
	receive(t.inner, func(at units.Instant, from netip.AddrPort, datagram []byte) {
		if at.Sub(renewed) > time.Second {
			renewed = at
			_ = t.inner.SetReadDeadline(time.Now().Add(tunnelIdle))
		}
		if t.gateway.BlocksUDP || t.gateway.Loopback && !from.Addr().IsLoopback() {
			return
		}
		if m := t.mappingOf(from); m != nil {
			t.show(at, Up, datagram)
			if t.fits(datagram) {
				t.up.send(at, m.flow, udpHeaders+units.Bytes(len(datagram)), datagram, m.toServer)
			}
		}
	})
	t.inner.Close()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, outer := range t.outers {
		outer.Close()
	}
	clear(t.mappings)
}

func (t *tunnel) fits(datagram []byte) bool {
	return t.gateway.LargestUDP == 0 || len(datagram) <= t.gateway.LargestUDP
}

func (t *tunnel) show(at units.Instant, heading Heading, datagram []byte) {
	if t.tap != nil {
		t.tapping.Lock()
		defer t.tapping.Unlock()
		t.tap(at, heading, datagram)
	}
}

func (t *tunnel) mappingOf(client netip.AddrPort) *mapping {
	t.mu.Lock()
	defer t.mu.Unlock()
	if m := t.mappings[client]; m != nil || len(t.mappings) == mostMappings {
		return m
	}
	m := &mapping{flow: t.up.network.flows.Add(1)}
	// A write that fails is a lost packet, which UDP allows.
	m.toClient = func(datagram []byte) { _, _ = t.inner.WriteToUDPAddrPort(datagram, client) }
	m.toServer = func(datagram []byte) {
		if !t.gateway.cuts(t.host, Up) {
			_, _ = m.outer.Load().WriteToUDPAddrPort(datagram, t.server)
		}
	}
	if !t.bind(m) {
		return nil
	}
	t.mappings[client] = m
	return m
}

// bind gives a mapping a new outer socket.
func (t *tunnel) bind(m *mapping) bool {
	source := t.gateway.source(t.server.Addr())
	// Firefox also rejects an answer to its check that says it came from loopback.
	if inner := t.inner.LocalAddr().(*net.UDPAddr).AddrPort().Addr(); !source.IsValid() && t.server.Addr().IsLoopback() && inner.Is4() == t.server.Addr().Is4() {
		source = inner
	}
	outer, err := listen(source)
	if err != nil {
		return false
	}
	t.outers = append(t.outers, outer)
	m.outer.Store(outer)
	if t.gateway.Bound != nil {
		t.gateway.Bound(outer.LocalAddr().(*net.UDPAddr).AddrPort())
	}
	go func() {
		receive(outer, func(at units.Instant, from netip.AddrPort, datagram []byte) {
			if from.Port() != t.server.Port() {
				return // meant for an earlier owner of this port
			}
			t.show(at, Down, datagram)
			if m.outer.Load() == outer && !t.gateway.cuts(t.host, Down) {
				if t.fits(datagram) {
					t.down.send(at, m.flow, udpHeaders+units.Bytes(len(datagram)), datagram, m.toClient)
				}
			}
		})
	}()
	return true
}

func (t *tunnel) rebind() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, m := range t.mappings {
		t.bind(m)
	}
}
