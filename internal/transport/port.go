package transport

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// sharedPort gets what comes to a crew's ports to the loop that carries its session. Whichever loop
// begins a turn reads for them all. What is from an address that none has goes to the first, which passes on what it cannot place.
type sharedPort struct {
	readers []*reader    // one for each loop, though as a rule all use the first
	readTo  atomic.Int64 // the Instant before which all that arrived has been handed out

	mu     sync.RWMutex
	routes map[link.Route]tenancy
	junk   atomic.Uint64 // the sum of the other loops' portJunk
}

// tenancy is a route's place in a sharedPort.
type tenancy struct {
	loop      int
	loudUntil units.Instant // see share
}

func (e *Endpoint) enqueue(from link.Route, data []byte, arrived units.Instant) {
	if !e.inbox.deliver(from, data, arrived) {
		e.count.Drop(Overflow, 1)
	}
}

// tenant returns the loop that has a route, or else this one.
func (e *engine) tenant(r link.Route) *Endpoint {
	c := e.crew
	if c.several() {
		c.port.mu.Lock()
		defer c.port.mu.Unlock()
		if t, ok := c.port.routes[r]; ok {
			return c.loops[t.loop]
		}
	}
	return c.loops[e.index]
}

// occupy gives a path its route. Only one that is proved takes it from another loop.
func (e *engine) occupy(path *path) {
	c, r := e.crew, path.Route
	if e.routes[r] = path; len(c.loops) == 1 || path.peer.caller != nil {
		return
	}
	c.port.mu.Lock()
	defer c.port.mu.Unlock()
	t, taken := c.port.routes[r]
	if taken && (t.loop == e.index || !path.proved) {
		return
	}
	c.port.routes[r] = tenancy{loop: e.index}
	if last := c.loops[t.loop]; taken {
		last.inbox.put(func(units.Instant) {
			if last.tenant(r) != last {
				last.evict(last.routes[r])
				delete(last.routes, r)
			}
		})
	}
}

// vacate gives up a route.
func (e *engine) vacate(r link.Route) {
	delete(e.routes, r)
	if p := &e.crew.port; len(e.crew.loops) > 1 {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.routes[r].loop == e.index {
			delete(p.routes, r)
		}
	}
}

// noteJunk counts a datagram that the sieve could have stopped, which is the first loop's to set.
func (e *engine) noteJunk(from link.Route, arrived units.Instant) {
	if e.index == 0 {
		e.portJunk++
		return
	}
	p := &e.crew.port
	p.junk.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.routes[from].loop == e.index {
		p.routes[from] = tenancy{e.index, arrived.Add(loudFor)}
	}
}

// othersQuiet is quietAddresses for all the loops but the first.
func (p *sharedPort) othersQuiet(now units.Instant, port link.Link) (known []netip.AddrPort) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for r, t := range p.routes {
		if r.Link == port && t.loop != 0 && now >= t.loudUntil {
			known = append(known, r.Addr)
		}
	}
	return known
}

// A session's ICE user name, and each of its checks' IDs, begins with a mark of its loop.
func (e *engine) mark() byte { return 'A' + byte(e.index) }

// passCheck hands a STUN message to the loop with that mark, and reports whether that is another.
func (e *engine) passCheck(mark byte, from link.Route, data []byte, arrived units.Instant) bool {
	loops, index := e.crew.atWork(), int(mark-'A')
	if index >= len(loops) || index == e.index {
		return false
	}
	to, data := loops[index], slices.Clone(data)
	return to.inbox.offer(func(units.Instant) {
		to.config.Guard.Try(0, func() { to.receiveSTUN(from, data, arrived) })
	})
}

// disown deals with a datagram that is no session's on this loop. The others all look for its
// session at once, and the last of them to fail counts it.
func (e *engine) disown(from link.Route, data []byte, arrived units.Instant) {
	loops := e.crew.atWork()
	if e.seekers == nil && len(loops) > 1 {
		seekers, data := new(atomic.Int32), slices.Clone(data)
		seekers.Store(int32(len(loops) - 1))
		for _, to := range loops {
			if to.index != e.index && !to.inbox.offer(func(units.Instant) { to.seek(seekers, from, data, arrived) }) {
				e.count.Drop(Overflow, 1)
			}
		}
	} else if e.seekers == nil || e.seekers.Add(-1) == 0 {
		e.count.Drop(Stranger, 1)
	}
}

func (e *engine) seek(seekers *atomic.Int32, from link.Route, data []byte, arrived units.Instant) {
	e.seekers = seekers
	e.config.Guard.Try(0, func() { e.sort(from, e.routes[from], slices.Clone(data), arrived) }) // it may be decrypted where it lies
	e.seekers = nil
}
