// Package probe asks a link, with padding, on which side of an edge it is.
//
// Padding can be withdrawn at any moment and costs no keyframe, so nobody has to
// find out by climbing. The prober only sends: what its clusters show is read by
// the capacity estimate, like any other packets.
package probe

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// LastID is the highest number that a prober gives a cluster. The rest are a crowd's.
const LastID = 127

const (
	// harmless is the most queue that a cluster may add. With a keyframe behind it
	// on a link that only just fits, the gap in the picture is still no freeze.
	harmless = 40 * time.Millisecond
	// growth is the most by which one cluster's excess may exceed the last one's.
	growth = 4
	// A search whose clusters have stopped growing would go on for ever, and hold up the climb
	// that it has already earned. One that grows has reached any edge within longestSearch.
	longestSearch = 4 * time.Second
	// A policer has risen if it passes so many times what was known to get through.
	risen = 1.25
	// A cluster that takes so many report lags to make its queue is stopped before it has added a third more.
	steerable = 3
	// A guard lets video by a little faster than it comes, or somewhat under the policer's rate if that is more.
	guardOverVideo, guardUnderLimit = 1.1, 0.85
	// pacerWait is how long a cluster may have to wait for the packet before it.
	pacerWait = 40 * time.Millisecond
	// On a thin link it may be longer by the time of two of the largestPacket, up to longestPacerWait.
	longestPacerWait = 200 * time.Millisecond
	largestPacket    = 1200
	// A sender that misses a cluster's rate by over this share has been held up.
	heldUp = 0.1
)

// Question is what the prober is to find out.
type Question struct {
	Edge     capacity.Edge // zero if nothing is in doubt
	Nearest  capacity.Edge // the lowest in doubt, where Edge is the highest
	Pressing bool          // the layer will be lost unless the link is asked
	Sending  units.Bitrate // the video, on the wire
	Spare    time.Duration // how much later its frames could be
}

// Prober searches with clusters, each larger than the last, until its question is settled.
//
// The first is so small that it would do no harm on a link that only just carries what
// is known to get through. Each of the rest is sized by the queue that the one before
// made, as in TCP's slow start. The zero Prober is ready to use.
type Prober struct {
	flight
	schedule schedule
	patience patience

	asked    capacity.Edge
	proved   units.Bitrate // before the cluster
	final    bool          // the cluster is long enough to settle the question
	usual    time.Duration // the queueing delay without it
	bearable time.Duration // and the most that it may add

	// excess is how much the next may send beyond what is known to get through; zero between searches.
	excess units.Bytes
	began  units.Instant // the search
	// served is the least rate at which the link has taken its clusters, any bucket aside.
	served units.Bitrate
	// shortfall is the share by which a sender that is often held up misses a cluster's rate.
	shortfall float64
	// unsent is how many clusters in a row were cut before any of them had left.
	unsent int
	// missed says that the last search ended narrowly short of its edge, and close that the cluster is sized for that.
	missed, close bool
}

// Searching reports whether a cluster is on its way, or another is about to follow it.
func (p *Prober) Searching() bool { return p.cluster.ID != 0 || p.excess != 0 }

// Took returns how much the link has taken of the search's newest cluster, or zero if it lost any.
func (p *Prober) Took() units.Bytes {
	if p.excess == 0 || p.lost > 0 {
		return 0
	}
	return p.through
}

// Thwarted reports whether its clusters keep being cut before they begin.
func (p *Prober) Thwarted() bool { return p.unsent >= 3 }

// Advance returns the cluster to send now, if any.
func (p *Prober) Advance(now units.Instant, q Question, e *capacity.Estimate, g *path.Gauge) Cluster {
	if p.cluster.ID != 0 {
		if harmful := p.queue-p.usual > harmless+4*g.Noise || p.overflowed(e); harmful || p.answered(q, e) {
			p.Stop(now)
		}
		if !p.done && now.Sub(p.cluster.Until) < unheard {
			return p.cluster
		}
		p.conclude(now, q, e, g)
	}
	if !e.Elastic {
		q.Edge = p.schedule.worthAsking(now, q)
	}
	if e.Searched == capacity.Unbounded && p.schedule.rest > firstRest && q.Edge.From != 0 {
		q.Edge = q.Nearest // TCP's window cuts short a cluster that is far too fast, before it has shown either bound
	}
	if p.Patient(now) && q.Edge.From != 0 {
		q.Edge = p.asked
	}
	affordable := p.schedule.affords(now, q.Sending) || p.schedule.owesNewcomer(now) && mayReach(q.Edge.From, e, g) ||
		q.Pressing || p.excess != 0 || p.Unconvinced() || p.Patient(now)
	if q.Edge.From == 0 {
		p.excess = 0
	} else if room := g.Queue < g.Usual()+g.Margin()/2 && q.Spare > harmless/growth; room && affordable && now >= p.schedule.next {
		p.begin(now, q, e, g)
	}
	return p.cluster
}

