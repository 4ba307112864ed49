package transport

import (
	"net/netip"
	"unsafe"

	"github.com/steadycast/steadycast/internal/base/prefetch"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/udp"
)

// prefetch fetches the sessions that some messages are for. Each step needs what
// the one before fetched, so it is taken for all of them before the next.
func (e *engine) prefetch(from []netip.AddrPort) {
	var room [udp.MaxRead]*path
	paths := room[:0]
	for i, addr := range from {
		if i > 0 && addr == from[i-1] {
			continue
		}
		if path := *e.cachedRoutes.slot(hashOf(addr)); path != nil {
			prefetch.Of(path)
			paths = append(paths, path)
		}
	}
	for _, path := range paths {
		path.peer.prefetch()
	}
	e.senders = e.senders[:0]
	for _, path := range paths {
		p := path.peer
		if e.senders = append(e.senders, p.id); p.channel != nil {
			prefetch.Of(p.channel)
		} else {
			p.opener.Prefetch()
		}
	}
	for _, path := range paths {
		if c := path.peer.channel; c != nil {
			prefetch.Of(c.records.cipher)
		}
	}
	if machine, ok := e.machine.(session.Prefetcher); ok {
		machine.Prefetch(e.senders)
	}
}

// Prefetch implements session.Prefetcher.
func (e *engine) Prefetch(ids []session.ID) {
	for _, id := range ids {
		if p := *e.cachedPeers.slot(uint64(id)); p != nil {
			p.prefetch()
		}
	}
	for _, id := range ids {
		if p := *e.cachedPeers.slot(uint64(id)); p != nil {
			p.Sealer.Prefetch()
		}
	}
}

// prefetch fetches what every packet needs.
func (p *peer) prefetch() { prefetch.First(p, unsafe.Offsetof(p.aside)) }
