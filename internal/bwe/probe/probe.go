// Package probe asks a link, with padding, on which side of an edge it is.
//
// Padding can be withdrawn at any moment and costs no keyframe, so nobody has to
// find out by climbing. The prober only sends: what its clusters show is read by
// the capacity estimate, like any other packets.
package probe

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/path"
	old "github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

// Cluster tells the pacer to send at one rate for a while, filling the gaps in the
// video with padding. The zero Cluster is none.
type Cluster = old.Order

const (
	// harmless is the most queue that a cluster may add. With a keyframe behind it
	// on a link that only just fits, the gap in the picture is still no freeze.
	harmless = 40 * time.Millisecond
	// growth is the most by which one cluster's excess over the video may exceed the last one's.
	growth = 4
	// steepest is the fastest cluster, in edges. It empties a bucket in the bucket's own time.
	steepest = 2
	// A cluster that is to settle a question lasts so many times the link's noise, within these.
	perNoise, perBucket, shortest, longest = 150, 8, 200 * time.Millisecond, 1200 * time.Millisecond
	// A search that settles nothing is followed by a rest, which doubles between these.
	firstRest, longestRest = 250 * time.Millisecond, 8 * time.Second
	// pacerWait is how long a cluster may have to wait for the packet before it.
	pacerWait = 40 * time.Millisecond
	// unheard is how long after its end a cluster waits to be reported.
	unheard = time.Second
)

// Question is what the prober is to find out.
type Question struct {
	Edge     capacity.Edge // zero if nothing is in doubt
	Nearest  capacity.Edge // the lowest in doubt, where Edge is the highest
	Pressing bool          // the layer will be lost unless the link is asked
	Sending  units.Bitrate // the video, on the wire
	Spare    time.Duration // how much later its frames could be
}

// Prober sends clusters, each larger than the last, until its question is settled.
// The zero Prober is ready to use.
type Prober struct {
	cluster Cluster
	asked   capacity.Edge
	id      path.TrainID
	final   bool // the cluster is long enough to settle the question

	// What has been reported of it.
	first, heard        units.Instant // when its packets were sent
	usual, queue        time.Duration // queueing delays: the link's own, and the newest
	from, arrived       time.Duration
	sent, lost, through units.Bytes
	done                bool

	excess    units.Bytes   // beyond the video, that the next may send
	shortfall float64       // by which the sender last failed to reach a cluster's rate
	bearable  time.Duration // the queue that it may build
	budget    budget
	// An edge that the link has missed by far, again and again, is left alone for longer.
	far      units.Bitrate
	farUntil units.Instant
	farRest  time.Duration
	rest     time.Duration
	next     units.Instant
}

// Observe takes the samples of one report.
func (p *Prober) Observe(samples []path.Sample) {
	if p.cluster.ID == 0 {
		return
	}
	for i := range samples {
		switch s := &samples[i]; {
		case s.Train != p.cluster.ID:
			p.done = p.done || s.At > p.cluster.Until || p.heard != 0 && s.At > p.heard
		case s.At >= p.heard:
			if p.first != 0 {
				p.sent += s.Skipped
			}
			p.first = cmp.Or(p.first, s.At)
			p.heard, p.sent = s.At, p.sent+units.Bytes(s.Size)
			p.done = p.done || p.sent >= p.cluster.Size
			if s.Lost {
				p.lost += units.Bytes(s.Size)
			} else if !s.Doubtful {
				if p.queue, p.arrived = s.Queue, s.Arrived; p.through == 0 {
					p.from = s.Arrived
				}
				p.through += units.Bytes(s.Size)
			}
		}
	}
}

// Searching reports whether a cluster is on its way, or another is about to follow it.
func (p *Prober) Searching() bool { return p.cluster.ID != 0 || p.excess != 0 }

// Advance returns the cluster to send now, if any.
func (p *Prober) Advance(now units.Instant, q Question, e *capacity.Estimate, g *path.Gauge) Cluster {
	if p.cluster.ID != 0 {
		if q.Edge == (capacity.Edge{}) || !e.Straddles(p.asked) || p.queue-p.usual > harmless+4*g.Noise || p.overflowed(e) {
			p.Stop(now)
		}
		if !p.done && now.Sub(p.cluster.Until) < unheard {
			return p.cluster
		}
		p.conclude(now, q, e, g)
	}
	if p.far != 0 && q.Edge.From > p.far && now < p.farUntil {
		if q.Edge = q.Nearest; q.Edge.From > p.far {
			q.Edge = capacity.Edge{}
		}
	}
	if affordable := p.budget.allows(now, q.Sending); q.Edge == (capacity.Edge{}) {
		p.excess = 0
	} else if (affordable || q.Pressing || p.excess != 0) && now >= p.next && g.Queue < g.Usual()+g.Margin()/2 && q.Spare > harmless/growth {
		p.begin(now, q, e, g)
	}
	return p.cluster
}

// Stop ends the sending of a cluster. What was sent still counts.
func (p *Prober) Stop(now units.Instant) { p.cluster.Until = min(p.cluster.Until, now) }

// Sip pads at rate for half of the time, on a link that is being sent nothing else.
func (p *Prober) Sip(now units.Instant, rate units.Bitrate) Cluster {
	if since := now.Sub(p.cluster.Until); since >= shortest && p.done || since >= unheard {
		p.Pad(now, rate, shortest*3/4)
	}
	return p.cluster
}

