package former

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	probeGrowth = 0.7 // of the rate's logarithm, each second
	// probeMargin lies between the rate at which a layer is shed, and the 5% to
	// spare with which it must be carried. Repairs may use up probeLoss of it.
	probeMargin, probeLoss = 1.03, 0.015
	// It fails if the queue is up for probePatience. But on a wide link that may be a
	// neighbour's keyframe or a radio's hiccup, so there it waits widePatience. If
	// the rise is abrupt it pauses meanwhile, once in tripEvery.
	probePatience, widePatience = 60 * time.Millisecond, 600 * time.Millisecond
	abrupt, tripEvery           = 20 * time.Millisecond, 1500 * time.Millisecond
	// A policer passes anything until its bucket is empty. So there a probe goes
	// faster and longer, and if that overflows, measures for policedMeasure what gets through.
	policedSpeed, policedHold, policedMeasure = 1.2, 5 * time.Second, 700 * time.Millisecond
)

// probe proves room for another layer with padding. The total rises smoothly, so
// it overshoots a limit by little before the reports show it, and is then held
// at the rate that the layer would need. The zero probe is not running.
type probe struct {
	started, holds, ends units.Instant
	from, goal, top      units.Bitrate
	wide, policed        bool

	// What the uplink did before it, and has done in the hold.
	usualQueue    time.Duration
	usualRuns     float64
	packets, runs float64

	risen   time.Duration // for how long the queue has been up
	paused  bool
	tripped units.Instant
}

type verdict uint8

const (
	undecided verdict = iota
	passed
	failed
)

func newProbe(now units.Instant, from, need units.Bitrate, hold time.Duration, policed bool, f *flight) probe {
	p := probe{started: now, from: max(from, 100*units.Kbps), policed: policed, usualRuns: f.losses.runs()}
	p.usualQueue = max(0, f.gauge.Standing-f.gauge.Empty(from))
	p.goal = max(p.from, need.Times(probeMargin+max(0, f.losses.share()-probeLoss)))
	if p.top = p.goal; policed {
		p.top, hold = p.goal.Times(policedSpeed), max(hold, policedHold)
	}
	p.wide = f.bottleneck.rate() > p.goal.Times(stillRoomy)
	p.holds = now.Add(time.Duration(math.Log(float64(p.top)/float64(p.from)) / probeGrowth * float64(time.Second)))
	p.ends = p.holds.Add(hold)
	return p
}

func (p *probe) running() bool { return p.started != 0 }

// rate returns what padding should bring the total up to: zero if there is to be none.
func (p *probe) rate(now units.Instant) units.Bitrate {
	if !p.running() || p.paused {
		return 0
	}
	return units.Bitrate(min(float64(p.top), float64(p.from)*math.Exp(probeGrowth*now.Sub(p.started).Seconds())))
}

func (p *probe) judge(now units.Instant, r reading, f *flight) verdict {
	rise := r.queue - p.usualQueue - f.gauge.Margin()/2
	if p.risen += r.span; rise <= 0 {
		p.risen, p.paused = 0, false
	}
	if p.risen > probePatience && !p.paused && (!p.wide || rise > abrupt) {
		if !p.wide || now.Sub(p.tripped) < tripEvery {
			return failed
		}
		p.paused, p.tripped = true, now
	}
	if now >= p.holds {
		p.packets, p.runs = p.packets+float64(r.packets), p.runs+float64(r.runs)
	}
	// CoDel keeps the queue short at the cost of a drop now and then.
	chance := p.usualRuns * p.packets
	switch limit, span := f.losses.limit(); {
	case p.risen > widePatience, limit != 0 && (!p.policed || limit < p.goal.Times(0.9)):
		return failed
	case span >= policedMeasure && limit < p.goal:
		return failed
	case span >= policedMeasure:
		return passed
	case now < p.ends || p.risen > 0 || limit != 0:
		return undecided
	case p.runs > chance+2*math.Sqrt(chance)+0.005*p.packets+1:
		return failed
	}
	return passed
}
