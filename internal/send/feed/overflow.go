package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// A queue may be full from leastFull, and from fullShare of the deepest that a packet has lately met.
	leastFull, fullShare = 20 * time.Millisecond, 0.6
	// That depth is forgotten by one part in so many of the time that passes.
	depthFades = 200
	// Two drops from a full queue within overflowGap are an overflow, which is remembered for overflowMemory.
	overflowGap, overflowMemory = 500 * time.Millisecond, 10 * time.Second
	// But not within chanceMemory of a loss that no full queue explains.
	chanceMemory = 5 * time.Second
	// A link is thin if it is not so many times as fast as the base layer.
	thinLink = 1.5
	// The pace is then so many times the layer's rate, but no keyframe takes longer than slowestKeyframe.
	barelyAhead, slowestKeyframe = 1.03, 200 * time.Millisecond
)

// overflow notices a full queue that drops the base layer, where there is no lower one to step down to.
//
// The usual pace leaves room to catch up, which a thin link does not have. So once repairs are waiting, the feed sends
// faster than the link, which drops some more. That would go on by itself, long after whatever began it.
type overflow struct {
	newest  path.Sample // that arrived
	missing bool        // some have been lost since
	depth   time.Duration

	chance  units.Instant // when a packet was last lost behind less
	dropped units.Instant // when a full queue last did
	until   units.Instant
	served  units.Bitrate // what got through it
}

// reported takes a report's samples, and the rate at which packets are arriving.
func (o *overflow) reported(now units.Instant, samples []path.Sample, received units.Bitrate) {
	for i := range samples {
		s := &samples[i]
		if s.Lost {
			o.missing = true
			continue
		}
		o.depth = max(s.Queue, o.depth-max(0, s.At.Sub(o.newest.At))/depthFades)
		switch around := max(o.newest.Queue, s.Queue); {
		case !o.missing:
		case around < leastFull || float64(around) < fullShare*float64(o.depth):
			o.until, o.chance = 0, now // it loses packets by chance, and their repairs need the room
		default:
			if now.Sub(o.dropped) < overflowGap && (o.chance == 0 || now.Sub(o.chance) > chanceMemory) {
				o.until, o.served = now.Add(overflowMemory), received
			}
			o.dropped = now
		}
		o.newest, o.missing = *s, false
	}
}

// overflows reports whether that holds now. A download would take whatever the feed left, and a radio is soon fast again.
func (pc *pacing) overflows(now units.Instant) bool {
	if now >= pc.overflow.until || pc.stream.layer != media.Base || pc.plan.decision.Elastic || pc.link.Gauge.Tide.Running || pc.plan.decision.Varying {
		return false
	}
	return max(pc.link.capacity(), pc.overflow.served) < selector.Wire(pc.plan.view.Ladder[media.Base]).Times(thinLink)
}

// underOverflow lowers a pace to what a link that overflows can take.
func (pc *pacing) underOverflow(now units.Instant, pace units.Bitrate) units.Bitrate {
	if !pc.overflows(now) {
		return pace
	}
	rung := &pc.plan.view.Ladder[media.Base]
	most := max(pc.overflow.served, selector.Wire(*rung).Times(barelyAhead)+pc.protection.rate)
	if p := pc.stream.pending(); p != nil && p.Keyframe {
		most = max(most, rung.Keyframe.Over(slowestKeyframe))
	}
	return min(pace, most)
}
