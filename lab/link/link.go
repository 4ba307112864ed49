package link

import (
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/lab/netem"
)

// Link is one netem link in real time. Paths that name the same Link share its queue.
type Link struct {
	seed             uint64
	forward, reverse *lane
}

// NewLink returns a link whose spec's times count from start.
func NewLink(spec netem.Spec, start time.Time, seed uint64) *Link {
	at := transport.InstantOf(start)
	model := netem.New(spec, at, seed)
	return &Link{seed: seed, forward: &lane{pipe: model.Forward}, reverse: &lane{pipe: model.Reverse}}
}

// Reversed returns the same link, facing the other way.
func (l *Link) Reversed() *Link { return &Link{l.seed, l.reverse, l.forward} }

// Reshape changes the link while it is in use. The new spec's times count from
// now, and packets already queued leave as they would have.
func (l *Link) Reshape(spec netem.Spec) {
	model := netem.New(spec, transport.Now(), l.seed)
	l.forward.replace(model.Forward)
	l.reverse.replace(model.Reverse)
}

// Counts returns what has become of packets so far.
func (l *Link) Counts() (forward, reverse netem.Counts) {
	return l.forward.counts(), l.reverse.counts()
}

// lane is one direction of a Link.
type lane struct {
	mu     sync.Mutex
	pipe   *netem.Pipe
	clock  units.Instant // goroutines race here, and the pipe's time must not run back
	serial uint64
	held   map[uint64]*packet
	waker  *loop // on which this lane is an event, while it holds packets
}

func (l *lane) enter(at units.Instant, p *packet) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.pipe.Plain() {
		l.clock = max(l.clock, at)
		at = l.clock
	}
	l.serial++
	fate := l.pipe.Enter(at, netem.Packet{Size: p.size, Flow: p.flow, Tag: l.serial})
	if fate.Verdict != netem.Held {
		p.meet(at, fate)
		return
	}
	if l.held == nil {
		l.held = map[uint64]*packet{}
	}
	l.held[l.serial] = p
	if l.waker == nil {
		l.waker = p.way.loop
		l.waker.at(l.pipe.Due(), l)
	}
}

func (l *lane) happen(at units.Instant) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.clock = max(l.clock, at)
	l.release(l.clock)
	if len(l.held) == 0 {
		l.waker = nil
		return
	}
	l.waker.at(l.pipe.Due(), l)
}

func (l *lane) release(now units.Instant) {
	for tag, fate, ok := l.pipe.Leave(now); ok; tag, fate, ok = l.pipe.Leave(now) {
		l.held[tag].meet(now, fate)
		delete(l.held, tag)
	}
}

func (l *lane) replace(pipe *netem.Pipe) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.held) > 0 {
		l.release(l.pipe.Due())
	}
	pipe.Succeed(l.pipe)
	l.pipe = pipe
}

func (l *lane) counts() netem.Counts {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pipe.Counts()
}

// Path is a chain of links.
type Path struct {
	network          *Network
	forward, reverse way
}

// way is one direction of a Path.
type way struct {
	network *Network
	loop    *loop
	lanes   []*lane
	dropped func(units.Instant, netem.Verdict) // if anyone asked
}

// NewPath chains links, in the order that video crosses them.
func (n *Network) NewPath(links ...*Link) *Path {
	empty := way{network: n, loop: n.loops[int(n.paths.Add(1))%len(n.loops)]}
	p := &Path{network: n, forward: empty, reverse: empty}
	for _, l := range links {
		p.forward.lanes = append(p.forward.lanes, l.forward)
		p.reverse.lanes = append(p.reverse.lanes, l.reverse)
	}
	slices.Reverse(p.reverse.lanes)
	return p
}

// packet is a datagram or a TCP segment on its way.
type packet struct {
	way     *way
	crossed int // lanes
	size    units.Bytes
	flow    uint32
	data    []byte
	arrive  func(data []byte) // called on the way's loop, so it must not block
}

var packets = sync.Pool{New: func() any { return &packet{data: make([]byte, 0, netem.MTU)} }}

// send copies data into a packet of the given size, which set out at the given time.
func (w *way) send(at units.Instant, flow uint32, size units.Bytes, data []byte, arrive func([]byte)) {
	p := packets.Get().(*packet)
	*p = packet{way: w, size: size, flow: flow, data: append(p.data[:0], data...), arrive: arrive}
	p.happen(at)
}

func (p *packet) happen(at units.Instant) {
	if p.crossed < len(p.way.lanes) {
		p.crossed++
		p.way.lanes[p.crossed-1].enter(at, p)
		return
	}
	p.arrive(p.data)
	p.way.network.note(at, transport.Now())
	packets.Put(p)
}

func (p *packet) meet(at units.Instant, fate netem.Fate) {
	if fate.Verdict != netem.Delivered {
		if p.way.dropped != nil {
			p.way.dropped(at, fate.Verdict)
		}
		packets.Put(p)
		return
	}
	if fate.Twice {
		twin := *p
		twin.data = slices.Clone(p.data)
		p.way.loop.at(fate.Arrives, &twin)
	}
	p.way.loop.at(fate.Arrives, p)
}
