package sim

import (
	"net/netip"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/vtime"
)

// route is the pipes from one host to another.
type route struct {
	island *vtime.Island
	hops   []hop
	notice time.Duration // the least time from entering its last queue to arriving
}

type hop struct {
	*pipe
	// early says that no other packet can reach the pipe first, so that one may
	// enter as soon as its time of arrival is known. That saves an event.
	early bool
}

// packet is anything in flight. It is its own event.
type packet struct {
	island   *vtime.Island // of its route; nil once it is past that
	ahead    []hop
	from, to *host
	size     units.Bytes    // with its IP header
	flow     uint32         // stands for its addresses and ports
	client   netip.AddrPort // the public address of the end that dialled
	arrived  time.Duration

	// It is a datagram for a session's end, or else it has an effect.
	end      *end
	datagram []byte
	effect   func(client netip.AddrPort)
	kernel   bool // it has its effect even on a host whose process is frozen
}

// Packets are pooled in two sizes, so that reports do not crowd the cache. Each
// lies right before its bytes, so that fetching one brings the other's header.
const smallPacket, largePacket = 128, 1280

var pools = [...]sync.Pool{
	{New: func() any {
		both := new(struct {
			packet
			room [smallPacket]byte
		})
		both.datagram = both.room[:0]
		return &both.packet
	}},
	{New: func() any {
		both := new(struct {
			packet
			room [largePacket]byte
		})
		both.datagram = both.room[:0]
		return &both.packet
	}},
}

func poolFor(size int) *sync.Pool {
	if size <= smallPacket {
		return &pools[0]
	}
	return &pools[1]
}

// newPacket returns a packet whose datagram is head followed by body.
func newPacket(head, body []byte) *packet {
	p := poolFor(len(head) + len(body)).Get().(*packet)
	p.datagram = append(append(p.datagram, head...), body...)
	return p
}

func (p *packet) release() {
	*p = packet{datagram: p.datagram[:0]}
	poolFor(cap(p.datagram)).Put(p)
}

func (p *packet) clone() *packet {
	twin := newPacket(p.datagram, nil)
	datagram := twin.datagram
	*twin = *p
	twin.datagram = datagram
	return twin
}

// launch starts a packet on a route.
func (p *packet) launch(from *vtime.Island, r *route) {
	p.island, p.ahead = r.island, r.hops
	if from == r.island {
		p.Handle()
	} else {
		from.Post(r.island, from.Now(), p)
	}
}

// Handle implements vtime.Handler.
func (p *packet) Handle() {
	switch {
	case p.island == nil:
		p.arrived = p.to.Now()
		p.to.arrive(p)
	case len(p.ahead) == 0 || p.island.Now() < 0:
		// A link's model starts at time zero. Until then it only delays.
		at := p.island.Now()
		for _, h := range p.ahead {
			at += h.model.LeastDelay()
		}
		p.ahead = nil
		p.reach(at)
	default:
		p.enter(p.island.Now())
	}
}

func (p *packet) enter(at time.Duration) {
	pipe := p.ahead[0].pipe
	p.ahead = p.ahead[1:]
	fate := pipe.model.Enter(units.Instant(at), netem.Packet{Size: p.size, Flow: p.flow, Tag: pipe.tag})
	if fate.Verdict == netem.Held {
		pipe.hold(p)
	} else {
		p.meet(fate)
	}
}

func (p *packet) meet(fate netem.Fate) {
	if fate.Verdict != netem.Delivered {
		p.release()
		return
	}
	if fate.Twice {
		p.clone().reach(time.Duration(fate.Arrives))
	}
	p.reach(time.Duration(fate.Arrives))
}

// reach has the packet come to its next pipe, or to its host, at a time.
func (p *packet) reach(at time.Duration) {
	switch island := p.island; {
	case len(p.ahead) == 0:
		if !island.Feeds(p.to.Island) {
			at = max(at, island.Now()+shortestWindow)
		}
		p.island = nil
		island.Post(p.to.Island, at, p)
	case p.ahead[0].early:
		p.enter(at)
	default:
		island.Post(island, at, p)
	}
}

// pipe is one direction of a link, and the packets whose fate it has yet to tell.
type pipe struct {
	model  *netem.Pipe
	island *vtime.Island
	common bool // to several routes
	tag    uint64
	held   map[uint64]*packet
	timer  *vtime.Timer
}

func newPipe(island *vtime.Island, model *netem.Pipe, common bool) *pipe {
	return &pipe{model: model, island: island, common: common}
}

func (p *pipe) hold(waiting *packet) {
	if p.held == nil {
		p.held, p.timer = map[uint64]*packet{}, p.island.Timer(p.leave)
	}
	p.held[p.tag] = waiting
	p.tag++
	p.timer.Set(time.Duration(p.model.Due()))
}

func (p *pipe) leave() {
	for {
		tag, fate, ok := p.model.Leave(units.Instant(p.island.Now()))
		if !ok {
			break
		}
		leaving := p.held[tag]
		delete(p.held, tag)
		leaving.meet(fate)
	}
	p.timer.Set(time.Duration(p.model.Due()))
}
