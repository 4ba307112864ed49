// Package probe asks a link, with padding, on which side of an edge it is.
//
// Padding can be withdrawn at any moment and costs no keyframe, so nobody has to
// find out by climbing. The prober only sends: what its clusters show is read by
// the capacity estimate, like any other packets.
package probe

import (
	"time"

	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/units"
)

// LastID is the highest number that a prober gives a cluster. The rest are a crowd's.
const LastID = 127

const (
	// harmless is the most queue that a cluster may add. With a keyframe behind it
	// on a link that only just fits, the gap in the picture is still no freeze.
	harmless = 40 * time.Millisecond
	// growth is the most by which one cluster's excess may exceed the last one's.
	growth = 4
	// steepest is the fastest cluster, in edges. It empties a bucket in the bucket's own time.
	steepest = 2
	// A cluster that is to settle a question lasts so many times the link's noise,
	// and its bucket, within shortest and longest.
	perNoise, perBucket = 150, 8
	shortest, longest   = 200 * time.Millisecond, 1200 * time.Millisecond
	// The search for a bucket is dear, so it goes so far past an edge that may yet move.
	searchMargin = 1.08
	// policedFor is how long a policer's rate takes to measure, once its bucket is empty.
	policedFor = 600 * time.Millisecond
	// A search whose clusters have stopped growing would go on for ever, and hold up the climb
	// that it has already earned. One that grows has reached any edge within longestSearch.
	longestSearch = 4 * time.Second
	// A cluster that takes so many report lags to make its queue is stopped before it has added a third more.
	steerable = 3
	// pacerWait is how long a cluster may have to wait for the packet before it.
	pacerWait = 40 * time.Millisecond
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

	asked    capacity.Edge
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
}

// Searching reports whether a cluster is on its way, or another is about to follow it.
func (p *Prober) Searching() bool { return p.cluster.ID != 0 || p.excess != 0 }

// Advance returns the cluster to send now, if any.
func (p *Prober) Advance(now units.Instant, q Question, e *capacity.Estimate, g *path.Gauge) Cluster {
	if p.cluster.ID != 0 {
		answered := q.Edge.From == 0 || !e.Straddles(p.asked)
		searching := e.Low >= p.asked.From && e.Searched < p.asked.From.Times(searchMargin)
		if answered && !searching || p.queue-p.usual > harmless+4*g.Noise || p.overflowed(e) {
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
	affordable := p.schedule.affords(now, q.Sending) || q.Pressing || p.excess != 0
	if q.Edge.From == 0 {
		p.excess = 0
	} else if affordable && now >= p.schedule.next && g.Queue < g.Usual()+g.Margin()/2 && q.Spare > harmless/growth {
		p.begin(now, q, e, g)
	}
	return p.cluster
}

// begin sends as much of the cluster that would settle the question as is safe.
func (p *Prober) begin(now units.Instant, q Question, e *capacity.Estimate, g *path.Gauge) {
	rate, length := p.settling(q.Edge.From, e, g)
	carried := max(q.Sending, e.Low)
	p.asked, p.bearable, p.usual = q.Edge, min(harmless, q.Spare/2), min(g.Usual(), 3*g.Noise)
	if e.Elastic {
		p.usual = g.Queue
	}
	if p.excess == 0 {
		p.served, p.began = 0, now
	}
	p.excess = max(p.excess, carried.In(p.bearable))
	safe := max(rate-carried, 1).TimeFor(p.excess)
	// A slow cluster may have got many bytes through by being slow. That is no leave for a fast one.
	served := max(carried, p.served, e.Likely.Times(0.95))
	safe = min(safe, max(rate-served, 1).TimeFor(served.In(p.bearable)+e.Bucket))
	// One that is long enough to be stopped by its own reports need not be cut short beforehand.
	if p.final = safe >= min(length, steerable*g.Lag) || e.Limiter == capacity.Policer; !p.final {
		length = safe
	}
	p.Pad(now, rate, length)
	p.cluster.Until = p.cluster.Until.Add(pacerWait)
	if e.Limiter == capacity.Policer { // it has no queue to fill, and with a guard it drops only padding
		p.cluster.Guard = max(q.Sending.Times(1.1), e.Likely.Times(0.85))
	} else if e.Limited && !e.Elastic {
		p.cluster.Drain = e.Likely
	}
}

// settling returns a cluster that a link at the edge could only just take: the edge's
// rate, and on top of that whatever a bucket or the noise would hide.
func (p *Prober) settling(edge units.Bitrate, e *capacity.Estimate, g *path.Gauge) (units.Bitrate, time.Duration) {
	if e.Limiter == capacity.Policer {
		rate := min(edge.Times(steepest), e.Likely+max(e.Likely, e.Bucket.Over(policedFor)))
		return rate, max(rate-e.Likely, rate/4).TimeFor(max(e.Bucket, e.Likely.In(policedFor))) + policedFor
	}
	if g.Windowed() { // what it misses while TCP's window is small it must make up while that is large
		return edge.Times(1.2), capacity.Sawtooth * 5 / 4
	}
	if edge > e.Searched {
		edge = edge.Times(searchMargin)
	}
	hidden := edge.TimeFor(e.Hidden(edge))
	length := max(perNoise*g.Noise, perBucket*edge.TimeFor(e.Bucket), shortest) + p.schedule.rest
	length = max(min(length, longest), hidden/(steepest-1))
	if e.Elastic { // only a steep one stands out from TCP's own slope
		return edge.Times(steepest), length
	}
	rate := edge.Times(1.015 + float64(hidden+3*g.Noise)/float64(length))
	// Under noise, room to spare shows sooner in a faster cluster.
	rate = max(rate, min(e.Likely.Times(0.95), edge.Times(1+min(30*g.Noise.Seconds(), 0.3))))
	return rate.Times(1 + p.shortfall), length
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
	rise := p.rise(e, g)
	if took := p.heard.Sub(p.first); rise > harmless/2 {
		p.shortfall = 0
	} else if took >= shortest/2 {
		p.shortfall = min(max(0, float64(p.cluster.Rate)/float64(p.sent.Over(took))-1), 0.5)
	}
	p.served = (p.sent - e.Bucket).Over(p.cluster.Rate.TimeFor(p.sent) + max(rise, p.queue-p.usual-g.Noise, min(harmless/2, g.Noise*3/2)))
	p.excess = max(beyond(max(q.Sending, e.Low))*units.Bytes(p.bearable)/units.Bytes(rise), 1)
	p.cluster = Cluster{}

	switch {
	case !e.Straddles(p.asked):
		p.schedule.settled(now, e, e.High < p.asked.From*2/5 && q.Edge.From == 0 && !e.Elastic)
	case p.final || rise >= harmless || now.Sub(p.began) > longestSearch:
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
