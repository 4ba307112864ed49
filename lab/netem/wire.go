package netem

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// wire is all that happens to a packet after the bottleneck. A packet that is
// lost here has used its share of the capacity, as on a radio link.
type wire struct {
	delay   time.Duration
	outages outages
	plain   bool // nothing below is in use

	routes             []route // yet to come
	loss               randomLoss
	jitter             jitter
	batch              time.Duration
	firstBatch         units.Instant
	latest             units.Instant // arrival so far, which later packets may not pass
	reorder, duplicate lottery
}

func newWire(spec *Spec, lane *Lane, delay time.Duration, start units.Instant, d dice, lossOf purpose) wire {
	w := wire{
		delay:     delay,
		outages:   newOutages(spec, start),
		plain:     lane.Loss.Rate == 0 && lane.Jitter == 0 && lane.Batch == 0 && lane.Reorder == 0 && lane.Duplicate == 0,
		loss:      newRandomLoss(lane.Loss, start, d, lossOf),
		batch:     lane.Batch,
		reorder:   newLottery(lane.Reorder, d, forReorder),
		duplicate: newLottery(lane.Duplicate, d, forDuplicate),
	}
	if lane.Jitter > 0 {
		w.jitter = jitter{sigma: lane.Jitter, reorders: lane.JitterReorders, random: d.stream(forJitter)}
	}
	if lane.Batch > 0 {
		w.firstBatch = start + units.Instant(d.stream(forBatch).Int64N(int64(lane.Batch)))
	}
	return w
}

type route struct {
	from  units.Instant
	delay time.Duration
}

// reroute has the delay change at a time no earlier than the last change.
func (w *wire) reroute(from units.Instant, delay time.Duration) {
	w.routes, w.plain = append(w.routes, route{from, delay}), false
}

func (w *wire) carry(departs units.Instant) Fate {
	for len(w.routes) > 0 && w.routes[0].from <= departs {
		w.delay, w.routes = w.routes[0].delay, w.routes[1:]
	}
	if w.outages.cover(departs) {
		return Fate{Verdict: Down}
	}
	arrives := departs.Add(w.delay)
	if w.plain {
		return Fate{Arrives: arrives}
	}
	if w.loss.loses(departs) {
		return Fate{Verdict: Lost}
	}
	if w.jitter.sigma > 0 {
		arrives = max(departs, arrives.Add(w.jitter.at(departs)))
	}
	if !w.jitter.reorders {
		arrives = max(arrives, w.latest)
	}
	if w.batch > 0 {
		late := max(0, arrives.Sub(w.firstBatch))
		arrives = w.firstBatch.Add((late + w.batch - 1) / w.batch * w.batch)
	}
	w.latest = max(w.latest, arrives)
	if w.reorder.wins() {
		arrives = arrives.Add(ReorderHold)
	}
	return Fate{Arrives: arrives, Twice: w.duplicate.wins()}
}

const (
	jitterCut    = 3 // standard deviations
	jitterMemory = 2 // the correlation time, in standard deviations
)

// jitter is a delay that wanders in time (a Gauss-Markov process). Packets far
// apart get independent draws, and close ones like draws. Were all independent,
// keeping order would hold every packet of a fast link behind the unluckiest of
// its neighbours: three deviations of standing delay, and hardly any jitter.
// Jitter that reorders has no such trouble, and all its draws are independent.
type jitter struct {
	sigma    time.Duration
	reorders bool
	random   *rand.Rand
	last     units.Instant
	value    float64 // in standard deviations
}

func (j *jitter) at(t units.Instant) time.Duration {
	x := float64(max(0, t-j.last)) / float64(jitterMemory*j.sigma)
	kept := 1 / (1 + x*(1+x*(0.5+x/6))) // exp(-x), near enough
	if j.reorders {
		kept = 0
	}
	j.last, j.value = t, kept*j.value+math.Sqrt(1-kept*kept)*j.random.NormFloat64()
	return time.Duration(max(-jitterCut, min(jitterCut, j.value)) * float64(j.sigma))
}

type outages []struct{ from, until units.Instant }

func newOutages(spec *Spec, start units.Instant) outages {
	all := make(outages, len(spec.Outages))
	for i, o := range spec.Outages {
		all[i].from, all[i].until = start.Add(o.At), start.Add(o.At+o.For)
	}
	return all
}

func (all outages) cover(t units.Instant) bool {
	for _, o := range all {
		if o.from <= t && t < o.until {
			return true
		}
	}
	return false
}