// Delivered returns the rate at which the newest cluster arrived, or zero until it all has.
func (p *Prober) Delivered() units.Bitrate {
	if !p.done || p.sent < p.cluster.Size/2 {
		return 0
	}
	return (p.through - p.cluster.Packet).Over(p.arrived - p.from)
}

// Until returns when the cluster under way ends, or zero if there is none.
func (p *Prober) Until() units.Instant { return p.cluster.Until }

// Pad sends a cluster that somebody else has planned, in place of any of its own.
func (p *Prober) Pad(now units.Instant, rate units.Bitrate, length time.Duration) Cluster {
	// Each packet waits for its own time, so few large ones would measure nothing.
	const leastPackets, longestWait = 8, 7 * time.Millisecond
	size := min(max(rate.In(min(length/leastPackets, longestWait)), 150), 1200)
	p.id = p.id%255 + 1
	p.cluster = Cluster{ID: p.id, Rate: rate, Until: now.Add(length), Size: rate.In(length), Packet: size}
	p.first, p.heard, p.sent, p.lost, p.through, p.queue, p.done = 0, 0, 0, 0, 0, 0, false
	return p.cluster
}

// begin plans a cluster that a link at the edge could only just take: the edge's
// rate, and on top of that whatever a bucket or the noise would hide.
func (p *Prober) begin(now units.Instant, q Question, e *capacity.Estimate, g *path.Gauge) {
	edge := q.Edge.From
	hidden := edge.TimeFor(e.Hidden(edge))
	length := max(min(max(perNoise*g.Noise, perBucket*edge.TimeFor(e.Bucket), shortest)+p.rest, longest), hidden/(steepest-1))
	rate := edge.Times(1.015 + float64(hidden+3*g.Noise)/float64(length))
	rate = max(rate, min(e.Likely.Times(0.95), edge.Times(1+min(30*g.Noise.Seconds(), 0.3)))) // where there was room to spare, that shows sooner
	rate = rate.Times(1 + p.shortfall)
	if e.Policed || e.Elastic {
		rate = edge.Times(steepest)
	}
	if e.Policed {
		rate = min(rate, e.Likely+max(e.Likely, e.Bucket.Over(3*shortest)))
		length = max(rate-e.Likely, rate/4).TimeFor(max(e.Bucket, e.Likely.In(3*shortest))) + 3*shortest
	}

	// The video gets through, so the link is at least that fast.
	p.bearable = min(harmless, q.Spare/2)
	p.excess = max(p.excess, max(q.Sending, e.Low).In(p.bearable))
	bearable := max(rate-max(q.Sending, e.Low), 1).TimeFor(p.excess)
	if p.final = bearable >= length || e.Policed; !p.final {
		length = bearable
	}
	p.asked, p.usual = q.Edge, min(g.Usual(), 3*g.Noise)
	if e.Elastic {
		p.usual = g.Queue
	}
	p.Pad(now, rate, length)
	p.cluster.Until = p.cluster.Until.Add(pacerWait)
	if e.Policed {
		p.cluster.Guard = max(q.Sending, e.Likely.Times(0.85))
	}
}

// overflowed reports whether a queue has dropped much of the cluster, and so of the video in it.
func (p *Prober) overflowed(e *capacity.Estimate) bool {
	return !e.Policed && p.queue > p.usual+harmless/growth && p.lost > p.sent/8+2*p.cluster.Packet || e.Elastic && p.lost > 0 || !e.Policed && p.lost > p.sent*3/4+4*p.cluster.Packet
}

// conclude sizes the next cluster by the queue that this one built.
func (p *Prober) conclude(now units.Instant, q Question, e *capacity.Estimate, g *path.Gauge) {
	lasted := p.cluster.Rate.TimeFor(p.sent)
	p.budget.spend(now, max(p.cluster.Rate-q.Sending, 0).In(lasted))
	sent := max(p.cluster.Rate-max(q.Sending, e.Low), 0).In(lasted)
	if took := p.heard.Sub(p.first); took >= shortest/2 {
		p.shortfall = min(max(0, float64(p.cluster.Rate)/float64(p.sent.Over(took))-1), 0.5)
	}
	rise := max(p.queue-p.usual-2*g.Noise, harmless/growth)
	if e.Limited && p.asked.From > 2*e.Likely {
		rise = max(p.queue-p.usual, harmless/2) // most likely it still ends there, and noise has hidden that
	}
	if rise > harmless/2 {
		p.shortfall = 0
	}
	if p.through == 0 {
		rise = harmless // nothing was timed
	}
	if p.overflowed(e) {
		rise = 2 * harmless
	}
	p.cluster, p.excess = Cluster{}, max(sent*units.Bytes(p.bearable)/units.Bytes(rise), 1)
	switch {
	case !e.Straddles(p.asked):
		p.rest = 0
		if e.High < p.asked.From/2 && q.Edge == (capacity.Edge{}) {
			p.farRest = min(max(4*p.farRest, 4*firstRest), 2*longestRest)
			p.far, p.farUntil = 2*e.High, now.Add(p.farRest)
		} else if e.Low > p.far/2 {
			p.far, p.farRest = 0, 0
		}
	case p.final || rise >= harmless || p.heard == 0:
		p.next, p.rest = now.Add(p.rest), min(max(2*p.rest, firstRest), longestRest)
		if p.rest > 2*firstRest {
			p.excess = 0
		}
	}
}
