package selector

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

// A link is lossy once it has lost so many lone packets by chance, at that rate or more.
const lossyAfter, lossyShare = 6, 0.002

// roughAfter is a scatter of delays that cannot be a jitter of 5 ms.
const roughAfter = 8 * time.Millisecond

// CoDel drops from a queue of activeQueue or more, and keeps it under shortQueue.
const activeQueue, shortQueue = 4 * time.Millisecond, 40 * time.Millisecond

// link is what has been measured of a viewer's link.
type link struct {
	capacity  units.Bitrate
	saturated bool          // capacity is the limit, and not just the most that was tried
	confirmed units.Instant // when that limit was last read for a second time
	// whole is its rate with TCP's part included, or zero if that is not known.
	whole    units.Bitrate
	policed  bool
	brittle  bool        // its queue holds only a packet or two
	searched media.Layer // for a policer, up to this layer's rate

	// strictness is how many more of its last few losses came from a short queue, as
	// CoDel's do, than from none, as a radio's do.
	strictness int8

	// rough says that it loses packets or jitters. That moves the thresholds, so it
	// is never taken back.
	rough          bool
	packets, alone int
	queued         units.Instant
	lastLost       bool
}

// take counts the losses that no queue and no policer accounts for.
func (l *link) take(samples []path.Sample, g *path.Gauge) {
	if l.policed || l.brittle {
		return
	}
	if slices.ContainsFunc(samples, func(s path.Sample) bool { return s.Lost && s.Train == 0 && !s.Doubtful }) {
		l.weighLoss(g)
	}
	if l.rough || g.Loss.Overflowing() {
		return
	}
	for i := range samples {
		s := &samples[i]
		if s.Queue > activeQueue+g.Held() {
			l.queued = s.At
		}
		if s.Train == 0 && !s.Doubtful && s.At.Sub(l.queued) > brief {
			if l.packets++; s.Lost && !l.lastLost {
				l.alone++
			}
			l.lastLost = s.Lost
		}
	}
	if l.alone >= lossyAfter {
		l.rough = float64(l.alone) >= lossyShare*float64(l.packets)
		l.packets, l.alone = 0, 0
	}
}

// weighLoss takes a loss of video. On a wire one drop from a short queue settles it.
// Where jitter alone holds packets as long as that queue would, one may be chance.
func (l *link) weighLoss(g *path.Gauge) {
	const few = 3
	switch jittery := g.Held() > activeQueue; {
	case jittery && g.Queue <= activeQueue+g.Held():
		l.strictness = max(l.strictness-1, -few)
	case g.Queue <= activeQueue || g.Queue >= shortQueue+g.Held():
	case jittery:
		l.strictness = min(l.strictness+1, few)
	default:
		l.strictness = few
	}
}

// strict reports whether the link drops packets to keep its queue short.
func (l *link) strict() bool { return l.strictness > 0 }

// jitters takes the scatter of an even train.
func (l *link) jitters(scatter time.Duration, g *path.Gauge) {
	l.rough = l.rough || min(scatter, g.Noise) > roughAfter
}

// measured takes a trial's verdict.
func (l *link) measured(v probe.Verdict) {
	// A policer that has been raised out of sight may come down again.
	l.policed = l.policed || v.Policed
	// A rate that passes just about where the limit was found has not moved it.
	l.saturated = v.Saturated || l.saturated && v.Capacity < l.capacity.Times(1.05)
	if l.capacity = v.Capacity; v.Answer == probe.Yes && (v.Saturated || v.Capacity > l.whole) {
		l.whole = l.limit()
	}
	if v.Brittle {
		l.brittle, l.searched = true, media.MaxLayers-1
	}
}

// question asks whether the link, which is known to carry floor, carries rate.
func (l *link) question(rate, floor units.Bitrate) probe.Question {
	return probe.Question{Rate: rate, Floor: floor, Limit: l.limit(), Deep: l.policed, Policed: l.policed}
}

// limit returns where the link was found to end, or zero.
func (l *link) limit() units.Bitrate {
	if !l.saturated {
		return 0
	}
	return l.capacity
}

// toClimb returns the capacity that a layer needs to be taken.
func (l *link) toClimb(r media.Rung) units.Bitrate {
	if l.rough {
		return needs(r, roughClimbAt)
	}
	return needs(r, climbAt)
}

// toStay returns the capacity that a layer needs to be kept.
func (l *link) toStay(r media.Rung) units.Bitrate {
	if l.rough {
		return needs(r, roughStayAt)
	}
	return needs(r, stayAt)
}

// delicate reports whether the link would drop some of a layer that came in
// bursts, or faster than was proved.
func (l *link) delicate(r media.Rung) bool {
	return l.brittle || l.strict() && !l.policed && l.saturated && l.capacity < l.toClimb(r).Times(1.25)
}

// pace keeps the queue at the relay, where a late frame can still be dropped.
// It errs on the fast side, since a capacity read low must not starve a layer.
func (l *link) pace(r media.Rung) units.Bitrate {
	switch {
	case l.policed && l.saturated:
		return max(l.capacity.Times(0.97), Wire(r).Times(1.05)) // the bucket may be empty
	case l.delicate(r):
		return l.toStay(r)
	case l.saturated:
		return max(l.capacity.Times(1.05), Wire(r).Times(1.2))
	}
	return max(l.capacity.Times(1.05), Wire(r).Times(1.25))
}
