package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/udp"
)

const (
	// A loop does not read the port if another has within justRead, nor wait for one that is reading unless the port is so far behind.
	justRead, farBehind = 250 * time.Microsecond, 5 * time.Millisecond
	// One that reads nothing for readerStuck has lost its core, and the others read past it.
	readerStuck = 2 * time.Millisecond
)

// reader is a turn at a port that several loops read, and its udp.Receiver.
type reader struct {
	mu      sync.Mutex
	reads   atomic.Uint64
	stuckAt atomic.Uint64 // reads, when it was last found to stand still
	crew    *crew
	socket  udp.Shared
	senders []link.Route
	owners  []*Endpoint // of those, in the read under way
}

// readPort has what arrived before a turn began put in the loops' inboxes.
func (c *crew) readPort(began units.Instant) {
	p := &c.port
	socket, ok := c.loops[0].listener.udp.(udp.Shared)
	if !ok || began.Sub(units.Instant(p.readTo.Load())) < justRead {
		return
	}
	r := p.takeReader(began)
	if r == nil {
		return
	}
	defer r.mu.Unlock()
	if r.reads.Add(1); r.socket == nil {
		if r.crew, r.socket = c, socket; r != p.readers[0] {
			r.socket = socket.Another()
		}
	}
	r.socket.DrainTo(began, r)
	p.readTo.Store(max(p.readTo.Load(), int64(began)))
}

// takeReader returns one that is locked, or nil if another loop has read enough.
// Loops read one at a time, to keep datagrams in order, but for those that have lost their cores.
func (p *sharedPort) takeReader(began units.Instant) *reader {
	for _, r := range p.readers {
		for reads, since := r.reads.Load(), Now(); ; time.Sleep(spinFor) {
			if r.mu.TryLock() {
				return r
			}
			latest := r.reads.Load()
			if latest == r.stuckAt.Load() {
				break
			}
			switch {
			case began.Sub(units.Instant(p.readTo.Load())) < farBehind:
				return nil
			case latest != reads:
				reads, since = latest, Now()
			case Now().Sub(since) >= readerStuck:
				r.stuckAt.Store(latest)
			}
		}
	}
	return nil
}

func (r *reader) Prepare(from []link.Route) {
	p := &r.crew.port
	r.reads.Add(1)
	r.senders, r.owners = from, r.owners[:0]
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, route := range from {
		r.owners = append(r.owners, r.crew.loops[p.routes[route].loop])
	}
}

func (r *reader) Receive(from link.Route, data []byte, arrived units.Instant) {
	for r.senders[0] != from {
		r.senders = r.senders[1:]
	}
	r.owners[len(r.owners)-len(r.senders)].enqueue(from, data, arrived)
}

func (r *reader) Arrive(from link.Route, data []byte) { intake{r.crew.loops[0]}.Arrive(from, data) }
