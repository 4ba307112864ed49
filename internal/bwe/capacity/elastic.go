package capacity

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// A step holds the first packet of a few frames, which has waited behind none of ours.
	step = 100 * time.Millisecond
	// The queue's habit is judged over occupancyMemory. It is others' above the
	// first of these shares of the time, and until it is under the second.
	occupancyMemory          = 4 * time.Second
	elasticFrom, elasticUpTo = 0.2, 0.08
	// ownNoise is as much noise as TCP makes itself. More is jitter, whose mean lies well above its least.
	ownNoise = 6 * time.Millisecond
	// leastStanding is the queue that CoDel allows, which TCP then keeps.
	leastStanding = 4 * time.Millisecond
	// A step that carries so many times the usual rate holds a keyframe or a probe.
	burst = 1.5
	// What a burst adds to the queue has shown within settling.
	settling = 2 * step
	// Video on a link that is not so many times as fast makes a queue stand and rise by itself.
	roomy = 1.6
	// Traffic that gives way does so long before this share of packets is lost.
	mostElasticLoss = 0.1
)

// elastic notices traffic that keeps a link full, and gives way.
//
// Traffic at a rate of its own either leaves the queue empty or overflows it. Only
// traffic that looks for the limit, as TCP does, keeps a queue standing that our own
// packets do not explain, while those still get through.
type elastic struct {
	found     bool
	occupancy float64 // the share of recent steps in which such a queue stood

	// The queue as of the last step, in two parts. What our bursts add is ours until
	// it has drained, which behind steady traffic may take seconds.
	ours, others time.Duration
	disturbed    units.Instant // when we last sent a burst

	// The step under way.
	began, sent    units.Instant
	bytes          units.Bytes
	frame          time.Duration // the queue that one frame's packets make for each other
	queue, packets time.Duration // the rest of the queue, summed over its packets
}

// overloaded says that the queue has risen because our own video is too much.
func (o *elastic) overloaded() { o.disturbed, o.others, o.occupancy = o.sent, 0, 0 }

// add takes a packet of a flow that usually has that rate, on a link that is at least as fast as widest.
func (o *elastic) add(s *path.Sample, usual, widest units.Bitrate, g *path.Gauge) {
	if s.Lost || s.At < o.sent || widest == 0 {
		return
	}
	o.frame = min(max(o.frame-s.At.Sub(o.sent), 0)+widest.TimeFor(units.Bytes(s.Size)), s.Queue)
	o.sent, o.bytes = s.At, o.bytes+units.Bytes(s.Size)
	untimed := s.Doubtful || g.Tide.Ignores(s.At)
	if untimed || s.Train != 0 {
		o.disturbed = s.At
	}
	if untimed {
		return
	}
	o.queue, o.packets = o.queue+s.Queue-o.frame, o.packets+1
	if s.At.Sub(o.began) < step {
		return
	}
	if o.bytes > usual.Times(burst).In(s.At.Sub(o.began)) {
		o.disturbed = s.At
	}
	o.weigh(o.queue/o.packets, g)
	o.began, o.bytes, o.queue, o.packets = s.At, 0, 0, 0

	// Under CoDel the queue is too short to stand, but it spends its time rising. So does jitter's
	// now and then, so on a noisy link some queue must have stood as well.
	rising := g.Tide.Turned() && (g.Noise < ownNoise/2 || g.Noise < 3*ownNoise/2 && o.occupancy > elasticUpTo)
	if rising || o.occupancy > elasticFrom {
		o.found = o.found || widest > usual.Times(roomy)
	} else if o.occupancy < elasticUpTo {
		o.found = false
	}
}

// weigh takes a step's queue.
func (o *elastic) weigh(queue time.Duration, g *path.Gauge) {
	const weight = float64(step) / float64(occupancyMemory)
	if o.sent.Sub(o.disturbed) < settling {
		o.others = min(o.others, queue)
		o.ours = queue - o.others
		return
	}
	o.ours = min(o.ours, queue)
	o.others = queue - o.ours
	blur := max(leastStanding, 4*g.Noise) + 4*max(0, g.Noise-ownNoise)
	if o.occupancy *= 1 - weight; o.others > blur && g.Loss.Recent() < mostElasticLoss {
		o.occupancy += weight
	}
}
