package netem

import (
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// bbrPath is BBR's model of the path, in packets and seconds.
type bbrPath struct {
	round int
	rates [11]float64 // the highest delivery rate of this round and the ten before
	rtt   time.Duration
	rttAt units.Instant

	policer bbrPolicer

	filled     bool // three rounds in a row have not raised the rate by a quarter
	fullRate   float64
	flatRounds int

	excess     [2]float64 // the most packets acknowledged ahead of the rate, for five rounds each
	burstBegan units.Instant
	burst      float64
}

// learn takes a sample, and reports whether the least round trip was out of date.
func (p *bbrPath) learn(a ackSample) (rttExpired bool) {
	if a.newRound {
		p.round++
		p.rates[p.round%len(p.rates)] = 0
	}
	p.rates[p.round%len(p.rates)] = max(p.rates[p.round%len(p.rates)], a.rate)
	p.measureAggregation(a)
	if a.newRound && !p.filled {
		if p.flatRounds++; p.bandwidth() >= 1.25*p.fullRate {
			p.fullRate, p.flatRounds = p.bandwidth(), 0
		}
		p.filled = p.flatRounds >= 3
	}
	rttExpired = a.now.Sub(p.rttAt) > bbrRTTLife
	if a.rtt < p.rtt || rttExpired {
		p.rtt, p.rttAt = a.rtt, a.now
	}
	return rttExpired
}

func (p *bbrPath) bandwidth() float64 {
	if p.policer.detected {
		return p.policer.rate
	}
	return slices.Max(p.rates[:])
}

// product returns the bandwidth-delay product.
func (p *bbrPath) product() float64 { return p.bandwidth() * p.rtt.Seconds() }

func (p *bbrPath) measureAggregation(a ackSample) {
	const rounds = 5
	most := &p.excess[p.round/rounds%len(p.excess)]
	if a.newRound && p.round%rounds == 0 {
		*most = 0
	}
	expected := math.Floor(p.bandwidth() * a.now.Sub(p.burstBegan).Seconds())
	if p.burst <= expected {
		p.burstBegan, p.burst, expected = a.now, 0, 0
	}
	p.burst++
	*most = max(*most, p.burst-expected)
}

// aggregation returns the packets that it takes to keep sending between bursts of
// acknowledgements: at most 100 ms of them.
func (p *bbrPath) aggregation() float64 {
	if !p.filled {
		return 0
	}
	return min(slices.Max(p.excess[:]), math.Floor(p.bandwidth()/10))
}
