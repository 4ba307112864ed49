package subflow

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// Subflows are kept until the path has lost nothing for keptFor.
	keptFor = 2 * time.Minute
	// A loss that comes calm after a probe, a keyframe or a round trip of other losses is none of their doing.
	calm = 300 * time.Millisecond
	// From a round trip of far, each loss on one connection is a freeze. So less evidence will do.
	far = 90 * time.Millisecond
	// But not once a queue has explained mostQueued more losses than it has not.
	mostQueued = 4
	// A policer answers a probe by dropping a clump of segments. Each sign of chance makes up for clumpsExcused of those, of mostClumps.
	clump, clumpsExcused, mostClumps = 3, 3, 12
	// A link overflows if it loses heavyLoss beyond chance, or someLoss behind deepQueue more than its noise.
	heavyLoss, someLoss, deepQueue = 0.1, 0.03, 30 * time.Millisecond
	// After that no loss is put down to chance for firstDoubt, which doubles each time, and only a plain one for wary.
	firstDoubt, wary = 2 * time.Second, 30 * time.Second
)

// Need is whether a path calls for subflows. The zero Need is ready to use.
//
// They help where packets are lost by chance. Where a queue or a policer drops them, they do
// harm: seven connections send again what one would, and take seven shares of the link.
type Need struct {
	chanceAt, fullAt units.Instant // the last sign of either
	doubt            time.Duration
	doubtedUntil     units.Instant

	// Of the first connection:
	resent, clumps, queued int
	resentAt, began        units.Instant // when it last lost a packet, and when that run of losses was first heard of
	judged                 path.Drop
	judgedAt               units.Instant
}

// Wanted reports whether the path has lately lost packets by chance, and has not been full since.
func (n *Need) Wanted(now units.Instant) bool {
	return n.chanceAt > n.fullAt && now.Sub(n.chanceAt) < keptFor
}

// Harmful reports whether the link has been full, and has lost nothing by chance since.
func (n *Need) Harmful() bool { return n.fullAt != 0 && n.fullAt >= n.chanceAt }

// Full says that the link is known to be.
func (n *Need) Full(now units.Instant) {
	n.fullAt, n.doubtedUntil = now, max(n.doubtedUntil, now.Add(firstDoubt))
}

// Presume wants subflows with no sign of chance, unless the link has lately been found full.
func (n *Need) Presume(now units.Instant) {
	if now >= n.doubtedUntil {
		n.chanceAt = now
	}
}

// TakeFirst follows a report of what the first connection has carried alone. It was last sent a probe or a keyframe at provoked.
func (n *Need) TakeFirst(now units.Instant, g *path.Gauge, provoked units.Instant) {
	if lost := g.Resent - n.resent; lost != 0 {
		if now.Sub(n.resentAt) > g.RTT+calm {
			n.began = now
		}
		if lost >= clump && now.Sub(provoked) < g.RTT+calm {
			n.clumps = min(n.clumps+1, mostClumps)
		}
		n.resent, n.resentAt = g.Resent, now
	}
	if drop := g.LastDrop(); drop != n.judged {
		if drop.Alone && now >= n.doubtedUntil && n.byChance(now, drop, g, provoked) {
			n.chanceAt = now
		}
		if n.judged, n.judgedAt = drop, now; drop.Alone {
			n.queued = max(n.queued-1, 0)
		} else {
			n.queued = min(n.queued+1, 4*mostQueued)
		}
	}
}

// byChance weighs a loss that no queue explains.
func (n *Need) byChance(now units.Instant, drop path.Drop, g *path.Gauge, provoked units.Instant) bool {
	trusting := n.fullAt == 0 || now.Sub(n.fullAt) > wary
	if trusting && g.RTT > far && n.queued < mostQueued {
		return true
	}
	// Only the first of a run tells anything. TCP's repairs, and what has waited for them, leave in bursts.
	first := drop.Sent < n.began && n.judgedAt < n.began
	unprovoked := trusting && !g.Cramped && drop.Sent.Sub(provoked) > calm
	if !first || !drop.Rested && !unprovoked {
		return false
	}
	n.clumps = max(n.clumps-clumpsExcused, 0)
	return n.clumps == 0
}

// Take takes the samples of a report that a Reader has read.
func (n *Need) Take(now units.Instant, samples []path.Sample, g *path.Gauge) {
	if overflows(g) {
		n.doubt = min(max(2*n.doubt, firstDoubt), wary)
		n.fullAt, n.doubtedUntil = now, now.Add(n.doubt)
		return
	}
	for i := range samples {
		if samples[i].Lost || n.chanceAt == 0 { // a viewer may have brought its subflows from another relay
			n.chanceAt = now
		}
	}
}

// A thin stream has too few packets for any moment's losses to be beyond chance, so it goes by their usual share too.
func overflows(g *path.Gauge) bool {
	const worstChance = 0.07
	loss := g.Loss.Recent()
	if g.Queue > 2*g.Margin()+deepQueue {
		return loss > someLoss
	}
	return loss > heavyLoss && (g.Loss.Overflowing() || g.Loss.Usual() > worstChance)
}
