package netem

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Link is the two directions of one link. They share nothing, so each may run
// on a thread of its own.
type Link struct{ Forward, Reverse *Pipe }

// New returns a link whose run begins at start. The same spec, seed and packets
// give the same fates.
func New(spec Spec, start units.Instant, seed uint64) Link {
	l := Link{
		Forward: newPipe(&spec, &spec.Lane, spec.Delay, start, dice{seed, 0}),
		Reverse: newPipe(&spec, &spec.Reverse, spec.ReverseDelay(), start, dice{seed, 1}),
	}
	for _, r := range spec.Routes {
		l.Forward.wire.reroute(start.Add(r.At), r.Delay)
		l.Reverse.wire.reroute(start.Add(r.At), r.ReverseDelay)
	}
	return l
}

// Packet is what a Pipe needs to know of a datagram.
type Packet struct {
	Size units.Bytes // with its IP header
	Flow uint32      // stands for its addresses and ports, for fair queueing
	Tag  uint64      // the caller's own, given back by Leave

	source source // of cross traffic; nil on the caller's packets
}

// Verdict is what became of a packet.
type Verdict uint8

// The verdicts. Those after Held are drops.
const (
	Delivered  Verdict = iota
	Held               // not known yet: Leave will tell
	Overflowed         // the queue was full
	Policed            // the bucket was empty
	Shed               // by CoDel
	Lost               // at random
	Down               // in an outage
	verdicts
)

func (v Verdict) String() string {
	return [verdicts]string{"delivered", "held", "overflowed", "policed", "shed", "lost", "down"}[v]
}

// Fate is a verdict, and for a delivered packet its arrival at the far end.
type Fate struct {
	Arrives units.Instant
	Verdict Verdict
	Twice   bool // a duplicate arrives right behind it
}

// Counts is how many of the caller's packets got each Verdict.
type Counts [verdicts]int64

// Pipe is one direction of a link. It has no timers: cross traffic is played up
// to the present whenever a packet enters. It allocates only to grow a queue.
type Pipe struct {
	neck   *bottleneck // nil without a limit on capacity
	wire   wire
	counts Counts
}

func newPipe(spec *Spec, lane *Lane, delay time.Duration, start units.Instant, d dice) *Pipe {
	p := &Pipe{wire: newWire(spec, lane, delay, start, d, forLoss)}
	if lane.StartingCapacity() > 0 {
		p.neck = newBottleneck(spec, lane, start, d)
	}
	return p
}

// Enter puts a packet in at now, which must not run backward unless the pipe is
// Plain. Only CoDel and FQ-CoDel ever answer Held: what they do with a packet
// depends on those that come after it.
func (p *Pipe) Enter(now units.Instant, packet Packet) Fate {
	departs, verdict := now, Delivered
	switch {
	case p.wire.outages.cover(now):
		verdict = Down
	case p.neck != nil:
		departs, verdict = p.neck.enter(now, packet)
	}
	return p.finish(departs, verdict)
}

// Due returns when Leave must next be called: Never, unless packets are Held.
// Enter and Leave may both change it.
func (p *Pipe) Due() units.Instant {
	if p.neck == nil {
		return units.Never
	}
	return p.neck.due()
}

// Leave returns the Tag and fate of a Held packet whose turn has come by now.
// Call it until ok is false.
func (p *Pipe) Leave(now units.Instant) (tag uint64, fate Fate, ok bool) {
	if p.Due() > now {
		return 0, Fate{}, false
	}
	d, ok := p.neck.leave(now)
	if !ok {
		return 0, Fate{}, false
	}
	return d.tag, p.finish(d.at, d.verdict), true
}

func (p *Pipe) finish(departs units.Instant, verdict Verdict) Fate {
	fate := Fate{Verdict: verdict}
	if verdict == Delivered {
		fate = p.wire.carry(departs)
	}
	p.counts[fate.Verdict]++
	return fate
}

// Counts returns the verdicts so far. A Held packet counts again when it leaves.
func (p *Pipe) Counts() Counts { return p.counts }

// Tally is how many packets one flow has sent, and how many of them got through.
type Tally struct{ Sent, Delivered uint64 }

// TCPTallies returns one for each flow of TCP cross traffic, up to the last Enter.
func (p *Pipe) TCPTallies() (all []Tally) {
	if p.neck == nil {
		return nil
	}
	for _, source := range p.neck.sources {
		if s, ok := source.(*tcpSender); ok {
			all = append(all, Tally{s.sent, s.flight.latest.count + uint64(s.receiver.acks.size)})
		}
	}
	return all
}

// LeastDelay returns a time that no packet beats, from the call of Enter or
// Leave that tells its fate to its arrival: a parallel simulator's lookahead.
func (p *Pipe) LeastDelay() time.Duration {
	least := p.wire.delay
	for _, r := range p.wire.routes {
		least = min(least, r.delay)
	}
	return max(0, least-jitterCut*p.wire.jitter.sigma)
}

// InOrder reports whether no packet is ever Held or overtaken. A pipe that is
// fed by this one alone may then be entered at once, with the arrival time.
func (p *Pipe) InOrder() bool {
	return p.wire.reorder.share == 0 && !p.wire.jitter.reorders && (p.neck == nil || p.neck.scheduler == nil)
}

// Plain reports whether the pipe has only delay and outages. Its packets cannot
// affect each other, so they may enter in any order, and each user of a shared
// link may as well have a copy.
func (p *Pipe) Plain() bool { return p.neck == nil && p.wire.plain }

// Succeed makes a new pipe take over from an old one that holds no packets: it
// stays busy until the old one's queue has drained, and keeps order with it.
func (p *Pipe) Succeed(old *Pipe) {
	p.counts, p.wire.latest = old.counts, old.wire.latest
	if p.neck != nil && old.neck != nil && !p.neck.polices {
		p.neck.free = old.neck.free
		p.neck.promised = p.neck.service.by(old.neck.free)
	}
}
