package upload

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	probeGrowth = 0.5 // of the rate's logarithm, each second
	// probeMargin lies between the rate at which a layer is shed, and the 5% to
	// spare with which it must be carried.
	probeMargin = 1.03
	// A probe stops when the queue rises by probeRise plus its usual unevenness,
	// or the loss by probeLoss. It passes only if it lost little more than usual.
	probeRise, mostUneven = 25 * time.Millisecond, 50 * time.Millisecond
	probeLoss, passLoss   = 0.05, 0.01
)

// probe proves room for another layer with padding. The total rises smoothly, so
// it overshoots a limit by little before the reports show it, and is then held
// at the rate that the layer would need. The zero probe is not running.
type probe struct {
	started, ends units.Instant
	from, goal    units.Bitrate
	usual         usual
	strikes       int
	loss          lossRate // at the goal
}

type verdict uint8

const (
	undecided verdict = iota
	passed
	failed
)

func newProbe(now units.Instant, from, need units.Bitrate, hold time.Duration, u usual) probe {
	p := probe{started: now, from: max(from, 100*units.Kbps), usual: u}
	p.goal = max(p.from, need.Times(probeMargin))
	rise := math.Log(float64(p.goal)/float64(p.from)) / probeGrowth
	p.ends = now.Add(time.Duration(rise*float64(time.Second)) + hold)
	return p
}

func (p *probe) running() bool { return p.started != 0 }

// rate returns what padding should bring the total up to: zero if not running.
func (p *probe) rate(now units.Instant) units.Bitrate {
	if !p.running() {
		return 0
	}
	return units.Bitrate(min(float64(p.goal), float64(p.from)*math.Exp(probeGrowth*now.Sub(p.started).Seconds())))
}

func (p *probe) judge(now units.Instant, s sample, recentLoss float64) verdict {
	if p.strikes++; s.queue <= p.usual.queue+probeRise+min(2*p.usual.uneven, mostUneven) {
		p.strikes = 0
	}
	if p.rate(now) == p.goal {
		p.loss.add(s, probeHold)
	}
	switch usualLoss := p.usual.loss.share(); {
	case p.strikes >= 2 || recentLoss > usualLoss+probeLoss:
		return failed
	case now < p.ends || p.strikes > 0:
		return undecided
	case p.loss.share() > 1.5*usualLoss+passLoss:
		return failed
	}
	return passed
}
