package capacity

import (
	"math"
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
)

// others notices traffic that keeps a link full, and gives way.
//
// Traffic at a rate of its own either leaves the queue empty or overflows it. Only
// traffic that looks for the limit, as TCP does, keeps a queue standing that our own
// packets do not explain, while those still get through.
type others struct {
	elastic   bool
	occupancy float64 // the share of recent steps in which such a queue stood
	// An overload leaves a queue too, which steady traffic lets drain only slowly. But that one never rises.
	rose   bool
	trough time.Duration

	own  time.Duration // the queue that our packets alone would make
	sent units.Instant

	began          units.Instant // the step
	probed         bool
	queue, packets time.Duration // others' queue, summed over its packets
}

// overloaded says that the queue has risen because our own video is too much.
func (o *others) overloaded() { o.rose, o.probed = false, true }

// add takes a packet, on a link that is at least as fast as widest.
func (o *others) add(s *path.Sample, widest units.Bitrate, g *path.Gauge) {
	if s.Lost || s.At < o.sent || widest == 0 {
		return
	}
	o.own = min(max(o.own-s.At.Sub(o.sent), 0)+widest.TimeFor(units.Bytes(s.Size)), s.Queue)
	o.sent, o.probed = s.At, o.probed || s.Train != 0
	if s.Doubtful || g.Tide.Ignores(s.At) {
		return
	}
	o.queue, o.packets = o.queue+s.Queue-o.own, o.packets+1
	if s.At.Sub(o.began) < step {
		return
	}
	queue, blur, stood := o.queue/o.packets, max(leastStanding, 4*g.Noise)+4*max(0, g.Noise-ownNoise), 0.0
	if o.trough = min(o.trough, queue); o.probed {
		o.trough = queue
	}
	o.rose = o.rose || queue > o.trough+blur
	if queue > blur && g.Loss.Recent() < 0.1 {
		stood = 1
	}
	o.occupancy += (stood - o.occupancy) * float64(step) / float64(occupancyMemory)
	o.elastic = o.occupancy > elasticFrom && o.rose || o.elastic && o.occupancy > elasticUpTo
	// Under CoDel the queue is too short for that, but it spends its time rising. So does
	// that of video which all but fills the link.
	o.elastic = o.elastic || g.Tide.Turned() && widest > g.Tide.Usual().Times(1.6)
	o.began, o.queue, o.packets, o.probed = s.At, 0, 0, s.Train != 0
}

// whole is the rate of a link that others keep full, as a mean over clusters.
// Any one may have met TCP as it backed off.
type whole struct{ before, newest weighted }

// weighted is a sum of overloads for each megabit a second that was added, and of their weights.
type weighted struct{ sum, weight float64 }

// next begins another cluster, so long after the last.
func (w *whole) next(after time.Duration) {
	const memory = 30 * time.Second
	kept := float64(memory) / float64(memory+after)
	*w = whole{before: weighted{kept * (w.before.sum + w.newest.sum), kept * (w.before.weight + w.newest.weight)}}
}

// with takes the newest cluster's reading, and returns the rate and its relative standard error.
func (w *whole) with(added units.Bitrate, overload, stderr float64) (units.Bitrate, float64) {
	const sawtooth = 0.2 // the error that TCP's own changes of rate make
	weight := 1 / (sawtooth*sawtooth + stderr*stderr/(overload*overload))
	w.newest = weighted{weight * overload * float64(units.Mbps) / float64(added), weight}
	weight += w.before.weight
	return units.Mbps.Times(weight / (w.before.sum + w.newest.sum)), 1 / math.Sqrt(weight)
}
