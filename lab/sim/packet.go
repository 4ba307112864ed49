package sim

import (
	"net/netip"
	"time"

	"github.com/steadycast/steadycast/internal/base/prefetch"
	"github.com/steadycast/steadycast/internal/base/units"
	relays "github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/vtime"
)

// route is the pipes from one host to another.
type route struct {
	island *vtime.Island
	hops   []hop
	notice time.Duration // the least time from entering its last queue to arriving
	next   *route        // by which it goes on, if it does not end at a host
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
	next     *route
	from, to *host
	size     units.Bytes    // with its IP header
	flow     uint32         // stands for its addresses and ports
	index    uint32         // SRTCP's, if its session has several paths
	client   netip.AddrPort // the public address of the end that dialled
	arrived  time.Duration

	// It is a datagram for a session's end, or else it has an effect.
	end      *end
	datagram []byte
	effect   func(client netip.AddrPort)
	kernel   bool // it has its effect even on a host whose process is frozen
}

// Soon implements vtime.Cold.
func (p *packet) Soon() { prefetch.Of(p) }

// Next implements vtime.Cold. Only its host reads a packet's bytes.
func (p *packet) Next() {
	if p.island == nil {
		prefetch.Slice(p.datagram)
		prefetch.Of(p.end)
	}
}

// stock returns that of the worker which runs a packet's route.
func (p *packet) stock() *stock { return &p.from.sim.stocks[p.island.Worker()] }

// launch starts a packet on a route.
func (p *packet) launch(from *vtime.Island, r *route) {
	p.island, p.ahead, p.next = r.island, r.hops, r.next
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
		p.meet(at, fate)
	}
}

func (p *packet) meet(at time.Duration, fate netem.Fate) {
	if fate.Verdict != netem.Delivered {
		p.recordDrop(at, fate.Verdict)
		p.stock().release(p)
		return
	}
	if fate.Twice {
		p.stock().clone(p).reach(time.Duration(fate.Arrives))
	}
	p.reach(time.Duration(fate.Arrives))
}

// recordDrop tells the record of a packet that was going the video's way.
func (p *packet) recordDrop(at time.Duration, why netem.Verdict) {
	drop := record.Drop{At: at, Viewer: record.NoViewer, Camera: record.NoCamera, To: record.NoRelay, Random: why == netem.Lost}
	switch {
	case p.to.kind == scenario.Viewers:
		drop.Viewer = p.to.index
	case p.from.kind == scenario.Cameras:
		drop.Camera = p.from.index
	case p.to.kind == scenario.Cluster && p.end != nil && p.end.dialled && !relays.IsNeighbour(p.end.request): // it pulls a camera
		drop.Camera, drop.To = p.end.camera, p.to.index
	default:
		return
	}
	p.from.sim.sink.Drop(drop)
}

// reach has the packet come to its next pipe, or to its host, at a time.
func (p *packet) reach(at time.Duration) {
	switch island := p.island; {
	case len(p.ahead) == 0:
		to := p.to.Island
		if p.island = nil; p.next != nil {
			to = p.next.island
			p.island, p.ahead, p.next = to, p.next.hops, p.next.next
		}
		if !island.Feeds(to) {
			at = max(at, island.Now()+shortestWindow)
		}
		island.Post(to, at, p)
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
		leaving.meet(p.island.Now(), fate)
	}
	p.timer.Set(time.Duration(p.model.Due()))
}