// answered reports whether the cluster under way has nothing more to show.
func (p *Prober) answered(q Question, e *capacity.Estimate) bool {
	if e.Low >= p.asked.From && e.Searched < p.asked.From.Times(searchMargin) {
		return false // the search for a bucket is nearly done, and would be dear to begin again
	}
	if p.close && e.Low < p.asked.From && (e.High >= p.asked.From || p.sent < p.cluster.Size*2/3) {
		return false // its first part is no better than a short one
	}
	return q.Edge.From == 0 || !e.Straddles(p.asked)
}

// begin sends as much of the cluster that would settle the question as is safe.
func (p *Prober) begin(now units.Instant, q Question, e *capacity.Estimate, g *path.Gauge) {
	rate, length := p.settling(q.Edge.From, e, g)
	if p.close = p.missed && narrowly(q.Edge.From, e, g); p.close {
		rate, length = closeCall(q.Edge.From, e)
	}
	p.missed, p.patience.resent = p.close, g.Resent
	if now < p.patience.gentle && e.Limiter != capacity.Policer && !e.Elastic {
		rate, length = q.Edge.From.Times(overEdge+float64(3*g.Noise+q.Edge.From.TimeFor(e.Bucket))/float64(longest)), longest
	}
	if !p.Patient(now) {
		p.patience.until = 0
	}
	carried := max(q.Sending, e.Low)
	p.proved = carried
	p.asked, p.bearable, p.usual = q.Edge, min(harmless, q.Spare/2), min(g.Usual(), 3*g.Noise)
	if e.Elastic {
		p.usual = g.Queue
	} else if p.schedule.rest > firstRest && g.Usual() > harmless+p.usual && level(g) {
		p.usual = g.Usual() // a longer route passes for a queue for minutes, and would end every cluster at its first report
	}
	if p.excess == 0 {
		p.served, p.began = 0, now
	}
	p.excess = max(p.excess, carried.In(p.bearable))
	safe := max(rate-carried, 1).TimeFor(p.excess)
	// A slow cluster may have got many bytes through by being slow. That is no leave for a fast one.
	served := max(carried, p.served, e.Likely.Times(surely))
	safe = min(safe, max(rate-served, 1).TimeFor(served.In(p.bearable)+e.Bucket))
	// One that is long enough to be stopped by its own reports need not be cut short beforehand.
	if p.final = safe >= min(length, steerable*g.Lag) || e.Limiter == capacity.Policer || p.Patient(now); !p.final {
		length = safe
	}
	p.Pad(now, rate, length)
	p.cluster.Until = p.cluster.Until.Add(pacerWait)
	if e.Limited && p.schedule.rest > firstRest {
		// Where the video all but fills the pace, the clusters that were in vain may never have had their turn.
		p.cluster.Until = p.cluster.Until.Add(min(max(e.Likely, 1).TimeFor(2*largestPacket), longestPacerWait))
	}
	if e.Limiter == capacity.Policer && g.Ordered { // no guard can keep video from waiting behind lost padding
		return
	}
	if e.Limiter == capacity.Policer { // it has no queue to fill, and with a guard it drops only padding
		p.cluster.Guard = max(q.Sending.Times(guardOverVideo), e.Likely.Times(guardUnderLimit))
	} else if e.Limited && !e.Elastic {
		p.cluster.Drain = e.Likely
	}
}

// level reports whether the delay has stood where it is, with no loss. A queue that others keep moves, or overflows.
// Under a thin layer it does so only now and then, so the last moments are too few to go by.
func level(g *path.Gauge) bool {
	const lossless = 0.01
	return (g.Queue-g.Standing).Abs() < g.Margin()/2 && !g.Tide.Running && max(g.Loss.Recent(), g.Loss.Seen()) < lossless
}

