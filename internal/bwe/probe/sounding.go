package probe

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// Over TCP the congestion window ends a search before any bucket is empty, so a policer can hide under a layer that has
// been proved. Once the layer is being sent, a sounding tops it up to the least capacity that would require it. That harms no
// link which should keep it, and in time gets more past the edge than any bucket holds, or else loses something.
//
// One loss may be chance. But a policer's bucket is empty at each, so from then on there is none to allow for: the sounding
// goes faster, until it has either passed the edge or met loss after loss short of it.

const (
	// push is the rate after a loss, in edges.
	push = 1.2
	// A policer is believed after firstDrops losses in firstSpan or more. One that is known takes less.
	firstDrops, firstSpan = 3, 2500 * time.Millisecond
	laterDrops, laterSpan = 2, 700 * time.Millisecond
	// An empty bucket drops leastLost segments at a time or more, where chance and CoDel take one.
	leastLost = 3
	// A thin policer drops only fewLost at a time, as a short queue or bursts of loss do too. So it takes a whole push to tell:
	// manyDrops losses, a rate of nearEdge or more, and one packet in unqueuedEvery that has waited for under noQueue.
	fewLost, manyDrops, nearEdge, unqueuedEvery, noQueue = 2, 18, 0.9, 4, time.Millisecond
	// A keyframe overflows a short queue too, which would not bear the push. So mostExcused losses to one are let pass.
	mostExcused = 2
	// A sounding that has shown nothing after so long, or so long after a loss, is given up.
	longestSounding, longestPush = 30 * time.Second, 10 * time.Second
	// soundAgain leaves time to be on the layer 30 s after a policer has been raised.
	soundAgain = 17 * time.Second
	// A layer's rate is read anew all the time. Edges within sameLayer of each other are its own, and one that has risen by higher is in doubt again.
	sameLayer, higher = 1.1, 1.02
	// stretch is the length of one cluster. If the sender cuts one short, no more than that is lost.
	stretch = 500 * time.Millisecond
	// A connection that has lost packets unprovoked leastByChance times, and once in chanceEvery, loses them by chance.
	leastByChance, chanceEvery = 3, 600
)

// Sounding looks for a policer under the layer that a TCP connection carries. The zero Sounding is ready to use.
type Sounding struct {
	cleared, barred units.Bitrate // edges
	again           units.Instant // when the barred one is next sounded

	under   sounding // zero between them
	cluster Cluster

	resent          int
	dropped         units.Instant // when that last grew
	arrived         time.Duration
	chance, packets int
}

// sounding is one that is under way.
type sounding struct {
	edge  units.Bitrate
	over  float64 // its rate, in edges
	until units.Instant
	// tokens is the most that a policer at the edge could have left.
	tokens  units.Bytes
	queued  bool // as of the last report
	excused int  // losses that a probe or a keyframe may have caused
	// Since the first loss:
	drops, lost       int
	from              time.Duration
	delivered         units.Bytes
	packets, unqueued int
}

// Bars reports whether a policer has been found under that edge.
func (s *Sounding) Bars(edge units.Bitrate) bool {
	return s.barred != 0 && edge.Times(sameLayer) > s.barred
}

// Suspect bars an edge until a sounding, which is due at once, has cleared it.
func (s *Sounding) Suspect(now units.Instant, edge units.Bitrate) {
	if !s.Bars(edge) {
		s.barred, s.again = edge, now
	}
}

// Barred returns the edge that a policer has been found under, or zero.
func (s *Sounding) Barred() units.Bitrate { return s.barred }

// Inherit takes the edge that the viewer's last relay had barred.
func (s *Sounding) Inherit(now units.Instant, barred units.Bitrate) {
	s.barred, s.again = barred, now.Add(soundAgain)
}

// Forget has the next layer sounded anew: the link has changed.
func (s *Sounding) Forget() { s.cleared = 0 }

// Wants reports whether the edge of the layer that is being sent has yet to be sounded.
func (s *Sounding) Wants(edge units.Bitrate) bool {
	return s.under.edge == 0 && !s.Bars(edge) && edge > s.cleared.Times(higher) && !s.Lossy()
}

// Lossy reports whether the connection loses packets by chance, which no sounding could tell from a policer.
func (s *Sounding) Lossy() bool { return s.chance >= leastByChance && s.chance*chanceEvery > s.packets }

// Begin sounds an edge, at a rate that every link which must carry its layer can take.
func (s *Sounding) Begin(now units.Instant, edge, rate units.Bitrate) {
	s.under = sounding{edge: edge, over: float64(rate) / float64(edge), until: now.Add(longestSounding), tokens: capacity.DeepestBucket(edge)}
}

// Follow takes a new reading of any layer's edge.
func (s *Sounding) Follow(edge units.Bitrate) {
	if u := &s.under; edge < u.edge.Times(sameLayer) && u.edge < edge.Times(sameLayer) {
		u.edge = edge
	}
}

// Abandon ends the sounding under way, with no verdict.
func (s *Sounding) Abandon() { s.under, s.cluster = sounding{}, Cluster{} }

