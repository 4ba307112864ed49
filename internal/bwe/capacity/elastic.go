package capacity

import (
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/units"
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
)

// elastic notices traffic that keeps a link full, and gives way.
//
// Traffic at a rate of its own either leaves the queue empty or overflows it. Only
// traffic that looks for the limit, as TCP does, keeps a queue standing that our own
// packets do not explain, while those still get through.
type elastic struct {
	found     bool
	occupancy float64 // the share of recent steps in which such a queue stood
	// Our own bursts leave a queue too, which steady traffic lets drain only slowly. But that one never rises.
	rose   bool
	trough time.Duration

	own  time.Duration // the queue that our packets alone would make
	sent units.Instant

	began          units.Instant // the step
	bytes          units.Bytes
	disturbed      bool
	queue, packets time.Duration // others' queue, summed over its packets
}

// overloaded says that the queue has risen because our own video is too much.
func (o *elastic) overloaded() {
	o.rose, o.disturbed, o.occupancy = false, true, 0
}

// add takes a packet of a flow that usually has that rate, on a link that is at least as fast as widest.
func (o *elastic) add(s *path.Sample, usual, widest units.Bitrate, g *path.Gauge) {
	if s.Lost || s.At < o.sent || widest == 0 {
		return
	}
	o.own = min(max(o.own-s.At.Sub(o.sent), 0)+widest.TimeFor(units.Bytes(s.Size)), s.Queue)
	o.sent, o.bytes, o.disturbed = s.At, o.bytes+units.Bytes(s.Size), o.disturbed || s.Train != 0
	if s.Doubtful || g.Tide.Ignores(s.At) {
		return
	}
	o.queue, o.packets = o.queue+s.Queue-o.own, o.packets+1
	if s.At.Sub(o.began) < step {
		return
	}
	queue, blur := o.queue/o.packets, max(leastStanding, 4*g.Noise)+4*max(0, g.Noise-ownNoise)
	large := o.bytes > usual.Times(burst).In(s.At.Sub(o.began))
	if o.disturbed || large {
		o.trough = queue
	} else {
		o.trough = min(o.trough, queue)
		o.weigh(queue > blur && g.Loss.Recent() < 0.1, queue > o.trough+blur)
	}
	// Under CoDel the queue is too short for that, but it spends its time rising. So does
	// that of video which all but fills the link, and now and then heavy jitter.
	tide := g.Tide.Turned() && widest > usual.Times(1.6) && g.Noise < 3*ownNoise/2
	o.found = tide || o.occupancy > elasticFrom && o.rose || o.found && o.occupancy > elasticUpTo
	o.began, o.bytes, o.queue, o.packets, o.disturbed = s.At, 0, 0, 0, s.Train != 0 || large
}

func (o *elastic) weigh(stood, rose bool) {
	const weight = float64(step) / float64(occupancyMemory)
	if o.occupancy *= 1 - weight; stood {
		o.occupancy += weight
	}
	o.rose = rose || o.rose && o.occupancy > weight/2
}