// overflowed reports whether the link has dropped much of the cluster, and so of the video in it.
func (p *Prober) overflowed(e *capacity.Estimate) bool {
	switch {
	case e.Elastic:
		return p.lost > 0
	case e.Limiter == capacity.Policer:
		return false
	case p.queue > p.usual+harmless/growth:
		return p.lost > p.sent/8+2*p.cluster.Packet
	}
	return p.lost > p.sent*3/4+4*p.cluster.Packet // with no queue, fewer may be a radio's fade
}

// conclude sizes the next cluster by the queue that this one built.
func (p *Prober) conclude(now units.Instant, q Question, e *capacity.Estimate, g *path.Gauge) {
	beyond := func(rate units.Bitrate) units.Bytes {
		return max(p.cluster.Rate-rate, 0).In(p.cluster.Rate.TimeFor(p.sent))
	}
	p.schedule.spend(now, beyond(q.Sending))
	// A small cluster lies within one report. The loss of that says nothing of the link, and calls for no rest.
	if p.sent == 0 && p.done && p.unreported && now.Sub(p.began) <= longestSearch {
		p.cluster, p.unsent = Cluster{}, p.unsent+1
		return
	}
	rise := p.rise(e, g)
	// A search that starts small again may fit its first clusters between the stalls that will cut into its last.
	between := !p.final && p.shortfall > heldUp && p.schedule.rest > 2*firstRest && !g.Ordered
	if took := p.heard.Sub(p.first); rise > harmless/2 {
		p.shortfall = 0
	} else if took >= shortest/2 && !between {
		p.shortfall = min(max(0, float64(p.cluster.Rate)/float64(p.sent.Over(took))-1), 0.5)
	}
	p.served = (p.sent - e.Bucket).Over(p.cluster.Rate.TimeFor(p.sent) + max(rise, p.queue-p.usual-g.Noise, min(harmless/2, g.Noise*3/2)))
	last := p.excess
	p.excess = max(beyond(max(q.Sending, e.Low))*units.Bytes(p.bearable)/units.Bytes(rise), 1)
	// Where each cluster must wait for a keyframe to pass, a search that started small again would never get any further.
	outgrows := p.schedule.rest > firstRest && p.excess > last*3/2
	unsettled := p.final || rise >= harmless || now.Sub(p.began) > longestSearch && !outgrows
	if p.close && p.final && p.sent < p.cluster.Size*9/10 && e.Low < p.asked.From && e.High >= p.asked.From {
		p.close = false // it was stopped by a reading that its own last packets took back
	}
	borne := p.bear(now, unsettled || !e.Straddles(p.asked), e, g)
	if p.cluster, p.unsent = (Cluster{}), p.unsent+1; p.sent != 0 || !p.done {
		p.unsent = 0
	}

	switch {
	case borne:
	case !e.Straddles(p.asked):
		byFar := e.High < p.asked.From*2/5 && q.Edge.From == 0 // and no nearer edge is left to ask about
		p.schedule.settled(now, e, byFar && !e.Elastic)
		if e.Low >= p.asked.From {
			p.began = now // it has not stopped growing
		}
		p.missed = narrowly(p.asked.From, e, g)
	case e.Limiter == capacity.Policer && !e.Limited && e.Low > p.proved.Times(risen):
		// Its bucket comes off each proof, so it takes several clusters to follow. None of them is in vain.
	case unsettled:
		p.missed = narrowly(p.asked.From, e, g)
		if p.schedule.unsettled(now) {
			p.excess = 0
		}
	}
}

// rise returns how much queue the cluster is taken to have added.
func (p *Prober) rise(e *capacity.Estimate, g *path.Gauge) time.Duration {
	switch {
	case p.overflowed(e):
		return 2 * harmless
	case p.through == 0: // none of it was timed
		return harmless
	case e.Limited && p.asked.From > 2*e.Likely: // most likely the link still ends there, and noise has hidden that
		return max(p.queue-p.usual, harmless/2)
	}
	return max(p.queue-p.usual-2*g.Noise, harmless/growth)
}
