package transport

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// intake is how sockets reach the loop: an Endpoint as a udp.Receiver and a tcp.Receiver.
type intake struct{ e *Endpoint }

func (in intake) Arrive(from link.Route, data []byte) {
	in.e.count.Received(1, len(data))
	in.e.tenant(from).enqueue(from, data, Now())
}

func (in intake) Prepare(from []link.Route) {
	if in.e.tick(); len(from) > 1 {
		in.e.prefetch(from)
	}
}

func (in intake) Receive(from link.Route, data []byte, arrived units.Instant) {
	in.e.receive(from, data, arrived)
}

func (in intake) Sync() {
	in.e.barrier()
	for _, e := range in.e.crew.atWork()[1:] { // which it may have passed a check to
		e.barrier()
	}
}

func (in intake) Broke(r link.Route) {
	e := in.e.tenant(r)
	e.inbox.put(func(units.Instant) { e.broke(r) })
}