// Edge returns the edge that is being sounded, or zero.
func (s *Sounding) Edge() units.Bitrate { return s.under.edge }

// Observe takes the samples of one report. Provoked says that a probe or a keyframe may be to blame for a loss.
func (s *Sounding) Observe(now units.Instant, samples []path.Sample, g *path.Gauge, provoked bool) {
	u, before := &s.under, s.arrived
	var bytes units.Bytes
	for i := range samples {
		if p := &samples[i]; !p.Lost {
			bytes, s.arrived = bytes+units.Bytes(p.Size)+p.Skipped, max(s.arrived, p.Arrived)
			u.count(p)
		}
	}
	// The repairs of one window are one loss.
	drop := g.Resent > s.resent && now.Sub(s.dropped) > g.RTT+100*time.Millisecond
	if drop {
		s.dropped = now
	}
	u.lost, s.resent = u.lost+g.Resent-s.resent, g.Resent
	if u.edge == 0 {
		if s.packets += len(samples); drop && !provoked {
			s.chance++
		}
		return
	}
	u.tokens = min(u.tokens+u.edge.In(s.arrived-before), capacity.DeepestBucket(u.edge)) - bytes
	u.delivered += bytes
	repaired := now.Sub(s.dropped) < time.Second || g.Withheld != 0 && now.Sub(g.Withheld) < g.Lag+stretch/2
	// A link that has a queue can be read by it. One report's may be a wait for the window that went unnoticed.
	was := u.queued
	u.queued = g.Queue > g.Usual()+g.Margin() && !repaired
	switch {
	case now > u.until && u.tokens >= 0 && s.thinPolicer():
		s.bar(now)
	case u.tokens < 0 || was && u.queued || now > u.until:
		if s.cleared = max(s.cleared, u.edge); s.Bars(u.edge) {
			s.barred = 0
		}
		s.Abandon()
	case drop:
		s.weighDrop(now, g, provoked)
	}
}

// weighDrop takes a loss. Between two of them a policer has passed its rate, and no more.
func (s *Sounding) weighDrop(now units.Instant, g *path.Gauge, provoked bool) {
	u := &s.under
	// What has passed the policer since may be held up behind it, or not be reported yet.
	u.tokens = min(u.tokens, u.edge.In(2*g.RTT+100*time.Millisecond))
	if provoked && u.drops == 0 && u.excused < mostExcused && !s.Bars(u.edge) {
		u.excused++
		return
	}
	if u.drops++; u.drops == 1 {
		u.over, u.until, u.from, u.delivered, u.lost = push, now.Add(longestPush), s.arrived, 0, 0
		return
	}
	drops, span := firstDrops, firstSpan
	if s.Bars(u.edge) {
		drops, span = laterDrops, laterSpan
	}
	if took := s.arrived - u.from; u.drops >= drops && took >= span && u.lost >= leastLost*(u.drops-1) && u.delivered.Over(took) < u.edge {
		s.bar(now)
	}
}

// count takes a packet that has arrived.
func (u *sounding) count(p *path.Sample) {
	if u.drops == 0 {
		return
	}
	if u.packets++; p.Queue < noQueue {
		u.unqueued++
	}
}

// thinPolicer reports whether a push that has run out of time was held just under its edge, by loss after loss and no queue.
func (s *Sounding) thinPolicer() bool {
	u := &s.under
	if u.drops < manyDrops || u.lost < fewLost*(u.drops-1) || u.unqueued*unqueuedEvery < u.packets || s.Lossy() {
		return false
	}
	rate := u.delivered.Over(s.arrived - u.from)
	return rate >= u.edge.Times(nearEdge) && rate < u.edge
}

// bar ends the sounding under way, which has found a policer.
func (s *Sounding) bar(now units.Instant) {
	u := &s.under
	s.barred, s.cleared, s.again = u.edge, u.delivered.Over(s.arrived-u.from).Times(1/sameLayer), now.Add(soundAgain)
	s.Abandon()
}

// Advance returns the cluster to send now, if any. It takes its numbers from the prober, which must be idle if it may.
func (s *Sounding) Advance(now units.Instant, may bool, p *Prober) Cluster {
	if s.under.edge == 0 && s.barred != 0 && now >= s.again && may {
		s.Begin(now, s.barred, s.barred.Times(steepest))
		s.under.until = now.Add(longestPush)
	}
	switch c, rate := &s.cluster, s.under.edge.Times(s.under.over); {
	case s.under.edge == 0 || !may:
		*c = Cluster{}
	case now.Add(stretch/4) >= c.Until || c.Rate > rate.Times(sameLayer) || rate > c.Rate.Times(sameLayer):
		*c = p.Plain(now, rate)
	}
	return s.cluster
}

// Plain returns a stretch of padding that is no probe, and that the prober does not follow.
func (f *flight) Plain(now units.Instant, rate units.Bitrate) Cluster {
	size := min(max(rate.In(longestPaddingWait), 150), largestPacket)
	return Cluster{ID: f.nextID(), Rate: rate, Until: now.Add(stretch), Packet: size, Clocked: true, Plain: true}
}
