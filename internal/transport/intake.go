package transport

import (
	"context"
	"net/netip"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// intake is how sockets reach the loop: an Endpoint as a udp.Receiver and a tcp.Receiver.
type intake struct{ e *Endpoint }

func (in intake) Arrive(from link.Route, data []byte) {
	in.e.count.Received(1, len(data))
	if !in.e.inbox.deliver(from, data) {
		in.e.count.Drop(Overflow, 1)
	}
}

func (in intake) Prepare(on link.Link, from []netip.AddrPort) {
	if in.e.tick(); len(from) > 1 {
		in.e.prefetch(on, from)
	}
}

func (in intake) Receive(from link.Route, data []byte, arrived units.Instant) {
	in.e.receive(from, data, arrived)
}

func (in intake) Sync() {
	_ = in.e.Do(context.Background(), func(units.Instant) {}) // fails only if the loop has ended
}

func (in intake) Broke(r link.Route) { in.e.inbox.put(func(units.Instant) { in.e.broke(r) }) }
